package replication

import (
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
)

// Retention deletes whole extents, so an extent must not mix distant days. A shard's writer follows the newest day of its
// batches, and takes the late ones of the day before. Each earlier day has a writer of its own, so neither the order of a
// backfill nor live traffic beside it mixes days, and alternating days do not start an extent per batch.

const (
	// noDay is the day of a batch without a time.
	noDay = math.MinInt64
	// maxPastDayWriters bounds the writers of one shard's past days, and so its open extents.
	maxPastDayWriters = 64
	// pastDayIdleTimeout is the time without a batch after which a past day's extents are sealed, so that they get day files.
	pastDayIdleTimeout = 10 * time.Minute
)

// getDay returns the UTC day of a batch's maxTime, or noDay.
func getDay(maxTime int64) int64 {
	if maxTime == math.MinInt64 {
		return noDay
	}
	return maxTime / day.Microseconds()
}

// isPastDay reports whether batchDay is over a day before newestDay.
func isPastDay(batchDay, newestDay int64) bool { return batchDay != noDay && batchDay+1 < newestDay }

// selectWriterLocked returns the writer for the next batch of key, whose newest record is of batchDay.
func (n *Node) selectWriterLocked(key shardKey, batchDay int64) *shardWriter {
	if current := n.writers[key]; current != nil && isPastDay(batchDay, current.newestDay) {
		key.isPastDay, key.pastDay = true, batchDay
	}
	writer := n.writers[key]
	if writer == nil {
		if key.isPastDay {
			n.limitPastDayWritersLocked(key)
		}
		writer = n.addWriterLocked(key)
	}
	writer.newestDay, writer.lastBatchTime = max(writer.newestDay, batchDay), time.Now()
	return writer
}

// limitPastDayWritersLocked ends the least recently used writer of the shard's past days, if added would exceed maxPastDayWriters.
func (n *Node) limitPastDayWritersLocked(added shardKey) {
	writers := n.listPastDayWritersLocked(func(writer *shardWriter) bool {
		return writer.key.table == added.table && writer.key.shard == added.shard
	})
	if len(writers) >= maxPastDayWriters {
		n.endWriterLocked(slices.MinFunc(writers, func(a, b *shardWriter) int { return a.lastBatchTime.Compare(b.lastBatchTime) }))
	}
}

// endIdlePastDayWriters runs until the node closes.
func (n *Node) endIdlePastDayWriters() {
	isIdle := func(writer *shardWriter) bool { return time.Since(writer.lastBatchTime) >= pastDayIdleTimeout }
	for clock.Sleep(n.ctx, time.Minute) == nil {
		panics.RunLocked(&n.mu, func() {
			for _, writer := range n.listPastDayWritersLocked(isIdle) {
				n.endWriterLocked(writer)
			}
		})
	}
}

func (n *Node) listPastDayWritersLocked(isSelected func(*shardWriter) bool) (writers []*shardWriter) {
	for key, writer := range n.writers {
		if key.isPastDay && isSelected(writer) {
			writers = append(writers, writer)
		}
	}
	slices.SortFunc(writers, compareWriters)
	return writers
}

// endWriterLocked detaches writer, and seals its extents once its queue is empty.
func (n *Node) endWriterLocked(writer *shardWriter) {
	delete(n.writers, writer.key)
	n.goroutines.Go(writer.sealExtents)
}
