package postprocess

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func expandRows(ctx context.Context, expansion *plan.Expansion, rows []row) (expanded []row, _ error) {
	arrays, err := projectRows(ctx, expansion.Arrays, rows)
	allowance := memory.NewAllowance(ctx)
	for index := 0; index < len(rows) && err == nil; index++ {
		elementRows := ZipArrays(arrays[index], expansion.ReturnsSubscripts)
		rowBytes := int64(len(rows[index])+len(expansion.Arrays)+2) * cellBytes // Two cells cover the row's header and the growth of the list.
		if err = allowance.Cover(int64(len(expanded)+len(elementRows))*rowBytes + int64(len(arrays[index])*len(rows))*cellBytes); err != nil {
			return nil, err
		}
		for _, elements := range elementRows {
			expanded = append(expanded, slices.Concat(rows[index], elements))
		}
		if index%cancellationInterval == 0 {
			err = cpu.Yield(ctx)
		}
	}
	return expanded, err
}

// ZipArrays returns a row for each position in the longest of arrays, with the element of each array, or NULL after its end.
// Where returnsSubscripts is set, the position takes the element's place.
func ZipArrays(arrays []value.Value, returnsSubscripts []bool) (rows [][]value.Value) {
	for index, array := range arrays {
		for position, element := range array.Key.ListElements() {
			if position == len(rows) {
				rows = append(rows, make(row, len(arrays)))
			}
			if rows[position][index] = element; returnsSubscripts[index] {
				rows[position][index] = value.NewInt(int64(position + 1))
			}
		}
	}
	return rows
}
