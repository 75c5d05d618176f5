package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// WriteTimeout limits a batch from the end of its body to its acknowledgement.
const WriteTimeout = 30 * time.Second

// BatchRequest is one batch as a client sends it.
type BatchRequest struct {
	Table string
	// Shard defaults to the worker's name.
	Shard    string
	Identity Identity
	// Body is uncompressed. BodyBytes is its size, or 0 if that is unknown.
	Body      io.Reader
	BodyBytes int64
	// Format is empty if Body is the result of batch.Encode.
	Format  logformat.Format
	Options logformat.Options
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
	memory reservation
}

// WriteBatch stores a batch, at most once per identity. After an error that is
// not about the request itself, the batch may or may not be stored.
func (w *Worker) WriteBatch(ctx context.Context, request *BatchRequest) (*BatchResult, error) {
	current := &write{BatchRequest: request, worker: w, shard: cmp.Or(request.Shard, w.name), memory: reservation{budget: w.ingestBudget}}
	defer current.memory.release()
	if err := cmp.Or(request.Identity.validate(), catalog.CheckName("shard", current.shard)); err != nil {
		return nil, err
	}
	maxBytes := int64(logformat.MaxBodyBytes)
	if request.Format == "" {
		maxBytes = batch.MaxEncodedBytes
	}
	var err error
	if current.body, err = current.memory.readBody(request.Body, request.BodyBytes, maxBytes); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	return current.run(ctx)
}

// run uses the cached table definition if the whole body fits it, and the current one otherwise.
func (w *write) run(ctx context.Context) (*BatchResult, error) {
	// With ignore=*, a column that the cache lacks would be discarded without an error.
	if !slices.Contains(w.Options.IgnoredFields, "*") {
		cached, err := w.worker.catalog.GetTable(ctx, w.Table)
		if err != nil {
			return nil, err
		}
		parsed, err := w.parse(ctx, cached.Schema)
		if err == nil && len(parsed.Rejects) == 0 {
			var result *BatchResult
			if result, err = w.store(ctx, cached.Schema, parsed); errcode.Get(err) != errcode.NotFound {
				return result, err
			}
		} else if err != nil && errcode.Get(err) != errcode.InvalidInput {
			return nil, err
		}
	}
	table, err := w.worker.catalog.FetchTable(ctx, w.Table)
	if err != nil {
		return nil, err
	}
	parsed, err := w.parse(ctx, table.Schema)
	if err != nil {
		return nil, err
	}
	return w.store(ctx, table.Schema, parsed)
}

// parse runs on at most one goroutine per core, which bounds the memory that is not yet reserved.
func (w *write) parse(ctx context.Context, table *schema.Table) (parsed logformat.Result, err error) {
	if err := w.worker.parserSlots.Acquire(ctx, 1); err != nil {
		return parsed, errcode.New(errcode.Overloaded, "no parser became free: %w", err)
	}
	defer w.worker.parserSlots.Release(1)
	if w.Format != "" {
		return logformat.ParseBody(w.body, w.Format, table, w.Options)
	}
	if parsed.Batch, err = batch.Decode(w.body); err == nil {
		err = parsed.Batch.Validate(table)
	}
	if errcode.Get(err) == errcode.Internal {
		err = errcode.New(errcode.InvalidInput, "malformed batch: %w", err)
	}
	return parsed, err
}

// store writes the rejects first, so that an acknowledged batch never lacks them.
func (w *write) store(ctx context.Context, table *schema.Table, parsed logformat.Result) (*BatchResult, error) {
	if err := w.memory.grow(int64(parsed.Batch.GetMemoryBytes())); err != nil {
		return nil, err
	}
	identity, err := w.Identity.bind(parsed)
	if err != nil {
		return nil, err
	}
	if len(parsed.Rejects) > 0 {
		if err := w.storeRejects(ctx, table, parsed.Rejects); err != nil {
			return nil, fmt.Errorf("quarantine %d records: %w", len(parsed.Rejects), err)
		}
	}
	request := replication.AppendRequest{Table: table, Shard: w.shard, Batch: parsed.Batch, Identity: identity}
	if w.Format == "" {
		request.Encoded = w.body
	}
	appended, err := w.worker.log.Append(ctx, request)
	if err != nil {
		return nil, err
	}
	return &BatchResult{AppendResult: appended, RejectedCount: len(parsed.Rejects)}, nil
}

func (w *write) storeRejects(ctx context.Context, table *schema.Table, rejects []logformat.Reject) error {
	rejectsTable, err := w.worker.catalog.CreateTable(ctx, logformat.GetRejectsTableName(table.Name), logformat.RejectsColumns, true)
	if err != nil {
		return err
	}
	records, err := logformat.NewRejectsBatch(rejectsTable.Schema, "http:"+w.shard, time.Now(), rejects)
	if err != nil {
		return err
	}
	// The records hold the time of rejection, so a retry is recognized by the request instead.
	digest := sha256.New()
	digest.Write(wire.Marshal([]any{table.ID, w.Identity}))
	digest.Write(w.body)
	identity := catalog.NewContentIdentity([16]byte(digest.Sum(nil)))
	_, err = w.worker.log.Append(ctx, replication.AppendRequest{Table: rejectsTable.Schema, Shard: w.shard, Batch: records, Identity: identity})
	return err
}
