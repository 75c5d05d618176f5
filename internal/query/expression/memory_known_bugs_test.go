package expression

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestTextArgumentsOfAnExpressionAreReserved(t *testing.T) {
	const argumentCount, textBytes, budgetBytes = 8, 1 << 20, 4 << 20
	builder := new(Builder)
	text := builder.Call("repeat", NewInput(value.Text, 1), NewConstant(value.Integer, value.NewInt(textBytes)))
	node := builder.Call("greatest", slices.Repeat([]*Node{text}, argumentCount)...)
	require.NoError(t, builder.Err)
	ctx := memory.WithReservation(t.Context(), memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query"))
	program, err := CompileContext(ctx, node)
	require.NoError(t, err)
	if _, err = program.EvaluateRow([]value.Value{value.NewText("x")}); errcode.Get(err) == errcode.TooLarge {
		err = nil
	} else if err == nil {
		err = fmt.Errorf("the arguments exceed the budget: %d bytes of %d", argumentCount*textBytes, budgetBytes)
	}
	knownbug.ExpectFailure(t, "exceed the budget", err)
}
