package expression

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

// A quadratic algorithm would need over 10^11 steps for each of these.
func TestLongTextsTakeLinearTime(t *testing.T) {
	trimmed, err := evaluateCall(t, "btrim", NewText(strings.Repeat("é", 2_000_000)+"a"), NewText(strings.Repeat("ũ", 1_000_000)+"é"))
	require.NoError(t, err)
	require.Equal(t, value.NewText("a"), trimmed)
	group, err := evaluateCall(t, "substring", NewText(strings.Repeat("a", 500_000)), NewText("(a|a*b)*"))
	require.NoError(t, err)
	require.Equal(t, value.NewText("a"), group)
}

func TestProgramRetainsBoundedMemory(t *testing.T) {
	var builder Builder
	input := NewInput(value.Text, 1)
	longText := builder.Call("repeat", input, NewInteger(value.Integer, MaxTextBytes-1))
	for _, call := range []*Node{
		builder.Call("octet_length", longText),
		builder.Call("octet_length", builder.Call("||", longText, input)),
		builder.Call("regexp_count", input, NewText("(?:[ab]{150}){100}")),
	} {
		program, err := Compile(builder.Call("greatest", slices.Repeat([]*Node{call}, 40)...))
		require.NoError(t, builder.Err)
		require.NoError(t, err)
		_, err = program.Evaluate([]Datum{newText("a")})
		require.NoError(t, err)
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		require.Less(t, statistics.HeapAlloc, uint64(20*MaxTextBytes))
		runtime.KeepAlive(program)
	}
}
