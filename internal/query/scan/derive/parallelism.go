package derive

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/scan"
)

// chunkLimits bounds the resources with which the chunks of one column of a slice are evaluated.
type chunkLimits struct {
	parallelism int
	// isSpareOnly restricts the caches and text arguments of each chunk's program to spare memory.
	isSpareOnly bool
}

// deriveSlices sets results[n] to the parts of input.Slices[n].
//
// Each thread has its own program with its own caches, so the memory grows with the thread count. After a refusal, the unfinished
// slices are repeated with half as many threads. Only a single thread waits for memory for its program, and only its refusal is final.
func (d *deriver) deriveSlices(ctx context.Context, input scan.Input, results [][]derivedSlice) error {
	pendingIndexes, isFinished := make([]int, len(input.Slices)), make([]bool, len(input.Slices))
	for index := range pendingIndexes {
		pendingIndexes[index] = index
	}
	threadCount := input.Parallelism
	d.limits = chunkLimits{parallelism: threadCount, isSpareOnly: threadCount > 1}
	for {
		err := cpu.ForEach(ctx, len(pendingIndexes), threadCount, func(position int) (err error) {
			index := pendingIndexes[position]
			results[index], err = d.deriveSlice(ctx, input.Slices[index])
			isFinished[index] = err == nil
			return err
		})
		if threadCount <= 1 || !mayFitWithFewerThreads(err) {
			return err
		}
		pendingIndexes = slices.DeleteFunc(pendingIndexes, func(index int) bool { return isFinished[index] })
		threadCount /= 2
		// The loops over slices and chunks are nested, so they divide threadCount.
		d.limits = chunkLimits{parallelism: max(1, threadCount/max(1, len(pendingIndexes))), isSpareOnly: threadCount > 1}
	}
}

// mayFitWithFewerThreads reports whether the memory of the task's other threads may have caused err.
// It excludes the timeout of a wait for the memory of other queries, which each pass would repeat.
func mayFitWithFewerThreads(err error) bool {
	_, isLimit := errors.AsType[*memory.LimitError](err)
	return isLimit || errors.Is(err, memory.ErrNoSpareMemory) || errors.Is(err, errScratchExceeded)
}
