package keyed

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// OuterResult is the partial result of an aggregation over the rows of several verifiers, such as a
// percentile of per-key counts. Its size follows the number of outer groups and of distinct arguments, not that of the rows.
type OuterResult struct {
	grouping *plan.Grouping
	// groups has the mergeable calls.
	groups *groupSet
	// histograms has, for each other call, the number of rows per outer group and argument, or their firstRowAggregate.
	histograms []*groupSet
	// firstRowBytes is the size of the results of firstRowAggregate.
	firstRowBytes int
}

// CanMergeOuter reports whether an OuterResult can compute grouping from the rows that earlierSteps make of groups.
func CanMergeOuter(earlierSteps []plan.Step, grouping *plan.Grouping) bool {
	mayReorderRows := slices.ContainsFunc(earlierSteps, canLeaveSourceOrder)
	return grouping != nil && !slices.ContainsFunc(grouping.Calls, func(call plan.Call) bool {
		if call.Padding != nil {
			return true
		}
		if call.IsDistinct {
			isOtherKey := func(key plan.SortKey) bool { return !key.Expression.Equal(call.Argument) }
			return dependsOnRowOrder(&call) && mayReorderRows || slices.ContainsFunc(call.Order, isOtherKey)
		}
		// A histogram has weights, but counts equal values with different keys separately.
		return call.NeedsAllValues() && (call.Weight == nil || call.Aggregate.Function == plan.Mode && call.Argument.Type.HasDisplaySuffix())
	})
}

// needsHistogram reports whether call has no state that can be merged.
func needsHistogram(call *plan.Call) bool {
	return call.IsDistinct || !call.Aggregate.Function.IsMergeable()
}

// NewOuterResult returns the result of no rows.
func NewOuterResult(grouping *plan.Grouping) *OuterResult {
	r := &OuterResult{grouping: grouping}
	var mergeable []plan.Aggregate
	for _, call := range grouping.Calls {
		switch {
		case !needsHistogram(&call):
			mergeable = append(mergeable, call.Aggregate)
		case dependsOnRowOrder(&call):
			r.histograms = append(r.histograms, newGroupSet([]plan.Aggregate{firstRowAggregate}, 0))
		default:
			r.histograms = append(r.histograms, newGroupSet([]plan.Aggregate{{Function: plan.Count}}, 0))
		}
	}
	if r.groups = newGroupSet(mergeable, 0); len(grouping.Keys) == 0 {
		r.groups.findGroup(nil)
	}
	return r
}

func (r *OuterResult) listSets() []*groupSet { return append([]*groupSet{r.groups}, r.histograms...) }

// addRows adds the result of earlierSteps.
func (r *OuterResult) addRows(ctx context.Context, earlierSteps []plan.Step, rows [][]value.Value) (err error) {
	// Computed keys can be far longer than the rows, whose estimate covers only short ones.
	const estimatedBytesPerCell = 512
	allowance := memory.NewAllowance(ctx)
	nodes := slices.Clone(r.grouping.Keys)
	for _, call := range r.grouping.Calls {
		if call.IsDistinct {
			call.Argument = wrapInArray(call.Argument)
		}
		nodes = append(nodes, call.GetFilteredArgument())
	}
	cellCount := len(nodes)
	for _, call := range r.grouping.Calls {
		if call.Weight != nil {
			nodes = append(nodes, call.Weight)
		}
	}
	programs, cells := make([]*expression.Program, len(nodes)), make([]value.Value, len(nodes))
	defer expression.ReleasePrograms(programs)
	for index := 0; index < len(nodes) && err == nil; index++ {
		programs[index], err = expression.CompileContext(ctx, nodes[index].TrimRelabeling())
	}
	var key aggregate.GroupKey
	needsPositions := slices.ContainsFunc(r.grouping.Calls, func(call plan.Call) bool { return dependsOnRowOrder(&call) })
	for rowIndex, row := range rows {
		for index := 0; index < len(nodes) && err == nil; index++ {
			cells[index], err = programs[index].EvaluateRow(row)
		}
		if err != nil {
			return err
		}
		key = key[:0]
		for _, cell := range cells[:len(r.grouping.Keys)] {
			key = key.AppendValue(cell)
		}
		var position value.Key
		if needsPositions {
			position = encodeRowPosition(earlierSteps, row, rowIndex)
		}
		key = r.addArguments(key, position, cells[len(r.grouping.Keys):cellCount], cells[cellCount:])
		err = allowance.Cover(r.CountBytes() - int64(len(rows)*len(nodes))*estimatedBytesPerCell)
	}
	return err
}

// addArguments adds one row to the outer group with the given key, and returns that key's buffer for reuse.
// weights has an element for each call that has a plan.Call.Weight.
func (r *OuterResult) addArguments(key aggregate.GroupKey, position value.Key, arguments, weights []value.Value) aggregate.GroupKey {
	group := 0
	if len(key) > 0 {
		group = r.groups.findGroup(key)
	}
	states, histograms, keyLength := r.groups.getStates(group), r.histograms, len(key)
	for index, argument := range arguments {
		weight := uint64(1)
		if r.grouping.Calls[index].Weight != nil {
			weight, weights = uint64(weights[0].Key.Int()), weights[1:]
		}
		if call := &r.grouping.Calls[index]; !needsHistogram(call) {
			if argument.Valid {
				states[0].AddRepeated(call.Aggregate, argument.Key, weight)
			}
			states = states[1:]
			continue
		}
		// Most arguments are small counts, which differ in their last byte.
		key = key[:keyLength].AppendValue(argument)
		if state := &histograms[0].getStates(histograms[0].findRepeatedGroup(key))[0]; dependsOnRowOrder(&r.grouping.Calls[index]) {
			r.firstRowBytes -= len(getFirstRow(state))
			state.Add(firstRowAggregate, position)
			r.firstRowBytes += len(getFirstRow(state))
		} else {
			state.AddCount(weight)
		}
		histograms = histograms[1:]
	}
	return key
}

func (r *OuterResult) encode() []byte {
	var writer wire.Writer
	for _, set := range r.listSets() {
		set.listEntries().write(&writer)
	}
	return writer.Buffer
}

// CountBytes returns the memory that the result holds, and that encoding it adds.
func (r *OuterResult) CountBytes() (byteCount int64) {
	for _, set := range r.listSets() {
		byteCount += 2 * int64(set.countBytes())
	}
	return byteCount + 2*int64(r.firstRowBytes)
}
