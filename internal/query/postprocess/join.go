package postprocess

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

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
	var joined []row
	instant := series.Start
	for range series.Count {
		timestamp := value.NewInt(instant)
		instant = zone.Add(instant, series.Step)
		partners, found := matches[timestamp]
		if !found {
			partners = nullRows
		}
		if err := CheckSize(len(joined)+len(partners), series.ColumnCount+1); err != nil {
			return nil, err
		}
		for _, partner := range partners {
			joined = append(joined, slices.Concat(row{timestamp}, partner))
		}
	}
	return joined, nil
}

// Join joins two results in memory. A joined row is a left row followed by a right row.
type Join struct {
	LeftWidth, RightWidth int
	// LeftKeys and RightKeys read the rows of their side. They are equal and not NULL in every pair that matches.
	LeftKeys, RightKeys []*expression.Node
	// Condition reads a joined row.
	Condition *expression.Node
	// KeepsLeft and KeepsRight join the rows of that side which match no row with NULLs.
	KeepsLeft, KeepsRight bool
}

// Apply returns the joined rows in the order of leftRows, followed by the unmatched rightRows.
func (j *Join) Apply(ctx context.Context, leftRows, rightRows [][]value.Value) (joined [][]value.Value, _ error) {
	if err := CheckCellCount(len(leftRows)*len(rightRows), j.LeftWidth+j.RightWidth); err != nil && j.LeftKeys == nil && j.Condition.Equal(expression.NewBoolean(true)) {
		return nil, err
	}
	candidates, err := j.findCandidates(ctx, leftRows, rightRows)
	if err != nil {
		return nil, err
	}
	program, err := expression.CompileContext(ctx, j.Condition)
	defer program.Release()
	isRightMatched, pair := make([]bool, len(rightRows)), make(row, j.LeftWidth+j.RightWidth)
	allowance, pacer := memory.NewAllowance(ctx), cpu.NewPacer(ctx)
	appendPair := func() error {
		if err := CheckCellCount(len(joined)+1, len(pair)); err != nil {
			return err
		}
		if err := allowance.Add(memory.CountElementBytes[value.Value](len(pair))); err != nil {
			return err
		}
		joined = append(joined, slices.Clone(pair))
		return nil
	}
	for leftIndex := 0; leftIndex < len(leftRows) && err == nil; leftIndex++ {
		copy(pair, leftRows[leftIndex])
		countBefore := len(joined)
		for _, rightIndex := range candidates[leftIndex] {
			if err := pacer.AddSteps(len(pair)); err != nil {
				return nil, err
			}
			copy(pair[j.LeftWidth:], rightRows[rightIndex])
			truth, err := program.EvaluateRow(pair)
			if err == nil && isTrue(truth) {
				isRightMatched[rightIndex], err = true, appendPair()
			}
			if err != nil {
				return nil, err
			}
		}
		if clear(pair[j.LeftWidth:]); j.KeepsLeft && len(joined) == countBefore {
			err = appendPair()
		}
		err = cmp.Or(err, cpu.Yield(ctx))
	}
	clear(pair)
	for index := 0; j.KeepsRight && index < len(rightRows) && err == nil; index++ {
		if !isRightMatched[index] {
			copy(pair[j.LeftWidth:], rightRows[index])
			err = appendPair()
		}
	}
	if err != nil {
		return nil, err
	}
	return joined, nil
}

// findCandidates returns, for each left row, the indexes of the right rows with equal keys.
func (j *Join) findCandidates(ctx context.Context, leftRows, rightRows []row) ([][]int, error) {
	rightKeys, err := computeKeys(ctx, j.RightKeys, rightRows)
	if err != nil {
		return nil, err
	}
	distinctKeys, indexesByKey := new(RowIndex), map[int][]int{}
	for index, keys := range rightKeys {
		if number, _, err := distinctKeys.AddRow(ctx, keys); err != nil {
			return nil, err
		} else if !slices.Contains(keys, value.Value{}) {
			indexesByKey[number] = append(indexesByKey[number], index)
		}
	}
	leftKeys, err := computeKeys(ctx, j.LeftKeys, leftRows)
	candidates := make([][]int, len(leftKeys))
	for index := 0; index < len(leftKeys) && err == nil; index++ {
		var number int
		number, _, err = distinctKeys.AddRow(ctx, leftKeys[index])
		candidates[index] = indexesByKey[number]
	}
	return candidates, err
}
