package postprocess

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestComputedTextsAreReserved(t *testing.T) {
	const textBytes = 50_000
	builder := new(expression.Builder)
	padding := expression.NewText(strings.Repeat("x", textBytes))
	steps := []plan.Step{{Project: []*expression.Node{builder.Call("||", expression.NewInput(value.Text, 1), padding)}}}
	require.NoError(t, builder.Err)
	applySteps := func(rowCount int) (reservedBytes int64, err error) {
		reservation := memory.NewBudget(64<<20).NewReservation(memory.Query, "the result")
		rows := make([]row, rowCount)
		for index := range rows {
			rows[index] = row{value.NewText("a")}
		}
		_, err = ApplySteps(memory.WithReservation(t.Context(), reservation), steps, rows)
		return reservation.GetBytes(), err
	}
	reservedBytes, err := applySteps(100)
	require.NoError(t, err)
	require.InEpsilon(t, 100*textBytes, reservedBytes, 0.2)
	_, err = applySteps(1000)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}

func TestProjectedCellsAreReserved(t *testing.T) {
	reservation := memory.NewBudget(64<<20).NewReservation(memory.Query, "the result")
	steps := []plan.Step{{Project: slices.Repeat([]*expression.Node{expression.NewInteger(value.Bigint, 1)}, 40)}}
	_, err := ApplySteps(memory.WithReservation(t.Context(), reservation), steps, make([]row, plan.MaxResultRows))
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}
