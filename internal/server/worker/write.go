package worker

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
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
}

// BatchResult acknowledges a batch that is durable on two workers and committed.
type BatchResult struct {
	replication.AppendResult
	// RejectedCount is the number of quarantined records.
	RejectedCount int
}

// write is a batch whose body has been read.
type write struct {
	*BatchRequest
	worker *Worker
	shard  string
	body   []byte
	memory *memory.Reservation
}

// WriteBatch stores a batch, at most once per identity. After an error that is
// not about the request itself, the batch may or may not be stored.
func (w *Worker) WriteBatch(ctx context.Context, request *BatchRequest) (*BatchResult, error) {
	current := &write{BatchRequest: request, worker: w, shard: cmp.Or(request.Shard, w.name)}
	current.memory = w.memory.NewReservation(memory.Ingest, "the batch")
	defer current.memory.Release()
	if err := cmp.Or(request.Identity.validate(), catalog.CheckName("shard", current.shard)); err != nil {
		return nil, err
	}
	var err error
	if current.body, err = readRequestBody(current.memory, request); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	return current.run(ctx)
}

// run starts with the cached table definition. The catalog accepts the batch only with the current one, and a
// refusal that depends on the definition stands only if that is current. Otherwise the body is parsed again.
func (w *write) run(ctx context.Context) (*BatchResult, error) {
	table, err := w.worker.catalog.GetTable(ctx, w.Table)
	for err == nil {
		result, storeErr := w.parseAndStore(ctx, table)
		code := errcode.Get(storeErr)
		if code != errcode.NotFound && code != errcode.InvalidInput && code != errcode.TooLarge && code != errcode.Conflict {
			return result, storeErr
		}
		usedDefinition := table.Schema.ComputeDigest()
		table, err = w.worker.catalog.FetchTable(ctx, w.Table)
		if err == nil && code != errcode.NotFound && table.Schema.ComputeDigest() == usedDefinition {
			return nil, storeErr
		}
	}
	return nil, err
}

func (w *write) parseAndStore(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	if definition := table.Schema.ComputeDigest().String(); w.Definition != "" && w.Definition != definition {
		return nil, errcode.New(errcode.Conflict, "table %q has the definition %s, but the batch was encoded for %.64q", w.Table, definition, w.Definition)
	}
	parsed, err := w.parse(ctx, table.Schema)
	if err != nil {
		return nil, err
	}
	if len(parsed.Rejects) > 0 {
		if _, err := w.worker.log.CheckIdentities(ctx, table.Schema); err != nil {
			return nil, err
		}
	}
	return w.store(ctx, table.Schema, parsed)
}

// parse replaces the reservation of any earlier parse with that of its result.
func (w *write) parse(ctx context.Context, table *schema.Table) (parsed logformat.Result, err error) {
	table = table.OmitGeneratedColumns()
	w.memory.Shrink(w.memory.GetBytes() - int64(cap(w.body)))
	err = w.worker.cores.NewJob().Run(ctx, func(ctx context.Context) (err error) {
		options := w.Options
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

// store writes the rejects first, so that an acknowledged batch never lacks them.
func (w *write) store(ctx context.Context, table *schema.Table, parsed logformat.Result) (*BatchResult, error) {
	if load := w.Identity.Load; load != nil {
		timeColumn, _ := table.FindTimeColumn() // No vector has the zero ID.
		_, maxTime := parsed.Batch.GetTimeRange(timeColumn.ID)
		load.NewestTime = max(0, maxTime)
	}
	identity, err := w.Identity.bind(parsed, w.Shard)
	if err != nil {
		return nil, err
	}
	// The identity does not cover the generated columns, so a retry has the same one after ADD COLUMN.
	records, err := w.addGeneratedColumns(ctx, table, parsed.Batch)
	if err != nil {
		return nil, err
	}
	if err := w.storeRejects(ctx, table, parsed.Rejects); err != nil {
		return nil, err
	}
	request := replication.AppendRequest{Table: table, Shard: w.shard, Batch: records, Identity: identity}
	if w.Format == "" && records == parsed.Batch {
		request.Encoded = w.body
	}
	appended, err := w.worker.log.Append(ctx, request)
	if errcode.Get(err) == errcode.Expired && w.Options.Quarantine && w.Format != "" {
		return w.storeUnexpired(ctx, table, identity)
	} else if err != nil {
		return nil, err
	}
	return &BatchResult{AppendResult: appended, RejectedCount: len(parsed.Rejects)}, nil
}
