package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// WriteTimeout limits a batch from the end of its body to its acknowledgement.
const WriteTimeout = 30 * time.Second

// cutoffMargin is how far the retention cutoff is expected to move between the parse of a batch and its commit.
const cutoffMargin = 2 * time.Second

// BatchRequest is one batch as a client sends it.
type BatchRequest struct {
	Table string
	// Shard defaults to the worker's name.
	Shard    string
	Identity Identity
	// BodyBytes is the size of Body, or 0 if that is unknown.
	Body      io.Reader
	BodyBytes int64
	// Encoding is empty, GzipEncoding or ZstdEncoding.
	Encoding string
	// Format is empty if Body is the result of batch.Encode.
	Format  logformat.Format
	Options logformat.Options
	// Definition, if not empty, is the digest of the table definition that the client has encoded Body for.
	Definition string
	// Restriction is that of the client's token.
	Restriction auth.Restriction
}

// BatchResult acknowledges a batch that is durable on two workers and committed.
type BatchResult struct {
	replication.AppendResult
	// RejectedCount is the number of quarantined records.
	RejectedCount int
	// DuplicateCount is the number of records that were not stored because of Identity.IDColumn.
	DuplicateCount int
}

// write is a batch whose body has been read.
type write struct {
	*BatchRequest
	worker *Worker
	shard  string
	body   []byte
	// bodyRefusal is an oversizedBodyError if body was not kept, and otherwise nil.
	bodyRefusal error
	// knownRevision is one that the catalog had reached before the request arrived.
	knownRevision catalog.Revision
	// requestDigest is the catalog.Identity.RequestDigest.
	requestDigest batch.Digest
	memory        *memory.Reservation
	// refusedTime is the oldest time among the records that the catalog has last refused as expired, or nil if it has refused none.
	refusedTime *int64
}

// WriteBatch stores a batch, at most once per identity. After an error that is
// not about the request itself, the batch may or may not be stored.
func (w *Worker) WriteBatch(ctx context.Context, request *BatchRequest) (*BatchResult, error) {
	current := &write{BatchRequest: request, worker: w, shard: cmp.Or(request.Shard, w.name), knownRevision: w.log.GetKnownRevision()}
	current.memory = w.memory.NewReservation(memory.Ingest, "the batch")
	defer current.memory.Release()
	if err := cmp.Or(request.Identity.validate(), catalog.CheckName("shard", current.shard)); err != nil {
		return nil, err
	}
	var err error
	current.body, err = readRequestBody(current.memory, request)
	switch oversized, isOversized := errors.AsType[oversizedBodyError](err); {
	case isOversized:
		current.memory.Release()
		current.bodyRefusal, current.requestDigest = err, current.addOptionsToDigest(oversized.bodyDigest)
	case err != nil:
		return nil, err
	case request.Identity.IDColumn == "":
		current.requestDigest = current.computeRequestDigest()
	}
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	result, err := current.run(ctx)
	if current.refusedTime != nil && (errcode.Get(err) == errcode.Expired || isRefusal(err)) {
		_, reportErr := w.catalog.ReportExpiredTime(ctx, &catalog.ExpiredTimeReport{Table: request.Table, Time: *current.refusedTime})
		return nil, cmp.Or(reportErr, err)
	}
	return result, err
}

// run starts with the cached table definition. The catalog accepts the batch only with the current one, and a
// refusal that depends on the definition stands only if that is current. Otherwise the body is parsed again.
func (w *write) run(ctx context.Context) (*BatchResult, error) {
	table, err := w.worker.catalog.GetTable(ctx, w.Table)
	if err == nil && (w.mayRepeatLegacyBatch(table) || w.Restriction.CheckTable(table.Schema) != nil) {
		table, err = w.worker.catalog.FetchTable(ctx, w.Table) // The cache does not notice when those identities expire, or that the name has a new table.
	}
	for err == nil {
		if err := w.Restriction.CheckTable(table.Schema); err != nil {
			return nil, err
		}
		result, storeErr := w.storeWithGeneratedColumns(ctx, table)
		isStale := errcode.Get(storeErr) == errcode.NotFound
		if !isStale && !isRefusal(storeErr) {
			return result, storeErr
		}
		usedDefinition := table.Schema.ComputeDigest()
		table, err = w.worker.catalog.FetchTable(ctx, w.Table)
		if err == nil && !isStale && table.Schema.ComputeDigest() == usedDefinition {
			if result, err := w.confirmRefusal(ctx, table, storeErr); errcode.Get(err) != errcode.NotFound {
				return result, err
			}
		}
	}
	return nil, err
}

// isRefusal reports whether err tells a client to drop the batch because of its contents.
func isRefusal(err error) bool {
	code := errcode.Get(err)
	return code == errcode.InvalidInput || code == errcode.TooLarge || code == errcode.Conflict
}

