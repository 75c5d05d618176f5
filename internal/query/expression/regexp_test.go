package expression

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestRepeatCountsReuseTheirStates(t *testing.T) {
	for _, pattern := range []string{`^(.{0,200})(Chrome|Firefox)/(\d+)`, `^(.{1,255})$`, `^([^ ]{1,255}) (.{1,255})$`} {
		program, err := Compile(new(Builder).Call("regexp_match", NewInput(value.Text, 1), NewText(pattern)))
		require.NoError(t, err)
		row := []Datum{newText(strings.Repeat("agent (x) ", 19) + "Chrome/12")}
		require.Less(t, testing.AllocsPerRun(20, func() { _, err = program.Evaluate(row) }), 100.0, pattern)
		require.NoError(t, err)
	}
}
