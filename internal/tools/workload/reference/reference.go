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

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Null stands for SQL NULL in an Answer. No generated key has this text.
const Null = "NULL"

const (
	// memoryBudget bounds the accumulators of one pass over the records.
	memoryBudget = 2 << 30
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
	// startPass allocates the memory that only this pass needs, and returns its size.
	startPass() (byteCount int)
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
	pending := make([]*evaluation, len(tasks))
	for index, task := range tasks {
		pending[index] = &evaluation{index, task.RowCounts, newFilter(dataset, task.Query.Filter), newAccumulator(dataset, task.Query)}
	}
	for len(pending) > 0 {
		activeCount := 0
		for usedBytes := 0; activeCount < len(pending) && usedBytes < memoryBudget; activeCount++ {
			usedBytes += pending[activeCount].accumulator.startPass()
		}
		if err := runPass(ctx, dataset, pending[:activeCount]); err != nil {
			return nil, err
		}
		runParallel(activeCount, func(index int) {
			if answer, isDone := pending[index].accumulator.finishPass(); isDone {
				answers[pending[index].taskIndex], pending[index] = answer, nil
			}
		})
		pending = slices.DeleteFunc(pending, func(e *evaluation) bool { return e == nil })
		runtime.GC() // the next pass reuses the counters' memory
	}
	return answers, nil
}

func newAccumulator(dataset *workload.Dataset, query workload.Query) accumulator {
	switch query.Kind {
	case workload.Mode, workload.TopK:
		return newKeyCounter(dataset, query)
	case workload.Percentile:
		return newRankSelector(dataset.GetMaxValue(), query.Permille)
	}
	return &summer{kind: query.Kind}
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
