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
	// pastDayIdleTimeout is the time without a batch of any past day after which a shard's backfill counts as finished.
	// Its extents are then sealed, so that they get day files.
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
		writer = n.addWriterLocked(key)
	}
	writer.newestDay, writer.lastBatchTime = max(writer.newestDay, batchDay), time.Now()
	return writer
}

// endIdlePastDayWriters runs until the node closes.
func (n *Node) endIdlePastDayWriters() {
	for clock.Sleep(n.ctx, time.Minute) == nil {
		panics.RunLocked(&n.mu, func() {
			writers, isActive := n.listPastDayWritersLocked(), map[shardKey]bool{}
			for _, writer := range writers {
				if time.Since(writer.lastBatchTime) < pastDayIdleTimeout {
					isActive[writer.key.omitPastDay()] = true
				}
			}
			for _, writer := range writers {
				if !isActive[writer.key.omitPastDay()] {
					n.endWriterLocked(writer)
				}
			}
		})
	}
}

func (k shardKey) omitPastDay() shardKey {
	k.isPastDay, k.pastDay = false, 0
	return k
}

func (n *Node) listPastDayWritersLocked() (writers []*shardWriter) {
	for key, writer := range n.writers {
		if key.isPastDay {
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
