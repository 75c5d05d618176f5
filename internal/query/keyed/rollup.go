package keyed

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// rollup is a GROUP BY over a verifier's groups, such as a percentile of each customer's sums per 5 minutes.
// It reads the groups' keys and totals in place, because making a row of each costs several times more than merging it.
type rollup struct {
	table *Table
	// keys are ascending indexes in table.GroupBy.
	keys  []int
	calls []plan.Call
	// totals has the index in table.Aggregates of each call's argument, or noArgument.
	totals []int

	// numbers has the arguments of one call that fit in an int64, and wideNumbers the others.
	numbers     []int64
	wideNumbers []value.Int128
}

const noArgument = -1

// maybeNewRollup returns nil unless the reduction begins with a step that groups by keys of table, and counts, adds or ranks its integer totals.
func maybeNewRollup(table *Table, reduction *Reduction) *rollup {
	steps := reduction.Steps
	if reduction.Selection != nil || reduction.Fold != nil || len(steps) == 0 || steps[0].Group == nil || len(steps[0].Group.Keys) == 0 {
		return nil
	}
	r := &rollup{table: table}
	for _, node := range steps[0].Group.Keys {
		key := node.TrimRelabeling().Input - 1
		if key < 0 || key >= len(table.GroupBy) || len(r.keys) > 0 && key <= r.keys[len(r.keys)-1] {
			return nil
		}
		r.keys = append(r.keys, key)
	}
	for _, call := range steps[0].Group.Calls {
		total := noArgument
		if call.Argument != nil {
			if total = call.Argument.TrimRelabeling().Input - 1 - len(table.GroupBy); total < 0 || !isIntegerTotal(table.Aggregates[total]) {
				return nil
			}
		}
		if function := call.Aggregate.Function; call.Filter != nil || call.NeedsAllValues() || !function.IsMergeable() && function != plan.Percentile ||
			call.Padding != nil && !isZero(call.Padding.Value) {
			return nil
		}
		r.calls, r.totals = append(r.calls, call), append(r.totals, total)
	}
	return r
}

// isZero reports whether total, which is the key of a count or of a sum of integers, is 0.
func isZero(total value.Key) bool {
	return total == value.NewIntKey(0) || total == value.Int128{}.Key()
}

func isIntegerTotal(call plan.Aggregate) bool {
	return call.Function == plan.Count || call.Function == plan.Sum && call.GetResultType() == value.WideInteger
}

// hasSeries reports whether the groups of each outer group are a Series. A nil rollup has none.
func (r *rollup) hasSeries() bool { return r != nil && r.table.canFormSeries(r.keys) }

// canFormSeries reports whether the groups that are equal in the keys at the ascending indexes are a Series, and reach one verifier.
func (t *Table) canFormSeries(keys []int) bool {
	last := len(t.GroupBy) - 1
	return last > 0 && len(keys) == last && keys[last-1] == last-1 && t.GroupBy[last].Bucket != nil && !slices.Contains(t.HashKeys, last) &&
		!slices.ContainsFunc(t.Aggregates, func(call plan.Aggregate) bool { return !isIntegerTotal(call) })
}

// listRows returns the rows of the grouping, in no particular order.
func (r *rollup) listRows(ctx context.Context, groups *groupSet) (rows [][]value.Value, _ error) {
	outerKeys, outerGroups, ends := r.numberOuterGroups(groups)
	members := make([]uint32, len(outerGroups))
	for group, outer := range outerGroups {
		members[ends[outer]] = uint32(group)
		ends[outer]++
	}
	start, totals := 0, make([]Totals, len(r.table.Aggregates))
	pacer := cpu.NewPacer(ctx)
	for outer, end := range ends {
		if err := pacer.AddSteps((end - start) * len(r.calls)); err != nil {
			return nil, err
		}
		for _, total := range r.totals {
			if total != noArgument {
				totals[total] = groups.readTotals(members[start:end], total, totals[total])
			}
		}
		rows, start = append(rows, r.computeRow(outerKeys.GetKey(outer), end-start, totals)), end
	}
	return rows, nil
}

// readTotals returns the aggregate with the given index for each of groups. It reuses the memory of buffer.
func (s *groupSet) readTotals(groups []uint32, aggregateIndex int, buffer Totals) Totals {
	totals := Totals{resize(buffer.Sums, len(groups)), resize(buffer.IsNull, len(groups))}
	for index, group := range groups {
		sum, isValid := s.getStates(int(group))[aggregateIndex].GetTotal(s.aggregates[aggregateIndex].Function)
		totals.Sums[index], totals.IsNull[index] = sum, !isValid
	}
	return totals
}

