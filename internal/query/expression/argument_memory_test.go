package expression

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestTextArgumentsOfAnExpressionAreReserved(t *testing.T) {
	const argumentCount, textBytes, budgetBytes = 8, 1 << 20, 4 << 20
	builder := new(Builder)
	text := builder.Call("repeat", NewInput(value.Text, 1), NewConstant(value.Integer, value.NewInt(textBytes)))
	node := builder.Call("greatest", slices.Repeat([]*Node{text}, argumentCount)...)
	require.NoError(t, builder.Err)
	evaluateWithBudget := func(node *Node, size memory.Size) error {
		reservation := memory.NewBudget(size).NewReservation(memory.Query, "the query")
		program, err := CompileContext(memory.WithReservation(t.Context(), reservation), node)
		require.NoError(t, err)
		_, err = program.EvaluateRow([]value.Value{value.NewText("x")})
		require.Zero(t, reservation.GetBytes())
		return err
	}
	require.Equal(t, errcode.TooLarge, errcode.Get(evaluateWithBudget(node, budgetBytes)))
	require.NoError(t, evaluateWithBudget(node, 8*budgetBytes))
	constant := NewConstant(value.Text, value.NewText(strings.Repeat("x", textBytes)))
	shared := builder.Call("greatest", append(slices.Repeat([]*Node{constant}, argumentCount), NewInput(value.Text, 1))...)
	require.NoError(t, evaluateWithBudget(shared, budgetBytes))
	// Another node may have more memory, so a guard must not take the refusal for an error of the row.
	guard := &Node{Type: value.Boolean, Function: IsError, Operands: []*Node{node}}
	require.Equal(t, errcode.TooLarge, errcode.Get(evaluateWithBudget(guard, budgetBytes)))
}
