package expression

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersion0RegexpStopsWithinOneText(t *testing.T) { requireStopAfterFirstMatch(t, "a") }

func TestVersion0RegexpAtTheDepthLimitStopsWithinOneText(t *testing.T) {
	pattern := strings.Repeat("(", 999) + "a" + strings.Repeat(")", 999)
	_, err := compileVersion0Regexp("("+pattern+")", false, &workMeter{ctx: t.Context()})
	require.ErrorContains(t, err, "nests too deeply")
	requireStopAfterFirstMatch(t, pattern)
}

func requireStopAfterFirstMatch(t *testing.T, pattern string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	matcher, err := compileVersion0Regexp(pattern, false, &workMeter{ctx: ctx})
	require.NoError(t, err)
	matchCount := 0
	for range matcher.iterateMatches(strings.Repeat("a", 60_000), false) {
		cancel()
		matchCount++
	}
	require.Equal(t, 1, matchCount)
	require.ErrorIs(t, matcher.meter.err, context.Canceled)
}

// onceValidContext is canceled from the second call of Err on.
type onceValidContext struct {
	context.Context
	checkCount int
}

func (c *onceValidContext) Err() error {
	if c.checkCount++; c.checkCount > 1 {
		return context.Canceled
	}
	return nil
}

func TestVersion0RegexpStopsWithinOneSearch(t *testing.T) {
	text := strings.Repeat("a", 1<<20) + "b"
	for _, hasMatch := range []func(*version0Matcher) bool{
		func(matcher *version0Matcher) bool { return matcher.matchText(text) },
		func(matcher *version0Matcher) bool { return matcher.findFirstMatch(text, true) != nil },
	} {
		matcher, err := compileVersion0Regexp("a*b", false, &workMeter{ctx: &onceValidContext{Context: t.Context()}})
		require.NoError(t, err)
		require.False(t, hasMatch(matcher))
		require.ErrorIs(t, matcher.meter.err, context.Canceled)
	}
}

func drawVersion0Pattern(random *rand.Rand, depth int) string {
	atoms := []string{"a", "a", "b", "ab", "é", " ", ".", "", "^", "$", `\y`, `\Y`, `\w`, "[^a]"}
	if depth == 0 {
		return atoms[random.IntN(len(atoms))]
	}
	layouts := []string{"%s%s", "%s%s", "%s|%s", "(%s|%s)", "(%s)*%s", "%s(%s)+", "(%s)?(%s)", "(?:%s)*?%s", "%s(%s){0,2}"}
	return fmt.Sprintf(layouts[random.IntN(len(layouts))], drawVersion0Pattern(random, depth-1), drawVersion0Pattern(random, random.IntN(depth)))
}

func TestInterruptibleVersion0SearchesEqualThoseOfPackageRegexp(t *testing.T) {
	random, characters := rand.New(rand.NewPCG(1, 0)), []string{"a", "a", "A", "b", " ", "\n", "é", "€", "\xe2"}
	for range 20_000 {
		pattern, text := drawVersion0Pattern(random, random.IntN(5)), ""
		for range random.IntN(12) {
			text += characters[random.IntN(len(characters))]
		}
		matcher, err := compileVersion0Regexp(pattern, random.IntN(2) == 0, &workMeter{ctx: t.Context()})
		require.NoError(t, err)
		expected := matcher.compiled.FindAllStringSubmatchIndex(text, -1)
		for _, matcher.instructionCount = range []int{1, maxUninterruptedSteps + 1} {
			require.Equal(t, expected, matcher.resumeSearches(text, matcher.findFirstMatch(text, true)), "%q in %q", pattern, text)
			require.Equal(t, expected != nil, matcher.matchText(text), "%q in %q", pattern, text)
		}
	}
}
