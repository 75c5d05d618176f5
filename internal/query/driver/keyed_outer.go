package driver

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// findOuterGrouping returns the first step of split.Final if that is a grouping whose partial results can be merged, and otherwise nil.
func findOuterGrouping(split plan.Split) *plan.Grouping {
	if grouping := split.Final[0].Group; keyed.CanMergeOuter(split.Partial, grouping) && choice.Allow(choice.MergeOuterGroups) {
		return grouping
	}
	return nil
}

// mergeOutputs combines the outputs of runPass, to which split.Partial and findOuterGrouping(split) have been applied.
// It returns rows, and the steps that remain.
func mergeOutputs(ctx context.Context, split plan.Split, runPass passRunner, estimateBytes rowSizeEstimator) (rows [][]value.Value, _ []plan.Step, err error) {
	grouping := findOuterGrouping(split)
	if grouping == nil {
		rows, err = collectRows(ctx, split, runPass, estimateBytes, true)
		return rows, split.Final, err
	}
	next := grouping.SplitLaterSteps(split.Final[1:])
	next.MaxRowCount = split.MaxRowCount
	reduction := keyed.Reduction{Steps: next.Partial, RankLimit: next.RankLimit, Outer: findOuterGrouping(next)}
	if len(grouping.Keys) == 0 || len(reduction.Steps) == 0 && reduction.Outer == nil {
		rows, err = runMerger(newOuterMerger(ctx, grouping), runPass)
		return rows, split.Final[1:], err
	}
	groups := &outerGroups{grouping: grouping, keyIndexes: next.KeyIndexes, reduction: reduction, runInnerPass: runPass, hashSlices: []keyed.Slice{{End: keyed.HashLimit}}}
	return mergeOutputs(ctx, next, func(consume func([]byte) error) error { return groups.runPass(ctx, consume) }, estimateDecodedBytes)
}

// estimateDecodedBytes returns the memory of rows themselves. That of the result, which is several times more, is reserved later.
func estimateDecodedBytes(rows [][]value.Value) (byteCount int64) {
	// The list of the rows grows by doubling, and each key has a length in its buffer.
	const rowBytes, cellBytes = 48, 32
	for _, row := range rows {
		byteCount += rowBytes
		for _, cell := range row {
			byteCount += cellBytes + int64(len(cell.Key))
		}
	}
	return byteCount
}

func newOuterMerger(ctx context.Context, grouping *plan.Grouping) *keyed.OuterMerger {
	// The driver is also a leaf and a verifier, and holds the outputs of a slice.
	const histogramDivisor = 2
	maxBytes := choice.Limit(choice.HistogramBytes, int(memory.GetReservation(ctx).GetMaxBytes()/histogramDivisor))
	return keyed.NewOuterMerger(ctx, grouping, int64(maxBytes))
}

// runMerger returns the rows of merger. It repeats the exchange if their histograms exceed the driver's memory.
func runMerger(merger *keyed.OuterMerger, runPass passRunner) ([][]value.Value, error) {
	for isComplete := false; !isComplete; {
		err := runPass(merger.AddOutput)
		if err == nil {
			isComplete, err = merger.FinishPass()
		}
		if err != nil {
			return nil, err
		}
	}
	return merger.ListRows()
}

// outerGroups makes the driver the verifier of an outer grouping, such as that by an element of unnest.
// If its groups exceed the driver's memory, it repeats the exchange for each of several slices of their hashes.
type outerGroups struct {
	grouping *plan.Grouping
	// keyIndexes are the keys of grouping that are hashed.
	keyIndexes   []int
	reduction    keyed.Reduction
	runInnerPass passRunner
	// hashSlices cover all hashes once.
	hashSlices []keyed.Slice
}

// runPass passes the reduced groups of each slice to consume.
func (g *outerGroups) runPass(ctx context.Context, consume func([]byte) error) error {
	const sliceDivisor, maxSliceCount = 4, 1024
	for index := 0; index < len(g.hashSlices); {
		slice := g.hashSlices[index]
		output, hasManyGroups, err := g.reduceSlice(ctx, slice)
		width := (slice.End - slice.Start) / sliceDivisor
		isTooLarge := errcode.Get(err) == errcode.TooLarge && hasManyGroups && width >= keyed.HashLimit/maxSliceCount
		if isTooLarge || len(g.hashSlices) == 1 && choice.Force(choice.OuterSlices) {
			var parts []keyed.Slice
			for start := slice.Start; start < slice.End; start += width {
				parts = append(parts, keyed.Slice{Start: start, End: start + width})
			}
			g.hashSlices = slices.Replace(g.hashSlices, index, index+1, parts...)
			continue
		}
		if err == nil {
			err = consume(output)
		}
		if err != nil {
			return err
		}
		index++
	}
	return nil
}

// reduceSlice returns the output for the groups of slice. hasManyGroups states that their number may be the cause of an error.
func (g *outerGroups) reduceSlice(ctx context.Context, slice keyed.Slice) (output []byte, hasManyGroups bool, _ error) {
	const significantShareDivisor = 64
	scratch := memory.GetReservation(ctx).NewSibling("the query's outer groups")
	defer scratch.Release()
	ctx = memory.WithReservation(ctx, scratch)
	merger := newOuterMerger(ctx, g.grouping)
	merger.RestrictToSlice(slice, g.keyIndexes)
	rows, err := runMerger(merger, g.runInnerPass)
	if err == nil {
		output, err = g.reduction.ReduceGroupRows(ctx, rows)
	}
	return output, merger.CountGroupBytes() > scratch.GetMaxBytes()/significantShareDivisor, err
}

// getChunkBytes returns the size of group rows whose expansion fits the memory. An element of a few bytes becomes a row of hundreds.
func getChunkBytes(ctx context.Context) int64 {
	const chunkDivisor = 256
	return int64(choice.Limit(choice.ChunkBytes, int(memory.GetReservation(ctx).GetMaxBytes()/chunkDivisor)))
}

// needsChunkedExpansion reports whether query expands the arrays of rows, its groups, into more rows than the driver may be able to hold, and groups those.
func needsChunkedExpansion(ctx context.Context, query *plan.Query, rows [][]value.Value) bool {
	split := query.SplitFilters()
	return slices.ContainsFunc(split.Partial, func(step plan.Step) bool { return step.Expand != nil }) &&
		findOuterGrouping(split) != nil && EstimateResultBytes(rows) > getChunkBytes(ctx)
}

// expandInChunks is mergeOutputs for group rows that the driver holds. split.Partial treats each row on its own.
func expandInChunks(ctx context.Context, split plan.Split, rows [][]value.Value) ([][]value.Value, []plan.Step, error) {
	reduction := keyed.Reduction{Steps: split.Partial, Outer: findOuterGrouping(split)}
	chunkCount := int(EstimateResultBytes(rows)/getChunkBytes(ctx)) + 1
	return mergeOutputs(ctx, split, func(consume func([]byte) error) error {
		for chunk := range slices.Chunk(rows, len(rows)/chunkCount+1) {
			output, err := reduction.ReduceGroupRows(ctx, chunk)
			if err == nil {
				err = consume(output)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, estimateDecodedBytes)
}
