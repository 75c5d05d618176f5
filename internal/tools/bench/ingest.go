package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	// ingestWarmup passes before measurements start, so that they exclude the opening of extents.
	ingestWarmup = 2 * time.Second
	// writeRetryInterval passes before a writer sends a batch again that the client has given up on.
	writeRetryInterval = time.Second
)

// writeHistory is every batch that was sent while a query set ran.
type writeHistory struct {
	// initialCounts[shard] rows were acknowledged before the first of them was sent.
	initialCounts []int
	// writes[shard] is in row order. Each write is sent after the previous one is acknowledged.
	writes [][]*write
	// errs[shard] holds the errors with which the client gave up on a write of the shard.
	errs [][]error
}

type write struct {
	rowRange
	// acknowledgedAt is the time of the last failure if the write was never acknowledged. Only a shard's last write can be.
	sentAt, acknowledgedAt time.Time
	// markers is set by assignMarkers.
	markers []*marker
}

// startIngest starts the writes of Config.Ingest. stop waits for the batches in flight, and
// returns the history.
func (s *session) startIngest(ctx context.Context) (stop func() *writeHistory) {
	history := &writeHistory{initialCounts: slices.Clone(s.rowCounts), writes: make([][]*write, len(s.rowCounts)), errs: make([][]error, len(s.rowCounts))}
	running, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if rate := s.config.Ingest.BatchesPerSecond; rate > 0 {
		period := time.Duration(float64(len(s.rowCounts)) / rate * float64(time.Second))
		for shard := range s.rowCounts {
			group.Go(func() {
				_ = clock.Sleep(running, period*time.Duration(shard)/time.Duration(len(s.rowCounts)))
				history.writes[shard], history.errs[shard] = s.writePeriodically(ctx, running, shard, period)
			})
		}
		_ = clock.Sleep(ctx, ingestWarmup)
	}
	return func() *writeHistory {
		cancel()
		group.Wait()
		history.assignMarkers(s.dataset)
		return history
	}
}

// writePeriodically sends one batch per period until running ends. Only ctx interrupts a write.
// Like a shipper, it sends a failed batch again with the same idempotency key.
func (s *session) writePeriodically(ctx, running context.Context, shard int, period time.Duration) (writes []*write, errs []error) {
	batchRows := max(1, s.config.Ingest.BatchRows*s.dataset.GetRowCount(shard)/s.config.Spec.RecordsPerShard)
	for nextTime := time.Now(); running.Err() == nil; _ = clock.Sleep(running, time.Until(nextTime)) {
		rows := rowRange{shard, s.rowCounts[shard], s.rowCounts[shard] + batchRows}
		request := s.newBatchRequest(rows)
		sentAt := time.Now()
		for _, err := s.writeBatch(ctx, rows, request); err != nil; _, err = s.writeBatch(ctx, rows, request) {
			s.logProgress("%v", err)
			if errs = append(errs, err); clock.Sleep(running, writeRetryInterval) != nil {
				return append(writes, &write{rowRange: rows, sentAt: sentAt, acknowledgedAt: time.Now()}), errs
			}
		}
		s.rowCounts[shard] = rows.endRow
		writes = append(writes, &write{rowRange: rows, sentAt: sentAt, acknowledgedAt: time.Now()})
		nextTime = nextTime.Add(period)
	}
	return writes, errs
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
