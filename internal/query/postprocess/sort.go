package postprocess

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// computeKeys is projectRows for values that are only compared. It trims them, so that 1.0 equals 1.00.
func computeKeys(ctx context.Context, nodes []*expression.Node, rows []row) ([]row, error) {
	keys, err := projectRows(ctx, nodes, rows)
	for _, cells := range keys {
		for index, cell := range cells {
			if cell.Valid {
				cells[index].Key = nodes[index].Type.TrimDisplaySuffix(cell.Key)
			}
		}
	}
	return keys, err
}

// sortIndexes returns the indexes of the first maxCount rows in a stable order, and the sort keys of each row.
// It breaks ties by index, which is O(n log n) where slices.SortStableFunc is not.
func sortIndexes(ctx context.Context, order []plan.SortKey, rows []row, maxCount int) (indexes []int, keys []row, err error) {
	if keys, err = computeKeys(ctx, plan.Step{Sort: order}.ListExpressions(), rows); err != nil || maxCount == 0 {
		return nil, nil, err
	}
	compareIndexes := func(a, b int) int {
		for position, key := range order {
			if comparison := CompareCells(keys[a][position], keys[b][position], key.Descending, key.NullsFirst); comparison != 0 {
				return comparison
			}
		}
		return cmp.Compare(a, b)
	}
	// The candidates are cut back whenever they have doubled. After that, most rows take a single comparison.
	indexes, isFull := make([]int, 0, min(len(rows), 2*maxCount)), false
	pacer := cpu.NewPacer(ctx)
	for index := range rows {
		if len(indexes) == 2*maxCount {
			if err := cpu.SortFunc(ctx, indexes, compareIndexes); err != nil {
				return nil, nil, err
			}
			indexes, isFull = indexes[:maxCount], true
		}
		if !isFull || compareIndexes(index, indexes[maxCount-1]) < 0 {
			indexes = append(indexes, index)
		}
		if err := pacer.AddSteps(len(order)); err != nil {
			return nil, nil, err
		}
	}
	if err := cpu.SortFunc(ctx, indexes, compareIndexes); err != nil {
		return nil, nil, err
	}
	return indexes[:min(len(indexes), maxCount)], keys, nil
}

// sortRows omits the rows that a Limit at the start of nextSteps would remove from the end.
func sortRows(ctx context.Context, order []plan.SortKey, rows []row, nextSteps []plan.Step) ([]row, error) {
	maxCount := len(rows)
	if len(nextSteps) > 0 && nextSteps[0].Limit != nil {
		maxCount = min(maxCount, min(nextSteps[0].Limit.Offset, maxCount)+min(nextSteps[0].Limit.Count, maxCount))
	}
	indexes, _, err := sortIndexes(ctx, order, rows, maxCount)
	return SelectElements(rows, indexes), err
}

// SelectElements returns the elements at indexes, in the order of indexes.
func SelectElements[Element any](elements []Element, indexes []int) []Element {
	selected := make([]Element, len(indexes))
	for position, index := range indexes {
		selected[position] = elements[index]
	}
	return selected
}

// CompareCells orders two cells by one sort key.
func CompareCells(a, b value.Value, descending, nullsFirst bool) int {
	isReversed := descending
	if a.Valid != b.Valid {
		isReversed = nullsFirst
	}
	if isReversed {
		return value.Compare(b, a)
	}
	return value.Compare(a, b)
}

func sortAscending(nodes []*expression.Node) []plan.SortKey {
	order := make([]plan.SortKey, len(nodes))
	for index, node := range nodes {
		order[index].Expression = node
	}
	return order
}

// splitRuns cuts indexes wherever the first keyCount keys of two adjacent rows differ.
func splitRuns(indexes []int, keys []row, keyCount int) (runs [][]int) {
	for start, end := 0, 1; start < len(indexes); end++ {
		if end == len(indexes) || !slices.Equal(keys[indexes[start]][:keyCount], keys[indexes[end]][:keyCount]) {
			runs, start = append(runs, indexes[start:end]), end
		}
	}
	return runs
}
