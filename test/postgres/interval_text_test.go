package postgres

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// drawIntervalText returns an interval with distinct fields in any order. mayDropFraction states that a fraction follows its hh:mm.
func (g *generator) drawIntervalText() (text string, mayDropFraction bool) {
	units := []string{"year", "mon", "week", "day", ":"}
	g.Shuffle(len(units), func(a, b int) { units[a], units[b] = units[b], units[a] })
	for _, unit := range units[:1+g.IntN(len(units))] {
		field := g.pick("1", "2", "0.5", "1.5", "1.25", "2.1") + " " + unit
		if unit == ":" {
			field = g.pick("1:30", "00:00", "25:01:02.5")
		}
		mayDropFraction = mayDropFraction || strings.Contains(text, ":") && strings.Contains(field, ".")
		text += " " + g.pick("", "", "-", "+") + field
	}
	return text + g.pick("", "", " ago"), mayDropFraction
}

func TestIntervalFieldsInAnyOrderMatchPostgresOrAreRefused(t *testing.T) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres(t)), newReferenceTable(t)
	for range 5 * getQueryCount() {
		interval, mayDropFraction := g.drawIntervalText()
		text := "SELECT interval '" + interval + "'"
		expected, err := runAsText(t, postgres, text)
		require.NoError(t, err, text)
		actual, err := reference.runAsText(t.Context(), "UTC", text)
		if isRefused := mayDropFraction && errcode.Get(err) == errcode.Unsupported; !isRefused && assert.NoError(t, err, text) {
			assert.Equal(t, expected[1:], actual[1:], "seed %d: %s", *seed, text)
		}
	}
}
