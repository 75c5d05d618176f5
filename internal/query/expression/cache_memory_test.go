package expression

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
)

func compileWithBudget(t *testing.T, node *Node, size memory.Size) (*Program, *memory.Reservation) {
	reservation := memory.NewBudget(size).NewReservation(memory.Query, "the query")
	program, err := CompileContext(memory.WithReservation(t.Context(), reservation), node)
	require.NoError(t, err)
	return program, reservation
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// listLargeCacheCalls returns expressions of one text input whose caches take several MiB.
func listLargeCacheCalls(t *testing.T) map[string]*Node {
	builder, input := new(Builder), NewInput(value.Text, 1)
	repeatText := func(text string, count int) *Node { return NewText(strings.Repeat(text, count)) }
	var patternTests []*Node
	for index := range int64(8) {
		pattern := builder.Call("repeat", input, NewInteger(value.Integer, 1<<20+index))
		patternTests = append(patternTests, builder.Call(Like, input, pattern))
	}
	var elements []value.Value
	var characters []rune
	for index := range 60_000 {
		elements, characters = append(elements, value.NewText(fmt.Sprint(index))), append(characters, rune(0x10000+index))
	}
	moment := builder.Call("to_timestamp", builder.Cast(builder.Call("length", input), value.Double))
	calls := map[string]*Node{
		"computed patterns": builder.Call(Or, patternTests...),
		"percent signs":     builder.Call(Like, input, repeatText("%", 1<<17)),
		"underscores":       builder.Call("~~*", input, repeatText("a_", 1<<18)),
		"set":               builder.Call(In, input, builder.NewArrayConstant(value.Text.GetArrayType(), elements)),
		"trimmed set":       builder.Call("btrim", input, repeatText("ab", 1<<19)),
		"translated set":    builder.Call("translate", input, NewText(string(characters)), NewText("")),
		"automaton":         builder.Call("regexp_count", input, NewText("(?:[ab]{150}){100}")),
		"output format":     builder.Call("to_char", moment, repeatText("D-", 1<<15)),
		"input format":      builder.Call("to_date", builder.Call("substr", input, NewInteger(value.Integer, 2)), repeatText("-", 1<<16)),
	}
	require.NoError(t, builder.Err)
	return calls
}

func TestCachedPatternsOfAnExpressionAreReserved(t *testing.T) {
	row := []value.Value{value.NewText("x")}
	for name, node := range listLargeCacheCalls(t) {
		t.Run(name, func(t *testing.T) {
			program, reservation := compileWithBudget(t, node, 1<<30)
			initialBytes := measureLiveBytes()
			_, err := program.EvaluateRow(row)
			require.NoError(t, err)
			const slackBytes = 1 << 19
			require.Less(t, measureLiveBytes()-initialBytes, reservation.GetBytes()+unreservedCacheBytes+slackBytes)
			program.Release()
			require.Zero(t, reservation.GetBytes())

			// Another node may have more memory, so a guard must not take the refusal for an error of the row.
			program, _ = compileWithBudget(t, &Node{Type: value.Boolean, Function: IsError, Operands: []*Node{node}}, 4<<20)
			for range 2 {
				_, err = program.EvaluateRow(row)
				require.Equal(t, errcode.TooLarge, errcode.Get(err))
				require.True(t, IsMemoryError(err))
			}
		})
	}
}

func TestDroppedCachesAreNotReservedAgainForEachRow(t *testing.T) {
	builder, input := new(Builder), NewInput(value.Text, 1)
	pattern := builder.Call("repeat", input, NewInteger(value.Integer, MaxTextBytes-1))
	var tests []*Node
	for range maxCachedBytes/MaxTextBytes + 1 {
		tests = append(tests, builder.Call(Like, input, pattern))
	}
	program, reservation := compileWithBudget(t, builder.Call(Or, tests...), 1<<30)
	require.NoError(t, builder.Err)
	var reservedBytes []int64
	for range 3 {
		_, err := program.EvaluateRow([]value.Value{value.NewText("x")})
		require.NoError(t, err)
		reservedBytes = append(reservedBytes, reservation.GetBytes())
	}
	require.Equal(t, reservedBytes[0], reservedBytes[2])
}

// A refusal must leave no cache that answers for another pattern.
func TestRefusedPatternChangesNoLaterResult(t *testing.T) {
	builder := new(Builder)
	program, _ := compileWithBudget(t, builder.Call(Like, NewInput(value.Text, 1), NewInput(value.Text, 2)), 4<<20)
	require.NoError(t, builder.Err)
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		text, prefix := fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(3))
		wildcardCount := []int{1, 25_000, 100_000}[random.IntN(3)]
		result, err := program.Evaluate([]Datum{newText(text), newText(prefix + strings.Repeat("%", wildcardCount))})
		require.Equal(t, wildcardCount == 100_000, IsMemoryError(err))
		if err == nil {
			require.Equal(t, newBoolean(strings.HasPrefix(text, prefix)), result)
		}
	}
}
