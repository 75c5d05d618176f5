// Package scan defines the input of the operators that run on the segments of one task, and the code that all of them share.
//
// Each operator is a subpackage that reads segments for the algorithm package of the same prefix: topkscan, rankscan, aggregatescan,
// groupedscan, keyedscan and recordscan. Package derive adds computed columns to their input. They find rows with rowfilter, number
// groups with grouping, and take scratch space from bufferpool.
//
// Every operator guarantees the following:
//
//  1. A result describes exactly the rows that lie in a slice's batch range and satisfy the filter. Bounds, samples and optional
//     indexes only choose how those rows are found, so a segment without an index gives the same result.
//  2. Only samples depend on a seed, or on which pages are cached. No result depends on the row order, on Input.Parallelism or on the
//     free memory.
//  3. A failed page read fails the call that needed the page. A function that has an error result returns the error. Any other
//     function raises it with segment.RaiseReadError, so its caller must defer segment.RecoverReadError.
//  4. A failed or canceled call leaves no partial state, so the next call on the same operator is exact. The caller must discard the
//     result of a call whose context has ended.
//  5. Whatever an operator keeps between calls is only a cache. It holds no page, and is charged to Input.CacheMemory. If that memory
//     is refused, each call computes the data again. Scratch space is charged to the context's reservation.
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
	// TaskRecordCount, unless it is 0, counts the task's records, including those of the segments that Filter has excluded from Slices.
	TaskRecordCount uint64
	// Filter selects the matching records; nil matches all.
	Filter *plan.Predicate
	Hasher keyhash.Hasher
	// Parallelism is the number of goroutines that may scan at once; 0 means 1.
	Parallelism int
	// CacheMemory, if set, grows by what the operator keeps between calls. The caller releases it after closing the operator.
	CacheMemory *memory.Reservation
	// Spiller, if set, has scratch files for what exceeds the memory.
	Spiller *Spiller
	// PrefetchKeys, if set, is that of the segment.Lease.
	PrefetchKeys func(segment.KeyPrefetch)
	// Streaming is read only by aggregatescan.Aggregate.
	Streaming Streaming
	// MayRefuseEarly lets aggregatescan.Aggregate fail as soon as the result is likely to have too many groups. The caller then repeats
	// the query with the keyed exchange, which has no such limit.
	MayRefuseEarly bool
}

// RunParallel calls run with each index in [0, count), even after ctx has ended, on the cores that the query gets.
// A failed read or another panic in run reaches the caller, once all goroutines have ended.
func RunParallel(ctx context.Context, count, parallelism int, run func(index int)) {
	segment.RaiseReadError(cpu.ForEach(context.WithoutCancel(ctx), count, parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		run(index)
		return nil
	}))
}

// MinReservedBytes is the least that ReserveScratch reserves. A live table has many small segments, and each would otherwise lock the budget's mutex.
const MinReservedBytes = 64 << 10

// ReserveScratch adds byteCount to the reservation of ctx until release is called. If the memory is refused, it raises the error with
// segment.RaiseReadError.
func ReserveScratch(ctx context.Context, byteCount int) (release func()) {
	if byteCount < MinReservedBytes {
		return func() {}
	}
	reservation := memory.GetReservation(ctx)
	segment.RaiseReadError(reservation.Grow(ctx, int64(byteCount)))
	return func() { reservation.Shrink(int64(byteCount)) }
}

// Streaming describes the arguments that aggregatescan.Aggregate evaluates while it scans. This is cheaper than a derived column, for
// which a sorted dictionary has to be built.
type Streaming struct {
	// Columns are not in the segments, so only aggregates may read them. aggregatescan.SplitDerived finds the columns that qualify.
	Columns []plan.DerivedColumn
	// MaxCollectedCount limits the rows from which plan.Collect takes values. If more match, every such aggregate is empty.
	MaxCollectedCount int
}
