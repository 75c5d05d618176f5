// Package scan evaluates a query's filter and operators over the segments of one task.
//
// A function that returns an error returns a failed page read as one. The methods of Totals and Values
// return none, so their caller must defer segment.RecoverReadError. A failed call leaves no partial state.
package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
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
	// CacheMemory, if set, grows by what the operator keeps between calls. The caller releases it after closing the operator.
	CacheMemory *memory.Reservation
}

// selectRows returns the matching rows of each slice that has any. The caller releases them.
func selectRows(ctx context.Context, input Input) ([]*selection, error) {
	selections := make([]*selection, len(input.Slices))
	runParallel(ctx, len(selections), input.Parallelism, func(index int) {
		if ctx.Err() == nil {
			selections[index] = compileFilter(input.Slices[index], input.Filter).selectRowsInParallel(ctx, input.Parallelism)
		}
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(selections, func(rows *selection) bool { return rows.rowCount == 0 }), nil
}

// runParallel calls run with each index in [0, count), even after ctx has ended, on the cores that the query gets.
// A failed read or another panic in run reaches the caller, once all goroutines have ended.
func runParallel(ctx context.Context, count, parallelism int, run func(index int)) {
	segment.RaiseReadError(cpu.ForEach(context.WithoutCancel(ctx), count, parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		run(index)
		return nil
	}))
}