func (w *write) parseAndStore(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	if w.bodyRefusal != nil {
		return nil, w.bodyRefusal
	}
	if definition := table.Schema.ComputeClientDigest().String(); w.Definition != "" && w.Definition != definition {
		return nil, errcode.New(errcode.Conflict, "table %q has the definition %s, but the batch was encoded for %.64q", w.Table, definition, w.Definition)
	}
	if w.Identity.IDColumn != "" {
		return w.storeNewRecords(ctx, table)
	}
	parsed, err := w.parse(ctx, table.Schema, w.Options)
	if err != nil {
		return nil, err
	}
	if w.isRejectsOfLoader() {
		if err := w.setRejectionTime(ctx, table.Schema, parsed.Batch); err != nil {
			return nil, err
		}
	}
	return w.store(ctx, table, parsed)
}

// parse replaces the reservation of any earlier parse with that of its result.
func (w *write) parse(ctx context.Context, table *schema.Table, options logformat.Options) (parsed logformat.Result, err error) {
	table = table.OmitGeneratedColumns()
	w.memory.Shrink(max(0, w.memory.GetBytes()-int64(cap(w.body))))
	err = w.worker.cores.NewJob().Run(ctx, func(ctx context.Context) (err error) {
		options.ReserveMemory = func(byteCount int64) error { return cmp.Or(w.memory.TryGrow(byteCount), cpu.Yield(ctx)) }
		if w.Format == "" {
			parsed.Batch, err = decodeBatch(w.body, table, options.ReserveMemory)
			return err
		}
		if parsed, err = logformat.ParseBody(w.body, w.Format, table, options); err != nil {
			return err
		}
		// This is the buffer that batch.Encode allocates.
		return w.memory.TryGrow(int64(parsed.Batch.GetMemoryBytes() / 2))
	})
	return parsed, err
}

func decodeBatch(encoded []byte, table *schema.Table, reserve func(byteCount int64) error) (*batch.Batch, error) {
	decoded, err := batch.DecodeWithBudget(encoded, reserve)
	if err == nil {
		err = decoded.Validate(table)
	}
	if errcode.Get(err) == errcode.Internal {
		err = errcode.New(errcode.InvalidInput, "malformed batch: %w", err)
	}
	return decoded, err
}

func (w *write) store(ctx context.Context, table *catalog.Table, parsed logformat.Result) (*BatchResult, error) {
	if load := w.Identity.Load; load != nil {
		describeRecords(load, table.Schema, parsed.Batch)
	}
	identity, err := w.Identity.bind(parsed, w.Shard)
	if err != nil {
		return nil, err
	}
	identity = identity.WithRequestDigest(w.requestDigest)
	recordCount := countRecords(parsed)
	if original, err := w.checkBeforeCommit(ctx, table, parsed, identity); original != nil || err != nil {
		return original, err
	}
	appended, err := w.appendParsed(ctx, table, parsed, identity, nil)
	if w.isQuarantinableExpiry(err, w.Options) {
		appended, err = w.storeUnexpired(ctx, table, identity)
	}
	if err == nil && w.isUnexpectedlyPartial(appended, recordCount) && w.mayResend(appended.RecordCount) {
		appended, err = w.appendParsed(ctx, table, parsed, identity.WithRequestDigest(w.computeResendDigest()), nil)
	}
	if err != nil {
		return nil, err
	}
	if w.isUnexpectedlyPartial(appended, recordCount) {
		return nil, w.newPartialOriginalError(appended)
	}
	return newBatchResult(appended, recordCount), nil
}

// appendParsed makes the records and the rejects of parsed visible in one commit. It releases condition, which may be nil.
func (w *write) appendParsed(
	ctx context.Context, table *catalog.Table, parsed logformat.Result, identity catalog.Identity, condition replication.Condition,
) (appended replication.AppendResult, err error) {
	defer func() {
		if condition != nil {
			condition.Release()
		}
	}()
	// The identity does not cover the generated columns, so a retry has the same one after ADD COLUMN.
	records, err := w.addGeneratedColumns(ctx, table.Schema, parsed.Batch, w.isRejectsOfLoader())
	if err != nil {
		return appended, err
	}
	if identity.FailedChecks, err = w.findFailedChecks(ctx, table.Schema, parsed.Batch); err != nil {
		return appended, err
	}
	rejects, err := w.storeRejects(ctx, table, parsed.Rejects)
	if err != nil {
		return appended, fmt.Errorf("quarantine %d records: %w", len(parsed.Rejects), err)
	}
	request := replication.AppendRequest{Table: table.Schema, Shard: w.shard, Batch: records, Identity: identity.WithRejects(rejects)}
	if w.Format == "" && records == parsed.Batch && !w.isRejectsOfLoader() {
		request.Encoded = w.body
	}
	request.Condition, condition = condition, nil // The batch may still be committed after Append has returned.
	appended, err = w.worker.log.AppendUnlessRefused(ctx, request, w.knownRevision)
	if errcode.Get(err) == errcode.Expired {
		timeColumn, _ := table.Schema.FindTimeColumn()
		oldestTime, _ := records.GetTimeRange(timeColumn.ID)
		w.refusedTime = &oldestTime
	}
	return appended, err
}

func countRecords(parsed logformat.Result) int { return parsed.Batch.RowCount + len(parsed.Rejects) }

// newBatchResult takes the number of records in the body. Those that the batch, or the original of a duplicate, lacks were quarantined.
func newBatchResult(appended replication.AppendResult, recordCount int) *BatchResult {
	return &BatchResult{AppendResult: appended, RejectedCount: max(0, recordCount-int(appended.RecordCount))}
}
