// Package scan evaluates a query's filter and operators over the segments of one task.
package scan

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Input is the records of one task.
type Input struct {
	// Slices must stay readable until the operator is closed.
	Slices []segment.Slice
	// Filter selects the matching records; nil matches all.
	Filter *plan.Predicate
	Hasher keyhash.Hasher
	// Parallelism is the number of goroutines that may scan at once; 0 means 1.
	Parallelism int
}

// selectRows returns the matching rows of each slice that has any. The caller releases them.
// If countedKey is not the zero Column, a condition on it may be left to their keyFilter.
func selectRows(ctx context.Context, input Input, countedKey plan.Column) ([]*selection, error) {
	selections := make([]*selection, len(input.Slices))
	runParallel(len(selections), input.Parallelism, func(index int) {
		if ctx.Err() == nil {
			deferred, filter := splitKeyFilter(ctx, input.Slices[index].Segment, input.Filter, countedKey)
			selections[index] = filterSlice(ctx, input.Slices[index], filter)
			selections[index].keyFilter = deferred
			selections[index].shrinkBuffer()
		}
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(selections, func(rows *selection) bool { return rows.rowCount == 0 }), nil
}

// runParallel calls run with each index in [0, count), on up to parallelism goroutines.
// A write to a mapped segment can make run panic. That panic reaches the caller, once all goroutines have ended.
func runParallel(count, parallelism int, run func(index int)) {
	if min(count, parallelism) <= 1 {
		for index := range count {
			run(index)
		}
		return
	}
	var next atomic.Int64
	var failure atomic.Pointer[string]
	drain := func() {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(new(fmt.Sprintf("%v\n%s", cause, debug.Stack())))
			}
		}()
		for index := next.Add(1) - 1; index < int64(count); index = next.Add(1) - 1 {
			run(int(index))
		}
	}
	var group sync.WaitGroup
	for range min(count, parallelism) - 1 {
		group.Go(drain)
	}
	drain()
	group.Wait()
	if description := failure.Load(); description != nil {
		panic(*description)
	}
}
