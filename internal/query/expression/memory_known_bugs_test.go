package expression

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestCachedPatternsOfAnExpressionAreReserved(t *testing.T) {
	const patternCount, textBytes, budgetBytes = 8, 1 << 20, 4 << 20
	builder, input := new(Builder), NewInput(value.Text, 1)
	var tests []*Node
	for index := range int64(patternCount) {
		pattern := builder.Call("repeat", input, NewConstant(value.Integer, value.NewInt(textBytes+index)))
		tests = append(tests, builder.Call("~~", input, pattern))
	}
	node := builder.Call(Or, tests...)
	require.NoError(t, builder.Err)
	ctx := memory.WithReservation(t.Context(), memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query"))
	program, err := CompileContext(ctx, node)
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&before)
	_, err = program.EvaluateRow([]value.Value{value.NewText("x")})
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(program)
	if liveBytes := int64(after.HeapAlloc) - int64(before.HeapAlloc); errcode.Get(err) == errcode.TooLarge {
		err = nil
	} else if err == nil && liveBytes > budgetBytes {
		err = fmt.Errorf("the caches exceed the budget: %d bytes of %d", liveBytes, budgetBytes)
	}
	knownbug.ExpectFailure(t, "exceed the budget", err)
}
