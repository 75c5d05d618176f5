package keyed

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// seriesSelector applies a Selection to each Series, as a bill does that takes the n-th busiest interval of each customer.
type seriesSelector struct {
	table     *Table
	selection *Selection
	// keepsOnlyLast states that the first step numbers the leaders, and that one of the filters after it keeps only the number K.
	// The selector then replaces that first step.
	keepsOnlyLast bool

	numbers []int64
}

// maybeNewSeriesSelector returns nil unless the reduction begins with a ranking of the time buckets within each series.
func maybeNewSeriesSelector(table *Table, reduction *Reduction) *seriesSelector {
	selection, last := reduction.Selection, len(table.GroupBy)-1
	if selection == nil || selection.Ranking.K == 0 || !table.canFormSeries(selection.PartitionKeys) {
		return nil
	}
	// The rows need the start of each bucket, which follows from its number only if all buckets have one length.
	if bucket := table.GroupBy[last].Bucket; bucket.Months > 0 || bucket.Zone != (calendar.ZoneReference{}) {
		return nil
	}
	s := &seriesSelector{table: table, selection: selection}
	if steps := reduction.Steps; len(steps) > 0 && s.isNumbering(steps[0].Window) {
		for index := 1; index < len(steps) && steps[index].Filter != nil; index++ {
			s.keepsOnlyLast = s.keepsOnlyLast || s.isLastNumber(steps[index].Filter)
		}
	}
	return s
}

// isNumbering reports whether window, which may be nil, numbers the leaders of each series in the order of the selection.
func (s *seriesSelector) isNumbering(window *plan.WindowCall) bool {
	ranking := &s.selection.Ranking
	if window == nil || window.Function != "row_number" || len(window.Order) != 1 || ranking.KeepsTies || ranking.PrefersLargestKey {
		return false
	}
	order, total := window.Order[0], window.Order[0].Expression.TrimRelabeling()
	if total.IsCall(expression.Cast) && total.Type == value.Numeric { // That is exact for an integer.
		total = total.Operands[0].TrimRelabeling()
	}
	return order.Descending && order.NullsFirst == ranking.NullSumsFirst && total.Input == 1+len(s.table.GroupBy)+s.selection.Aggregate &&
		slices.EqualFunc(window.Partition, s.selection.PartitionKeys, func(key *expression.Node, index int) bool { return key.TrimRelabeling().Input == 1+index })
}

// isLastNumber reports whether filter compares the cell that a first window function appends with K.
func (s *seriesSelector) isLastNumber(filter *expression.Node) bool {
	return filter.IsCall("=") && filter.Operands[0].TrimRelabeling().Input == 1+len(s.table.GroupBy)+len(s.table.Aggregates) &&
		filter.Operands[1].IsConstant() && filter.Operands[1].Type.IsInteger() && filter.Operands[1].Constant == value.NewInt(int64(s.selection.Ranking.K))
}

// countReplacedSteps returns the number of the reduction's steps that appendRows has applied.
func (s *seriesSelector) countReplacedSteps() int {
	if s.keepsOnlyLast {
		return 1
	}
	return 0
}

// findThreshold returns the K-th largest of totals, unless they have fewer, a NULL, or one that exceeds an int64.
func (s *seriesSelector) findThreshold(totals Totals) (threshold int64, isFound bool) {
	s.numbers = s.numbers[:0]
	for group, sum := range totals.Sums {
		if totals.IsNull[group] || sum != value.NewInt128(int64(sum.Low)) {
			return 0, false
		}
		s.numbers = append(s.numbers, int64(sum.Low))
	}
	if len(s.numbers) < s.selection.Ranking.K {
		return 0, false
	}
	return quickselect.Select(s.numbers, len(s.numbers)-s.selection.Ranking.K), true
}

// appendRows appends the rows of the leaders of a series, whose other keys are key.
func (s *seriesSelector) appendRows(rows [][]value.Value, key aggregate.GroupKey, series Series) [][]value.Value {
	ranking, totals := s.selection.Ranking, series.Totals[s.selection.Aggregate]
	threshold, hasThreshold := s.findThreshold(totals)
	if s.keepsOnlyLast { // The numbers count all groups, and the later filters test the total.
		ranking.MinTotal = nil
	}
	var candidates []KeyTotal
	for group, sum := range totals.Sums {
		switch number := int64(sum.Low); {
		case hasThreshold && number < threshold:
		case hasThreshold && number > threshold && s.keepsOnlyLast:
			ranking.K--
		default:
			// The index follows the bucket, and so never breaks a tie.
			candidateKey := s.appendBucket(nil, series.Buckets[group]).AppendInt(int64(group))
			candidates = append(candidates, KeyTotal{candidateKey, aggregate.Total{Sum: sum, Valid: !totals.IsNull[group]}})
		}
	}
	var leaders Leaders
	for _, candidate := range candidates {
		leaders.Add(&ranking, candidate)
	}
	selected := leaders.ListTotals(&ranking)
	if s.keepsOnlyLast {
		selected = selected[min(ranking.K-1, len(selected)):]
	}
	for _, leader := range selected {
		row := leader.Key.AppendCells(key.AppendCells(make([]value.Value, 0, len(s.table.GroupBy)+len(s.table.Aggregates)+1)))
		group := row[len(row)-1].Key.Int()
		if row = s.appendTotals(row[:len(row)-1], series, group); s.keepsOnlyLast {
			row = append(row, value.NewInt(int64(s.selection.Ranking.K)))
		}
		rows = append(rows, row)
	}
	return rows
}

// appendBucket is the inverse of NumberBucket.
func (s *seriesSelector) appendBucket(key aggregate.GroupKey, number uint64) aggregate.GroupKey {
	if number == NullBucket {
		return key.AppendNull()
	}
	bucket := s.table.GroupBy[len(s.table.GroupBy)-1].Bucket
	offset := uint64(bucket.Phase-math.MinInt64) % uint64(bucket.Stride)
	return key.AppendInt(int64((number-1)*uint64(bucket.Stride)+offset) + math.MinInt64)
}

func (s *seriesSelector) appendTotals(row []value.Value, series Series, group int64) []value.Value {
	for index, totals := range series.Totals {
		switch sum := totals.Sums[group]; {
		case s.table.Aggregates[index].Function == plan.Count:
			row = append(row, value.NewInt(int64(sum.Low)))
		case totals.IsNull[group]:
			row = append(row, value.Value{})
		default:
			row = append(row, value.New(sum.Key()))
		}
	}
	return row
}
