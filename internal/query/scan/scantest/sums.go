package scantest

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
)

// AggregateFunc is the signature of aggregatescan.Aggregate, whose own tests import this package.
type AggregateFunc func(context.Context, scan.Input, []plan.GroupKey, []plan.Aggregate) (*aggregate.Table, error)

// CheckSums compares the counts and sums of SizeColumn that computeTable returns with a row-by-row computation.
func CheckSums(t *testing.T, c Case, computeTable AggregateFunc, groupBy []plan.GroupKey) {
	aggregates := []plan.Aggregate{{Function: plan.Count}, {Function: plan.Sum, Column: SizeColumn}, {Function: plan.Count, Column: SizeColumn}}
	expected := aggregate.NewTable(groupBy, aggregates)
	var key aggregate.GroupKey
	for _, row := range c.Rows {
		key = key[:0]
		for _, definition := range groupBy {
			cell := row[definition.Column.ID-1]
			if bucket := definition.Bucket; bucket != nil && cell.Valid {
				cell = value.NewInt(cell.Key.Int() - ((cell.Key.Int()-bucket.Phase)%bucket.Stride+bucket.Stride)%bucket.Stride)
			}
			key = key.AppendValue(cell)
		}
		states, _ := expected.FindStates(key)
		if states[0].AddCount(1); row[SizeColumn.ID-1].Valid {
			states[1].Add(aggregates[1], row[SizeColumn.ID-1].Key)
			states[2].AddCount(1)
		}
	}
	actual, err := computeTable(t.Context(), c.Input, groupBy, aggregates)
	require.NoError(t, err)
	require.Equal(t, listSortedRows(t, expected), listSortedRows(t, actual), "filter %+v", c.Input.Filter)
}

func listSortedRows(t *testing.T, table *aggregate.Table) [][]value.Value {
	rows, err := table.ListRows()
	require.NoError(t, err)
	slices.SortFunc(rows, func(a, b []value.Value) int { return slices.CompareFunc(a, b, value.Compare) })
	return rows
}
