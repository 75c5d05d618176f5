// Package scan evaluates a query's filter and operators over the segments of one task. It guarantees:
//
//  1. A result describes exactly the rows that lie in a slice's batch range and satisfy the filter. Bounds, samples
//     and optional indexes choose how those rows are found. A segment without an index gives the same result.
//  2. Only samples depend on a seed, or on which pages are cached. Nothing depends on the row order, on Input.Parallelism or on the free memory.
//  3. A failed page read fails the call that needed the page. A function that returns an error returns it.
//     The methods of Totals and Values return none, so their caller must defer segment.RecoverReadError.
//  4. A failed or canceled call leaves no partial state, so the next call on the same operator is exact.
//     The caller must discard the result of a call whose context has ended.
//  5. What an operator keeps between calls is a cache. It holds no page, and is charged to Input.CacheMemory.
//     If that is refused, each call computes it again. Scratch space is charged to the context's reservation.
//  6. Compiling a filter reads no row. A condition reads only the pages that its bounds and the cheaper
//     conditions leave undecided, and a pattern tests only the groups of texts that those rows use.
package scan

import (
	"context"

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
	// Spiller, if set, has scratch files for what exceeds the memory.
	Spiller *Spiller
	// Streaming applies only to Aggregate.
	Streaming Streaming
	// MayRefuseEarly lets Aggregate fail as soon as too many groups are likely. The caller then uses the keyed exchange.
	MayRefuseEarly bool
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

// reserveScratch adds byteCount to the round's reservation until release is called. A refusal reaches the caller as a failed read does.
func reserveScratch(ctx context.Context, byteCount int) (release func()) {
	// Less than a few pages is not worth the budget's mutex, which every small segment of a live table would take.
	const minReservedBytes = 64 << 10
	if byteCount < minReservedBytes {
		return func() {}
	}
	reservation := memory.GetReservation(ctx)
	segment.RaiseReadError(reservation.Grow(ctx, int64(byteCount)))
	return func() { reservation.Shrink(int64(byteCount)) }
}
