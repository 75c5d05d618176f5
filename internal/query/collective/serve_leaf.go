package collective

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// The result of a task is worth keeping for a hedge of its parent if it took long and is small.
const (
	minRetainedDuration = 100 * time.Millisecond
	maxRetainedBytes    = 256 << 10
)

// serveLeaf runs a task once, even if several parents ask for it. A hedge of an aggregator or a relay
// thus joins the scans that are running, and finds the results of the slow ones that have finished.
func (n *Node) serveLeaf(ctx context.Context, session *Session, job *cpu.Job, request *request, operator Operator) (*reply, error) {
	if len(request.list.tasks) != 1 {
		return nil, fmt.Errorf("leaf request has %d tasks, expected 1", len(request.list.tasks))
	}
	if request.isDuplicate {
		defer promoteAfterCancellation(ctx, job)()
	}
	key := request.formatResultKey()
	result, unpin, err := loadSharedValue(ctx, &session.leafResults, key, request.isLocal, func(ctx context.Context) (reply, func(), error) {
		startTime, retained := time.Now(), session.newReservation()
		result, err := n.runTask(ctx, session, job, request, operator)
		isWorthRetaining := err == nil && time.Since(startTime) >= minRetainedDuration && len(result.partial) <= maxRetainedBytes
		if !isWorthRetaining || !retained.MaybeGrow(int64(len(result.partial))) {
			session.leafResults.discard(key)
		}
		return result, retained.Release, err
	})
	defer unpin()
	return &result, err
}

// runTask reports the records that it really found, for the parent to check against the catalog's count.
func (n *Node) runTask(ctx context.Context, session *Session, job *cpu.Job, request *request, operator Operator) (reply, error) {
	defer session.tasks.startTask()()
	result := reply{coverage: request.list.coverage.applyOperation(request.operation)}
	// A task may wait for a scan that another request is running, and holds the memory of its own request meanwhile.
	reservation := memory.GetReservation(ctx)
	reservation.MarkRunning(reservation.GetBytes())
	access := n.standby.selectAccess(&session.accesses, request.isDuplicate || request.query.IsBackground)
	err := job.Run(pagecache.WithAccess(ctx, access), func(ctx context.Context) (err error) {
		rangesByPiece := request.list.tasks[0].listRanges()
		if divided, isDivided := operator.(PieceOperator); isDivided {
			result.partial, result.coverage.recordCount, err = divided.RunPieces(ctx, session, rangesByPiece)
		} else { // The parent's check of the record count refuses a task with other pieces.
			result.partial, result.coverage.recordCount, err = operator.RunTask(ctx, session, rangesByPiece[0])
		}
		return err
	})
	if err == nil {
		// The partial result exists twice while the reply is encoded.
		err = n.nameWorker(reservation.Grow(ctx, 2*int64(len(result.partial))))
	}
	return result, err
}

// formatResultKey names what a leaf or a relay computes. It spells out the ranges, so that no hash stands for them.
func (r *request) formatResultKey() string {
	writer, digest := wire.Writer{Buffer: make([]byte, 0, 64)}, xxh3.Hash128(r.operation)
	writer.PutCount(r.pieceCount)
	writer.PutUint(digest.Hi)
	writer.PutUint(digest.Lo)
	writeTasks(&writer, r.list.tasks, roleLeaf)
	return string(writer.Buffer)
}
