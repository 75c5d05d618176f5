package postprocess

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// partition is the rows of one partition of a window, in the window's order.
type partition struct {
	call *plan.WindowCall
	// arguments has the values of call.Arguments in all partitions, and members the index in it of each row of this one.
	arguments *lazyCells
	members   []int
	// neighborArguments has those values for call.Carry.Neighbors. It is nil without a Carry.
	neighborArguments *lazyCells
	// firstTileIndex is the number of leading rows that are known to have a NULL argument of ntile.
	firstTileIndex int
	// peerStarts has the index of the first row of each group of peers, and then the number of rows.
	// peerGroups has the group of each row.
	peerStarts, peerGroups []int
	// rangeStarts and rangeEnds have the bounds that call.Range gives each row, if that is set.
	rangeStarts, rangeEnds []int
}

// appendWindow returns rows in the same order, each with the value of call appended.
func appendWindow(ctx context.Context, call *plan.WindowCall, rows []row) ([]row, error) {
	order := append(sortAscending(call.Partition), call.Order...)
	indexes, keys, err := sortIndexes(ctx, order, rows, len(rows))
	if err != nil {
		return nil, err
	}
	arguments := newLazyCells(ctx, call.Arguments, rows)
	defer expression.ReleasePrograms(arguments.programs)
	var aggregated []value.Value
	if call.Function == "" {
		aggregated, err = computeArguments(ctx, call.Call, rows)
	}
	var limits []row
	if err == nil && call.Range != nil {
		limits, err = computeKeys(ctx, call.Range, rows)
	}
	if err != nil {
		return nil, err
	}
	extended, pacer := make([]row, len(rows)), cpu.NewPacer(ctx)
	for _, members := range splitRuns(indexes, keys, len(call.Partition)) {
		current := newPartition(call, arguments, members, splitRuns(members, keys, len(order)))
		if call.Carry != nil {
			current.neighborArguments = newLazyCells(ctx, call.Arguments, call.Carry.Neighbors)
			current.neighborArguments.programs = arguments.programs
		}
		if limits != nil {
			current.findRanges(SelectElements(limits, members))
		}
		compute := current.computeValue
		if call.Function == "" {
			compute = newFrameAggregator(current, SelectElements(aggregated, members)).computeValue
		}
		for position, index := range members {
			result, err := compute(position)
			if err == nil && call.Carry != nil {
				result, err = applyCarry(call, result)
			}
			if err = cmp.Or(err, pacer.AddSteps(1+len(rows[index]))); err != nil {
				return nil, err
			}
			extended[index] = slices.Concat(rows[index], row{result})
		}
	}
	return extended, nil
}

// applyCarry returns the result of call in its whole partition, given the result among the rows of one page.
func applyCarry(call *plan.WindowCall, result value.Value) (value.Value, error) {
	switch {
	case call.Carry.IsTotal:
		return call.Carry.Value, nil
	case call.GetNeighborOffset() != 0: // findNeighbor has read the carry.
		return result, nil
	case call.Function != "": // It numbers the rows.
		return MergeResults(plan.Aggregate{Function: plan.Count}, call.Carry.Value, result)
	}
	return MergeResults(call.Call.Aggregate, call.Carry.Value, result)
}

func newPartition(call *plan.WindowCall, arguments *lazyCells, members []int, peers [][]int) *partition {
	p := &partition{call: call, arguments: arguments, members: members, peerStarts: []int{0}}
	for group, members := range peers {
		p.peerGroups = append(p.peerGroups, slices.Repeat([]int{group}, len(members))...)
		p.peerStarts = append(p.peerStarts, len(p.peerGroups))
	}
	return p
}

// findRanges sets rangeStarts and rangeEnds, given the values of call.Range for each row. As in PostgreSQL, a bound never moves back.
func (p *partition) findRanges(limits []row) {
	order, start, end := p.call.Order[0], 0, 0
	for _, current := range limits {
		for start < len(limits) && CompareCells(limits[start][0], current[1], order.Descending, order.NullsFirst) < 0 {
			start++
		}
		for end < len(limits) && CompareCells(limits[end][0], current[2], order.Descending, order.NullsFirst) <= 0 {
			end++
		}
		p.rangeStarts, p.rangeEnds = append(p.rangeStarts, start), append(p.rangeEnds, end)
	}
}

