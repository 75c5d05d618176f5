package replication

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// Limits bounds a writer's memory and the size of its extents.
type Limits struct {
	// QueueBytes bounds the encoded batches that a worker has accepted and not yet answered.
	QueueBytes int64
	// QueueTimeout is how long Append waits for room in the queue, and a group for its admission by the replicas.
	QueueTimeout time.Duration
	// An extent is sealed once it has ExtentRecords records or ExtentBatches batches.
	ExtentRecords uint64
	ExtentBatches int
}

// DefaultLimits makes a production worker's day one extent.
var DefaultLimits = Limits{QueueBytes: 256 << 20, QueueTimeout: 10 * time.Second, ExtentRecords: 1 << 27, ExtentBatches: 1 << 20}

// maxRecordLead exceeds the error of a log that gives local times as UTC. Only placement depends on it.
const maxRecordLead = day

// AppendRequest is one batch for one shard.
type AppendRequest struct {
	// Table is the definition that Batch was parsed with.
	Table *schema.Table
	// Shard is the worker's own shard if empty.
	Shard string
	Batch *batch.Batch
	// Encoded, if set, is the input from which batch.Decode made Batch. It saves encoding the batch again.
	Encoded  []byte
	Identity catalog.Identity
	// Condition may be nil. Append releases it, whatever the result.
	Condition Condition
	// RejectIDs, if not nil, is stored with Batch as schema.RejectIDColumn.
	RejectIDs *batch.Vector
}

// AppendResult describes a batch that is durable on two workers and committed.
type AppendResult struct {
	Batch       catalog.BatchID
	RecordCount uint64
	// Duplicate means that an earlier request stored the batch.
	Duplicate bool
}

// pendingBatch is an AppendRequest on its way through a shardWriter.
type pendingBatch struct {
	encoded          []byte
	summary          catalog.BatchSummary
	minTime, maxTime int64
	definition       schema.DefinitionDigest
	condition        Condition
	// reservedBytes is the batch's share of queueMemory.
	reservedBytes int64
	// backlogBytes is the decoded size of a batch that its replicas must index, or else 0.
	backlogBytes int64
	// ctx is the caller's. A batch whose caller has left is not sent again.
	ctx context.Context
	// done is closed once result and err are set.
	done   chan struct{}
	result AppendResult
	err    error
}

// Append stores one batch, once per request.Identity. After an error that is not
// about the batch itself, it may be stored or not; a retry with the same identity,
// through any worker, is safe. errcode.NotFound means that the table was dropped or
// no longer has the definition request.Table, and that this call has stored nothing.
func (n *Node) Append(ctx context.Context, request AppendRequest) (AppendResult, error) {
	key := shardKey{table: request.Table.ID, shard: cmp.Or(request.Shard, n.config.Self.Name)}
	key.hasRejectIDs, key.isConditional = request.RejectIDs != nil, request.Condition != nil
	isQueued := false
	defer func() {
		if key.isConditional && !isQueued {
			request.Condition.Release()
		}
	}()
	if err := cmp.Or(catalog.CheckName("shard", key.shard), request.Batch.Validate(request.Table)); err != nil {
		return AppendResult{}, err
	}
	pending, err := n.newPendingBatch(ctx, &request)
	if err != nil {
		return AppendResult{}, err
	}
	key.isFuture = pending.maxTime > time.Now().Add(maxRecordLead).UnixMicro()
	if err := n.reserveQueueMemory(pending); err != nil {
		return AppendResult{}, err
	}
	isQueued = true
	n.enqueueBatch(key, pending)
	select {
	case <-pending.done:
		return pending.result, pending.err
	case <-ctx.Done():
		return AppendResult{}, ctx.Err()
	}
}

func (n *Node) newPendingBatch(ctx context.Context, request *AppendRequest) (*pendingBatch, error) {
	records, plain := *request.Batch, request.Encoded
	// The catalog decides the layout, whatever a client has encoded.
	if records.Layout != request.Table.Layout {
		records.Layout, plain = request.Table.Layout, nil
	}
	if request.RejectIDs != nil {
		records.Vectors, plain = append(slices.Clip(records.Vectors), *request.RejectIDs), nil
	}
	encoded, err := n.store.EncodeBatch(ctx, &records, plain)
	if err != nil {
		return nil, err
	}
	pending := &pendingBatch{ctx: ctx, encoded: encoded, definition: request.Table.ComputeDigest(), condition: request.Condition, done: make(chan struct{})}
	pending.summary = catalog.BatchSummary{
		Identity:    request.Identity,
		RecordCount: uint64(request.Batch.RowCount),
		RawBytes:    request.Batch.GetRawBytes(),
	}
	if !store.IsPrebuilt(encoded) {
		pending.backlogBytes = int64(records.GetMemoryBytes())
	}
	timeColumn, _ := request.Table.FindTimeColumn() // No vector has the zero ID.
	pending.minTime, pending.maxTime = request.Batch.GetTimeRange(timeColumn.ID)
	return pending, nil
}

func (n *Node) reserveQueueMemory(pending *pendingBatch) error {
	const overheadBytes = 1 << 10
	limits := &n.config.Limits
	pending.reservedBytes = min(int64(len(pending.encoded))+overheadBytes, limits.QueueBytes)
	ctx, cancel := context.WithTimeout(pending.ctx, limits.QueueTimeout)
	defer cancel()
	if n.queueMemory.Acquire(ctx, pending.reservedBytes) != nil {
		return cmp.Or(pending.ctx.Err(), errcode.New(errcode.Overloaded, "write queue of %d bytes was full for %s",
			limits.QueueBytes, limits.QueueTimeout))
	}
	return nil
}

// finishBatch answers pending. It is called exactly once per batch.
func (n *Node) finishBatch(pending *pendingBatch, result AppendResult, err error) {
	if err != nil && n.ctx.Err() != nil {
		err = n.newClosedError()
	}
	pending.result, pending.err = result, err
	n.queueMemory.Release(pending.reservedBytes)
	if pending.condition != nil {
		pending.condition.Release()
	}
	close(pending.done)
}

func (n *Node) newClosedError() error {
	return errcode.New(errcode.Unreachable, "worker %s is shutting down", n.config.Self.Name)
}
