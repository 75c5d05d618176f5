package postprocess

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestOnlyTheKeptGeneratedCellsAreReserved(t *testing.T) {
	const rowCount, width = 10_001, 100
	generateRows := func(yield func(row) bool) {
		for index := range int64(rowCount) {
			cells := make(row, width)
			if cells[0] = value.NewInt(index); !yield(cells) {
				return
			}
		}
	}
	applySteps := func(steps ...plan.Step) ([]row, error) {
		reservation := memory.NewBudget(16<<20).NewReservation(memory.Query, "the result")
		return ApplyToGeneratedRows(memory.WithReservation(t.Context(), reservation), steps, generateRows)
	}
	first := expression.NewInput(value.Bigint, 1)
	filter := plan.Step{Filter: new(expression.Builder).Call(">", first, expression.NewInteger(value.Bigint, 9_500))}
	projection := plan.Step{Project: []*expression.Node{first}}

	_, err := applySteps()
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
	rows, err := applySteps(filter)
	require.NoError(t, err)
	require.Len(t, rows, 500)
	rows, err = applySteps(projection, plan.Step{Limit: &plan.Limit{Offset: rowCount - 2, Count: 5}})
	require.NoError(t, err)
	require.Equal(t, []row{{value.NewInt(rowCount - 2)}, {value.NewInt(rowCount - 1)}}, rows)
}
