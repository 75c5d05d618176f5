package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// rowRange is rows [startRow, endRow) of a shard.
type rowRange struct{ shard, startRow, endRow int }

// loadStep is one batch of a load. It is sent after its predecessor is acknowledged, which is
// LoadConfig.ShardConcurrency batches earlier in the shard.
type loadStep struct {
	rowRange
	// predecessorDone is nil for a shard's first steps.
	predecessorDone, done chan struct{}
	latency               time.Duration
	isRetracted           bool
	batchID               string
}

// loadRows extends each of this loader's shards to targetCounts[shard] rows, and waits for
// compaction. The report is nil if no row was missing.
func (s *session) loadRows(ctx context.Context, targetCounts []int) (*WriteReport, error) {
	steps := s.planLoad(targetCounts)
	if len(steps) == 0 {
		return nil, s.waitForCompaction(ctx)
	}
	recordCount := 0
	for _, step := range steps {
		recordCount += step.endRow - step.startRow
	}
	s.logProgress("loading %d records in %d batches", recordCount, len(steps))
	var loadedCount atomic.Int64
	start, lastLog := time.Now(), time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(s.config.Load.Concurrency)
	for _, step := range steps {
		group.Go(func() error {
			defer loadedCount.Add(int64(step.endRow - step.startRow))
			return s.runLoadStep(groupContext, step)
		})
		if groupContext.Err() != nil {
			break
		}
		if time.Since(lastLog) > progressInterval {
			lastLog = time.Now()
			s.logProgress("loaded %d of %d records", loadedCount.Load(), recordCount)
		}
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	latencies := make([]time.Duration, len(steps))
	for index, step := range steps {
		latencies[index] = step.latency
		s.rowCounts[step.shard] = step.endRow
	}
	report := newWriteReport(recordCount, latencies, time.Since(start))
	s.logProgress("loaded %d records in %.1f s", recordCount, report.Seconds)
	if err := s.waitForCompaction(ctx); err != nil || !s.config.Spec.Retracts {
		return report, err
	}
	return report, s.retractBatches(ctx, steps)
}

// planLoad returns the missing batches in the order in which they are started.
func (s *session) planLoad(targetCounts []int) []*loadStep {
	config, days := &s.config.Load, s.config.Spec.Days
	var steps []*loadStep
	for shard := config.LoaderIndex; shard < len(targetCounts); shard += config.LoaderCount {
		// A shipper sends at least one batch per day.
		batchRows := min(config.BatchRows, (s.dataset.GetRowCount(shard)+days-1)/days)
		firstIndex := len(steps)
		batches := s.dataset.SplitLiveRows(shard, workload.RowRange{StartRow: s.rowCounts[shard], EndRow: targetCounts[shard]}, batchRows)
		retracted := slices.DeleteFunc(s.dataset.ListRetractedRows(shard), func(rows workload.RowRange) bool { return rows.StartRow < s.rowCounts[shard] })
		for _, rows := range slices.SortedFunc(slices.Values(append(batches, retracted...)), func(a, b workload.RowRange) int { return a.StartRow - b.StartRow }) {
			step := &loadStep{rowRange: rowRange{shard, rows.StartRow, rows.EndRow}, done: make(chan struct{}), isRetracted: slices.Contains(retracted, rows)}
			if index := len(steps) - config.ShardConcurrency; index >= firstIndex {
				step.predecessorDone = steps[index].done
			}
			steps = append(steps, step)
		}
	}
	getTime := func(step *loadStep) float64 {
		return float64(step.startRow) / float64(s.dataset.GetRowCount(step.shard))
	}
	slices.SortStableFunc(steps, func(a, b *loadStep) int {
		shardsPerGroup := config.Concurrency * config.LoaderCount
		if groupOrder := a.shard/shardsPerGroup - b.shard/shardsPerGroup; config.ByShard && groupOrder != 0 {
			return groupOrder
		}
		return cmp.Compare(getTime(a), getTime(b))
	})
	return steps
}

func (s *session) runLoadStep(ctx context.Context, step *loadStep) (err error) {
	request := s.newBatchRequest(step.rowRange)
	if step.predecessorDone != nil {
		select {
		case <-step.predecessorDone:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	start := time.Now()
	if step.batchID, err = s.writeBatch(ctx, step.rowRange, request); err != nil {
		return err
	}
	step.latency = time.Since(start)
	close(step.done)
	return nil
}

func (s *session) newBatchRequest(rows rowRange) client.BatchRequest {
	shardName := s.cluster.shards[rows.shard].name
	request := client.BatchRequest{
		Table:          s.dataset.TableName,
		Shard:          shardName,
		IdempotencyKey: fmt.Sprintf("%s:%d", shardName, rows.startRow),
	}
	if s.config.Load.CSV {
		request.ContentType = client.ContentTypeCSV
		request.Body = s.dataset.AppendCSV([]byte(s.dataset.FormatCSVHeader()), rows.shard, rows.startRow, rows.endRow)
	} else {
		request.ContentType = client.ContentTypeBatch
		request.Body = batch.Encode(s.dataset.GenerateBatch(rows.shard, rows.startRow, rows.endRow))
	}
	return request
}

func (s *session) writeBatch(ctx context.Context, rows rowRange, request client.BatchRequest) (batchID string, _ error) {
	response, err := s.cluster.shards[rows.shard].client.WriteBatch(ctx, request)
	if err != nil {
		return "", fmt.Errorf("write rows [%d, %d) of shard %s: %w", rows.startRow, rows.endRow, request.Shard, err)
	}
	return response.Batch, nil
}
