// Package scan evaluates a query's filter and operators over the segments of one task.
//
// A function that returns an error returns a failed page read as one. The methods of Totals and Values
// return none, so their caller must defer segment.RecoverReadError. A failed call leaves no partial state.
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
func selectRows(ctx context.Context, input Input) ([]*selection, error) {
	selections := make([]*selection, len(input.Slices))
	runParallel(len(selections), input.Parallelism, func(index int) {
		if ctx.Err() == nil {
			selections[index] = filterSlice(ctx, input.Slices[index], input.Filter)
			selections[index].shrinkBuffer()
		}
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(selections, func(rows *selection) bool { return rows.rowCount == 0 }), nil
}

// runParallel calls run with each index in [0, count), on up to parallelism goroutines.
// A failed read or another panic in run reaches the caller, once all goroutines have ended.
func runParallel(count, parallelism int, run func(index int)) {
	if min(count, parallelism) <= 1 {
		for index := range count {
			run(index)
		}
		return
	}
	var next atomic.Int64
	var failure atomic.Pointer[string]
	var readError atomic.Pointer[error]
	drain := func() {
		var err error
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(new(fmt.Sprintf("%v\n%s", cause, debug.Stack())))
			} else if err != nil {
				readError.Store(&err)
				next.Store(int64(count))
			}
		}()
		defer segment.RecoverReadError(&err)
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
	if err := readError.Load(); err != nil {
		segment.RaiseReadError(*err)
	}
}
