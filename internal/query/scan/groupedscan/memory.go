package groupedscan

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// A reader and its user copy the codes and the weights of one group at a time.
const copiedRowBytes = 8

// visitLimiter admits as many concurrent visits of partitions as fit the memory, and always one.
// Without it, a query that fits on one thread would be refused on several.
type visitLimiter struct {
	semaphore *semaphore.Weighted
	maxBytes  int64
}

func newVisitLimiter(reservation *memory.Reservation) visitLimiter {
	// The partitions that are kept may take over half of the memory.
	const visitDivisor = 3
	maxBytes := int64(choice.Limit(choice.VisitBytes, int(reservation.GetMaxBytes()/visitDivisor)))
	return visitLimiter{semaphore.NewWeighted(maxBytes), maxBytes}
}

// acquireBytes waits until a visit of byteCount bytes may start, and returns the argument of releaseBytes.
func (l visitLimiter) acquireBytes(ctx context.Context, byteCount int64) (acquiredBytes int64, err error) {
	if acquiredBytes = min(byteCount, l.maxBytes); !l.semaphore.TryAcquire(acquiredBytes) {
		cpu.Block(ctx, func() { err = l.semaphore.Acquire(ctx, acquiredBytes) })
	}
	if err != nil {
		return 0, err
	}
	return acquiredBytes, nil
}

func (l visitLimiter) releaseBytes(acquiredBytes int64) { l.semaphore.Release(acquiredBytes) }

// estimateVisitBytes returns about the memory that loading and reading the partition of part takes.
func (s groupedSource) estimateVisitBytes(part *groupedPart) int64 {
	part.lock(s.ctx)
	defer part.mutex.Unlock()
	if part.partition != nil {
		return int64(part.partition.maxGroupRows) * copiedRowBytes
	}
	return s.columns.estimateFirstVisitBytes(&part.SelectedPart)
}

// estimateFirstVisitBytes is estimateVisitBytes for a part without a kept partition.
func (c *Columns) estimateFirstVisitBytes(part *rowfilter.SelectedPart) int64 {
	source, keys := part.Segment, c.Keys
	builtRows, groupRows := part.RowCount, part.RowCount
	if groupBy := c.GroupBy; len(groupBy) == 1 && groupBy[0].Bucket == nil {
		column, runs := source.GetColumn(groupBy[0].Column.ID), source.OpenRuns()
		groupRows = min(groupRows, max(column.GetMaxCount(), column.NullCount))
		if runs != nil && column == runs.Cluster && !c.isTuple() && (len(keys) == 0 || source.GetColumn(keys[0].Column.ID) == runs.Key) {
			builtRows = min(builtRows, source.CountRows()-runs.RowCount)
		}
	}
	return c.estimateBuildBytes(builtRows, 0) + int64(groupRows)*copiedRowBytes
}
