package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/clock"
)

// ingestWarmup passes before measurements start, so that they exclude the opening of extents.
const ingestWarmup = 2 * time.Second

// writeHistory is every batch that was sent while a query set ran.
type writeHistory struct {
	// initialCounts[shard] rows were acknowledged before the first of them was sent.
	initialCounts []int
	// writes[shard] is in row order. Each write is sent after the previous one is acknowledged.
	writes [][]write
}

type write struct {
	rowRange
	sentAt, acknowledgedAt time.Time
}

// startIngest starts the writes of Config.Ingest. stop waits for the batches in flight, and
// returns the history.
func (s *session) startIngest(ctx context.Context) (stop func() (*writeHistory, error)) {
	history := &writeHistory{initialCounts: slices.Clone(s.rowCounts), writes: make([][]write, len(s.rowCounts))}
	running, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	if rate := s.config.Ingest.BatchesPerSecond; rate > 0 {
		period := time.Duration(float64(len(s.rowCounts)) / rate * float64(time.Second))
		for shard := range s.rowCounts {
			group.Go(func() (err error) {
				_ = clock.Sleep(running, period*time.Duration(shard)/time.Duration(len(s.rowCounts)))
				history.writes[shard], err = s.writePeriodically(ctx, running, shard, period)
				return err
			})
		}
		_ = clock.Sleep(ctx, ingestWarmup)
	}
	return func() (*writeHistory, error) {
		cancel()
		return history, group.Wait()
	}
}

// writePeriodically sends one batch per period until running ends. Only ctx interrupts a write.
func (s *session) writePeriodically(ctx, running context.Context, shard int, period time.Duration) ([]write, error) {
	batchRows := max(1, s.config.Ingest.BatchRows*s.dataset.GetRowCount(shard)/s.config.Spec.RecordsPerShard)
	var writes []write
	for nextTime := time.Now(); running.Err() == nil; _ = clock.Sleep(running, time.Until(nextTime)) {
		rows := rowRange{shard, s.rowCounts[shard], s.rowCounts[shard] + batchRows}
		request := s.newBatchRequest(rows)
		sentAt := time.Now()
		if err := s.writeBatch(ctx, rows, request); err != nil {
			return nil, err
		}
		s.rowCounts[shard] = rows.endRow
		writes = append(writes, write{rows, sentAt, time.Now()})
		nextTime = nextTime.Add(period)
	}
	return writes, nil
}

// summarizeWrites reports the writes that were sent in [start, end), or nil if there is none.
func (h *writeHistory) summarizeWrites(start, end time.Time) *WriteReport {
	var latencies []time.Duration
	recordCount := 0
	for _, write := range slices.Concat(h.writes...) {
		if !write.sentAt.Before(start) && write.sentAt.Before(end) {
			latencies = append(latencies, write.acknowledgedAt.Sub(write.sentAt))
			recordCount += write.endRow - write.startRow
		}
	}
	if len(latencies) == 0 {
		return nil
	}
	return newWriteReport(recordCount, latencies, end.Sub(start))
}
