package postprocess

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
)

func applyOuter(outer *plan.Outer, rows []row) (_ []row, err error) {
	if outer.Series != nil {
		if err := checkSize(outer.Series.Count, outer.Series.ColumnCount); err != nil {
			return nil, err
		}
		if rows, err = joinSeries(outer.Series, rows); err != nil {
			return nil, err
		}
	}
	if err := checkSize(len(rows), len(outer.Projection)+len(outer.GroupBy)+len(outer.Aggregates)); err != nil {
		return nil, err
	}
	rows = filterRows(outer.Filter, projectRows(outer.Projection, rows))
	if len(outer.GroupBy)+len(outer.Aggregates) > 0 {
		if rows, err = computeGroupRows(outer, rows); err != nil {
			return nil, err
		}
	}
	return applyFinish(&outer.Finish, rows)
}

func joinSeries(series *plan.Series, rows []row) ([]row, error) {
	zone, err := series.Zone.LoadZone()
	if err != nil {
		return nil, err
	}
	matches := map[value.Value][]row{}
	for _, cells := range rows {
		key := cells[series.JoinPosition-1]
		matches[key] = append(matches[key], cells)
	}
	nullRows := []row{make(row, series.ColumnCount)}
	joined := make([]row, 0, series.Count)
	instant := series.Start
	for range series.Count {
		timestamp := value.NewInt(instant)
		instant = zone.Add(instant, series.Step)
		partners, found := matches[timestamp]
		if !found {
			partners = nullRows
		}
		for _, partner := range partners {
			joined = append(joined, slices.Concat(row{timestamp}, partner))
		}
	}
	return joined, nil
}

// computeGroupRows returns the group rows of outer, sorted by their keys.
func computeGroupRows(outer *plan.Outer, rows []row) ([]row, error) {
	keys, err := computeGroupKeys(outer.GroupBy, rows)
	if err != nil {
		return nil, err
	}
	type group struct {
		key     row
		members []row
	}
	groups := map[string]*group{}
	if len(outer.GroupBy) == 0 {
		groups[""] = &group{}
	}
	for index, key := range keys {
		var encoded aggregate.GroupKey
		for _, cell := range key {
			encoded = encoded.AppendValue(cell)
		}
		if groups[string(encoded)] == nil {
			groups[string(encoded)] = &group{key: key}
		}
		group := groups[string(encoded)]
		group.members = append(group.members, rows[index])
	}
	groupRows := make([]row, 0, len(groups))
	for _, group := range groups {
		cells := group.key
		for _, call := range outer.Aggregates {
			result, err := computeAggregate(call, group.members)
			if err != nil {
				return nil, err
			}
			cells = append(cells, result)
		}
		groupRows = append(groupRows, cells)
	}
	return sortByGroupKeys(groupRows), nil
}

// computeGroupKeys returns the values of groupBy for each of rows.
func computeGroupKeys(groupBy []plan.GroupKey, rows []row) ([]row, error) {
	projection := make([]plan.Operand, len(groupBy))
	for index, key := range groupBy {
		projection[index].Position = int(key.Column.ID)
	}
	keys := projectRows(projection, rows)
	for index, key := range groupBy {
		if key.Bucket == nil {
			continue
		}
		bucketer, err := calendar.NewBucketer(*key.Bucket)
		if err != nil {
			return nil, err
		}
		for _, cells := range keys {
			if cells[index].Valid {
				cells[index] = value.NewInt(bucketer.FindSpan(cells[index].Key.Int()).Start)
			}
		}
	}
	return keys, nil
}

func computeAggregate(call plan.Aggregate, rows []row) (value.Value, error) {
	if call.Column.ID == 0 {
		return value.NewInt(int64(len(rows))), nil
	}
	var keys []value.Key
	for _, cells := range rows {
		if cell := cells[call.Column.ID-1]; cell.Valid {
			keys = append(keys, cell.Key)
		}
	}
	if call.Function.IsMergeable() {
		var state aggregate.State
		for _, key := range keys {
			state.Add(call, key)
		}
		return state.GetResult(call.Function)
	}
	if len(keys) == 0 {
		return value.Value{}, nil
	}
	slices.Sort(keys)
	if call.Function == plan.Percentile {
		percentile := rank.Percentile{
			Numerator:   call.Fraction.Numerator,
			Denominator: call.Fraction.Denominator,
			Descending:  call.Descending,
		}
		return value.New(keys[percentile.GetRank(uint64(len(keys)))-1]), nil
	}
	if call.Descending {
		slices.Reverse(keys)
	}
	return value.New(findLongestRun(keys)), nil
}

// findLongestRun returns the key of the first longest run of equal keys.
func findLongestRun(keys []value.Key) value.Key {
	best, bestLength, start := keys[0], 0, 0
	for index, key := range keys {
		if key != keys[start] {
			start = index
		}
		if length := index - start + 1; length > bestLength {
			best, bestLength = key, length
		}
	}
	return best
}