// findFrame returns the frame [start, end) of a row. Neither bound decreases from one row to the next.
func (p *partition) findFrame(index int) (start, end int) {
	frame := p.call.Frame
	if frame.CountsPeers {
		findStart := func(distance int) int {
			return p.peerStarts[min(max(p.peerGroups[index]+distance, 0), len(p.peerStarts)-1)]
		}
		start, end = findStart(frame.Start), findStart(frame.End+1)
	} else {
		start, end = min(max(index+frame.Start, 0), len(p.members)), min(max(index+frame.End+1, 0), len(p.members))
	}
	if p.rangeStarts != nil && frame.Start == 0 {
		start = p.rangeStarts[index]
	}
	if p.rangeEnds != nil && frame.End == 0 {
		end = p.rangeEnds[index]
	}
	return start, max(start, end)
}

func (p *partition) computeValue(index int) (value.Value, error) {
	group, rowCount := p.peerGroups[index], len(p.members)
	switch p.call.Function {
	case "row_number":
		return value.NewInt(int64(index + 1)), nil
	case "rank":
		return value.NewInt(int64(p.peerStarts[group] + 1)), nil
	case "dense_rank":
		return value.NewInt(int64(group + 1)), nil
	case "percent_rank":
		return value.NewInt(value.EncodeDouble(float64(p.peerStarts[group]) / float64(max(rowCount-1, 1)))), nil
	case "cume_dist":
		return value.NewInt(value.EncodeDouble(float64(p.peerStarts[group+1]) / float64(rowCount))), nil
	case "ntile":
		return p.findTile(index)
	case "lag", "lead":
		return p.findNeighbor(index)
	case "first_value", "last_value", "nth_value":
		return p.findInFrame(index)
	}
	return value.Value{}, errcode.New(errcode.Unsupported, "window function %q is not supported", p.call.Function)
}

func (p *partition) computeArgument(rowIndex, argumentIndex int) (value.Value, error) {
	return p.arguments.computeCell(p.members[rowIndex], argumentIndex)
}

// findTile divides the rows into tiles whose sizes differ by at most one, the larger ones first. It must be called
// for each index in order. As in PostgreSQL, the first tile starts at the first row whose argument is not NULL.
func (p *partition) findTile(index int) (value.Value, error) {
	tileCount, err := p.computeArgument(p.firstTileIndex, 0)
	if err != nil || !tileCount.Valid {
		p.firstTileIndex++
		return value.Value{}, err
	}
	index, rowCount := index-p.firstTileIndex, len(p.members)
	count := int(tileCount.Key.Int())
	if count <= 0 {
		return value.Value{}, errcode.New(errcode.InvalidInput, "the argument %d of ntile must be greater than zero", count)
	}
	smallSize, largeCount := rowCount/count, rowCount%count
	if index < largeCount*(smallSize+1) {
		return value.NewInt(int64(index/(smallSize+1) + 1)), nil
	}
	return value.NewInt(int64((index-largeCount)/smallSize + 1)), nil
}

// findNeighbor is lag or lead, whose arguments are the value, the distance and the default.
func (p *partition) findNeighbor(index int) (value.Value, error) {
	distance, err := p.computeArgument(index, 1)
	if err != nil || !distance.Valid {
		return value.Value{}, err
	}
	selected := index + int(distance.Key.Int())
	if p.call.Function == "lag" {
		selected = index - int(distance.Key.Int())
	}
	switch neighborIndex := max(-selected-1, selected-len(p.members)); {
	case neighborIndex < 0:
		return p.computeArgument(selected, 0)
	case p.neighborArguments != nil && neighborIndex < len(p.neighborArguments.rows):
		return p.neighborArguments.computeCell(neighborIndex, 0)
	}
	return p.computeArgument(index, 2)
}

func (p *partition) findInFrame(index int) (value.Value, error) {
	start, end := p.findFrame(index)
	selected := start
	switch p.call.Function {
	case "last_value":
		selected = end - 1
	case "nth_value":
		position, err := p.computeArgument(index, 1)
		if err != nil || !position.Valid {
			return value.Value{}, err
		} else if position.Key.Int() <= 0 {
			return value.Value{}, errcode.New(errcode.InvalidInput, "the argument %d of nth_value must be greater than zero", position.Key.Int())
		}
		selected += int(position.Key.Int()) - 1
	}
	if selected < start || selected >= end {
		return value.Value{}, nil
	}
	return p.computeArgument(selected, 0)
}
