// Package reference computes the expected answers of workload queries on one machine. It
// shares no code with the engine: it regenerates the records, tests each against the filter,
// and counts.
package reference

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/workload"
)

// Null stands for SQL NULL in an Answer. No generated key has this text.
const Null = "NULL"

const (
	// memoryBudget bounds the accumulators of one pass over the records.
	memoryBudget = 3 << 30
	chunkRows    = 8192
	// chunksPerBlock chunks are generated together, and then read by every query of the pass.
	chunksPerBlock = 128
)

// Task is a query on a snapshot.
type Task struct {
	Query workload.Query
	// RowCounts is the snapshot: rows [0, RowCounts[shard]) of each shard.
	RowCounts []int
}

// Answer is the rows of a result, with each value as clients receive it.
type Answer [][]string

// accumulator computes one answer in one or more passes over the matching records.
type accumulator interface {
	addRows(records *workload.Records, rows []int32)
	// finishPass returns the answer, or false if it needs another pass.
	finishPass() (Answer, bool)
}

// evaluation is a Task in progress. One goroutine at a time uses it.
type evaluation struct {
	taskIndex   int
	rowCounts   []int
	filter      *filter
	accumulator accumulator
}

// chunk is a row range of one shard.
type chunk struct {
	shard, startRow, endRow int
	records                 workload.Records
	minTime, maxTime        int64
}

// ComputeAnswers returns the answer of each task, using all cores.
func ComputeAnswers(ctx context.Context, dataset *workload.Dataset, tasks []Task) ([]Answer, error) {
	answers := make([]Answer, len(tasks))
	var active []*evaluation
	for nextTask := 0; nextTask < len(tasks) || len(active) > 0; {
		// Only percentiles survive a pass, and their memory is negligible.
		for usedBytes := 0; nextTask < len(tasks) && usedBytes < memoryBudget; nextTask++ {
			task := tasks[nextTask]
			accumulator, byteCount := newAccumulator(dataset, task.Query)
			active = append(active, &evaluation{nextTask, task.RowCounts, newFilter(dataset, task.Query.Filter), accumulator})
			usedBytes += byteCount
		}
		if err := runPass(ctx, dataset, active); err != nil {
			return nil, err
		}
		runParallel(len(active), func(index int) {
			if answer, isDone := active[index].accumulator.finishPass(); isDone {
				answers[active[index].taskIndex], active[index] = answer, nil
			}
		})
		active = slices.DeleteFunc(active, func(e *evaluation) bool { return e == nil })
		runtime.GC() // the next pass reuses the counters' memory
	}
	return answers, nil
}

// newAccumulator returns the accumulator of query and its size in bytes.
func newAccumulator(dataset *workload.Dataset, query workload.Query) (accumulator, int) {
	switch query.Kind {
	case workload.Mode, workload.TopK:
		return newKeyCounter(dataset, query), 4 * dataset.Spec.KeyCount
	case workload.Percentile:
		return newRankSelector(dataset.GetMaxValue(), query.Permille), 4 << histogramBits
	}
	return &summer{kind: query.Kind}, 0
}

// runPass gives every evaluation each record of its snapshot once.
func runPass(ctx context.Context, dataset *workload.Dataset, evaluations []*evaluation) error {
	block := make([]chunk, 0, chunksPerBlock)
	for shard := range dataset.Spec.ShardCount {
		rowCount := 0
		for _, evaluation := range evaluations {
			rowCount = max(rowCount, evaluation.rowCounts[shard])
		}
		for startRow := 0; startRow < rowCount && ctx.Err() == nil; startRow += chunkRows {
			block = block[:len(block)+1]
			next := &block[len(block)-1]
			next.shard, next.startRow, next.endRow = shard, startRow, min(startRow+chunkRows, rowCount)
			if len(block) == chunksPerBlock {
				evaluateBlock(dataset, block, evaluations)
				block = block[:0]
			}
		}
	}
	evaluateBlock(dataset, block, evaluations)
	return ctx.Err()
}

func evaluateBlock(dataset *workload.Dataset, block []chunk, evaluations []*evaluation) {
	runParallel(len(block), func(index int) {
		chunk := &block[index]
		dataset.FillRecords(&chunk.records, chunk.shard, chunk.startRow, chunk.endRow)
		chunk.minTime, chunk.maxTime = slices.Min(chunk.records.Times), slices.Max(chunk.records.Times)
	})
	runParallel(len(evaluations), func(index int) {
		evaluation := evaluations[index]
		for chunkIndex := range block {
			chunk := &block[chunkIndex]
			if rowCount := min(chunk.endRow, evaluation.rowCounts[chunk.shard]) - chunk.startRow; rowCount > 0 {
				evaluation.accumulator.addRows(&chunk.records, evaluation.filter.selectRows(chunk, rowCount))
			}
		}
	})
}

// runParallel calls process for each index in [0, count), on all cores.
func runParallel(count int, process func(index int)) {
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				process(index)
			}
		})
	}
	group.Wait()
}