// numberOuterGroups returns the outer group of each of groups, and the number of groups in all earlier outer groups.
func (r *rollup) numberOuterGroups(groups *groupSet) (outerKeys *keyindex.Index, outerGroups []uint32, starts []int) {
	outerKeys, outerGroups = new(keyindex.Index), make([]uint32, groups.countGroups())
	var outerKey, prefix aggregate.GroupKey
	outer := 0
	for group := range outerGroups {
		// Cells delimit themselves, so a key that begins with the cells of its predecessor up to the last outer key is in the same outer group.
		if key := groups.getKey(group); group == 0 || !bytes.HasPrefix(key, prefix) {
			var isNew bool
			outerKey, prefix = outerKey[:0].AppendProjection(key, r.keys), key[:len(key)-len(skipCells(key, r.keys[len(r.keys)-1]+1))]
			if outer, isNew = outerKeys.Add(outerKey); isNew {
				starts = append(starts, 0)
			}
		}
		outerGroups[group] = uint32(outer)
		starts[outer]++
	}
	start := 0
	for outer, size := range starts {
		starts[outer], start = start, start+size
	}
	return outerKeys, outerGroups, starts
}

// computeRow returns the row of an outer group. totals has, by index in table.Aggregates, the totals of its groupCount groups.
func (r *rollup) computeRow(key aggregate.GroupKey, groupCount int, totals []Totals) []value.Value {
	row := key.AppendCells(make([]value.Value, 0, len(r.keys)+len(r.calls)))
	for index, total := range r.totals {
		if total == noArgument {
			row = append(row, value.NewInt(int64(groupCount)))
			continue
		}
		numbers, isNull := slices.Grow(r.numbers[:0], groupCount), totals[total].IsNull
		r.wideNumbers = r.wideNumbers[:0]
		for group, sum := range totals[total].Sums {
			switch {
			case isNull[group]:
			case sum == value.NewInt128(int64(sum.Low)):
				numbers = append(numbers, int64(sum.Low))
			default:
				r.wideNumbers = append(r.wideNumbers, sum)
			}
		}
		zeroCount := 0
		if padding := r.calls[index].Padding; padding != nil {
			zeroCount = max(0, padding.Count-len(numbers)-len(r.wideNumbers))
		}
		r.numbers = numbers
		row = append(row, r.computeCall(r.calls[index].Aggregate, r.table.Aggregates[total].Function, zeroCount))
	}
	return row
}

// computeCall applies call to r.numbers, r.wideNumbers and zeroCount zeros, which are results of the function inner.
func (r *rollup) computeCall(call plan.Aggregate, inner plan.Function, zeroCount int) value.Value {
	count, index := len(r.numbers)+len(r.wideNumbers)+zeroCount, 0
	switch {
	case call.Function == plan.Count:
		return value.NewInt(int64(count))
	case count == 0:
		return value.Value{}
	case call.Function == plan.Sum:
		return value.New(r.addNumbers().Key())
	case call.Function == plan.Max:
		index = count - 1
	case call.Function == plan.Percentile:
		index = int(call.GetRank(uint64(count))) - 1
	}
	if inner == plan.Count {
		return value.NewInt(r.selectNumber(index, zeroCount))
	}
	if len(r.wideNumbers) == 0 {
		return value.New(value.NewInt128(r.selectNumber(index, zeroCount)).Key())
	}
	for _, number := range r.numbers {
		r.wideNumbers = append(r.wideNumbers, value.NewInt128(number))
	}
	index, isZero := quickselect.RemovePadding(r.wideNumbers, index, value.Int128{}, zeroCount, value.Int128.Compare)
	if isZero {
		return value.New(value.Int128{}.Key())
	}
	slices.SortFunc(r.wideNumbers, value.Int128.Compare)
	return value.New(r.wideNumbers[index].Key())
}

// selectNumber returns the element at index in the sorted union of r.numbers and zeroCount zeros.
func (r *rollup) selectNumber(index, zeroCount int) int64 {
	index, isZero := quickselect.RemovePadding(r.numbers, index, 0, zeroCount, cmp.Compare)
	if isZero {
		return 0
	}
	return quickselect.Select(r.numbers, index)
}

func (r *rollup) addNumbers() (sum value.Int128) {
	for _, number := range r.numbers {
		sum = sum.Add(value.NewInt128(number))
	}
	for _, number := range r.wideNumbers {
		sum = sum.Add(number)
	}
	return sum
}
