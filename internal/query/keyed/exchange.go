package keyed

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
)

// Cluster runs the rounds of an exchange.
type Cluster interface {
	// RunRound applies request to every task, after choosing its columns. It returns either the finalized
	// results of all columns, or reports of a single column that together cover every task exactly once.
	// nodeBytes estimates the size of the slice on the busiest node.
	RunRound(ctx context.Context, request Request, nodeBytes float64) ([][]byte, error)
}

// Exchange describes one GROUP BY. Only Table and Reduction affect its rows.
type Exchange struct {
	Table     Table
	Reduction Reduction
	// MaxNodeBytes is how much of a slice one node should hold.
	MaxNodeBytes float64
	// WorstNodeBytes is the size of all slices on the busiest node, if each record is a group of its own.
	WorstNodeBytes float64
}

const (
	// maxSliceGrowth limits the extrapolation from a slice that may have been emptier than the others.
	maxSliceGrowth = 256
	// A slice that a node has no memory for is divided by sliceDivisor, and each part again, up to a depth of maxFailureCount.
	sliceDivisor    = 4
	maxFailureCount = 4
	// A slice includes a remainder of less than its width over minRemainderDivisor, which is not worth a round.
	minRemainderDivisor = 4
	// Tasks and relays merge only if the previous slice had minEntriesPerGroup entries per group.
	minEntriesPerGroup = 2
)

// HasSeries reports whether the groups travel as Series.
func (e *Exchange) HasSeries() bool {
	return maybeNewRollup(&e.Table, &e.Reduction).hasSeries() || maybeNewSeriesSelector(&e.Table, &e.Reduction) != nil
}

// Run passes the output of each verifier to consume, one slice after another. An output
// is rowcodec.Rows, unless Reduction.Outer is set. Every group is in exactly one output.
func (e *Exchange) Run(ctx context.Context, cluster Cluster, consume func(output []byte) error) error {
	nodeBytes, err := e.estimateNodeBytes(ctx, cluster)
	if err != nil {
		return err
	}
	bytesPerHash, skipsMerges, hasSeries := nodeBytes/HashLimit, false, e.HasSeries()
	// The slices stay narrow up to failedEnd. If a single hash is too large, the exchange thus finds it and fails in a few rounds.
	failedEnd, outputMemory := uint64(0), memory.NewAllowance(ctx)
	for start, failureCount := uint64(0), 0; start < HashLimit; {
		width := uint64(max(1, min(e.MaxNodeBytes/max(bytesPerHash, 1.0/HashLimit), float64(HashLimit-start))))
		if HashLimit-start < width+width/minRemainderDivisor {
			width = HashLimit - start
		}
		slice := Slice{Start: start, End: start + width, ColumnCount: 1, HasSeries: hasSeries, IsNarrowedRepeatedly: failureCount >= maxFailureCount-1}
		request := Request{Slice: slice, Reduction: e.Reduction, SkipsMerges: skipsMerges}
		result, err := e.runSlice(ctx, cluster, request, bytesPerHash*float64(width))
		if err == nil {
			err = e.reserveOutputs(ctx, outputMemory, int64(result.countOutputBytes()))
		}
		if code := errcode.Get(err); (code == errcode.TooLarge || code == errcode.Overloaded) && failureCount < maxFailureCount {
			bytesPerHash, failureCount, failedEnd = sliceDivisor*e.MaxNodeBytes/float64(width), failureCount+1, slice.End
			continue
		}
		for index := 0; index < len(result.outputs) && err == nil; index++ {
			err = consume(result.outputs[index])
		}
		if outputMemory.Release(); err != nil {
			return err
		}
		if failureCount == 0 {
			bytesPerHash = max(float64(max(result.peakBytes, result.countOutputBytes()))/float64(width), bytesPerHash/maxSliceGrowth)
		} else if slice.End >= failedEnd {
			failureCount = 0
		}
		start, skipsMerges = slice.End, result.scannedCount < minEntriesPerGroup*result.groupCount
	}
	return nil
}

// reserveOutputs fails if the driver has too little memory for the outputs of a slice, which can then still be divided.
func (e *Exchange) reserveOutputs(ctx context.Context, allowance *memory.Allowance, byteCount int64) error {
	// An OuterMerger grows while it consumes them.
	const outerOutputDivisor = 4
	if maxBytes := memory.GetReservation(ctx).GetMaxBytes() / outerOutputDivisor; e.Reduction.Outer != nil && byteCount > maxBytes {
		return errcode.New(errcode.TooLarge, "the partial aggregates of one slice need %s of memory, but the worker's --memory allows %s for them",
			memory.Size(byteCount).Describe(), memory.Size(maxBytes).Describe())
	}
	return allowance.Cover(byteCount)
}

// countOutputBytes returns the size of the outputs of all verifiers, which the driver holds at once.
func (r *report) countOutputBytes() (byteCount int) {
	for _, output := range r.outputs {
		byteCount += len(output)
	}
	return byteCount
}

// estimateNodeBytes returns the size of all slices on the busiest node. Unless the worst case fits one slice, it asks the
// tasks, which know their numbers of distinct keys and their lengths. A second slice costs them a pass that hashes every key.
func (e *Exchange) estimateNodeBytes(ctx context.Context, cluster Cluster) (float64, error) {
	if e.WorstNodeBytes <= e.MaxNodeBytes {
		return e.WorstNodeBytes, nil
	}
	result, err := e.runSlice(ctx, cluster, Request{Slice: Slice{End: HashLimit, ColumnCount: 1, HasSeries: e.HasSeries()}, IsEstimate: true}, 0)
	if e.HasSeries() { // The tasks do not know how many times of a segment share a bucket.
		return min(float64(result.peakBytes), e.WorstNodeBytes), err
	}
	return float64(result.peakBytes), err
}

func (e *Exchange) runSlice(ctx context.Context, cluster Cluster, request Request, nodeBytes float64) (report, error) {
	reports, err := cluster.RunRound(ctx, request, nodeBytes)
	if err != nil {
		return report{}, err
	}
	finalized, err := (&Operator{Request: request, Table: e.Table, Context: ctx}).Finalize(reports)
	if err != nil {
		return report{}, err
	}
	return decodeReports([][]byte{finalized})
}
