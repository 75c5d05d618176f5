package pgregexp

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/substring"
)

func convertLikePatterns(patterns []string) *regexp.Regexp {
	replacer := strings.NewReplacer(`\\`, `\\`, `\%`, `%`, `\_`, `_`, `%`, `.*`, `_`, `.`)
	return regexp.MustCompile("(?s)^(?:" + replacer.Replace(strings.Join(patterns, "|")) + ")$")
}

func TestTableAgreesWithMatcher(t *testing.T) {
	random, exactCount, decidedCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	drawText := func(maxCount int, parts ...string) (text string) {
		for range random.IntN(maxCount + 1) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for range 1200 {
		pattern := drawText(1, IgnoreCasePrefix) + drawText(6, "a", "b", "ab", "B", "é", "\ufffd", "%", "_", `\\`, ".", "^", "$", "|", "a*", "b+", "(a|bc)", "(ab)?", "(a$)+",
			"[^a]", "[aB]", "[^é]*", "a{2,3}", "(^a){1}", ".*", ".?", `\y`, `\W`, "(^|c)", "($|c)", "(a|b|c|é)", "()")
		table := MaybeCompileTable(pattern)
		require.NotNil(t, table, pattern)
		matcher, err := Compile(pattern, false, func(int) bool { return true })
		require.NoError(t, err, pattern)
		texts, like, cursor := make([]string, 40), convertLikePatterns(table.LikePatterns), table.NewCursor()
		for index := range texts {
			texts[index] = strings.Repeat("c", 250*(index%20/19)) + drawText(2+index%8, "a", "a", "a", "b", "b", "B", "c", "A", "é", "É", "%", "_", `\`, "\n", "\xc3", "\xa9")
		}
		slices.Sort(texts)
		for _, text := range texts {
			expected, compared := matcher.MatchText(text), []byte(text)
			if table.IgnoresCase {
				compared = substring.AppendLowercase(nil, compared)
			}
			isMatch, isDecided := table.MatchPrefix([]byte(text[:random.IntN(len(text)+1)]))
			if isCandidate := like.Match(compared); table.MatchText([]byte(text)) != expected || cursor.MatchText([]byte(text)) != expected ||
				isDecided && isMatch != expected || (expected || table.AreLikePatternsExact) && isCandidate != expected {
				t.Fatalf("pattern %q with the LIKE patterns %q differs for text %q, expected %t", pattern, table.LikePatterns, text, expected)
			}
			if isDecided {
				decidedCount++
			}
		}
		if table.AreLikePatternsExact {
			exactCount++
		}
	}
	require.Greater(t, exactCount, 200)
	require.Greater(t, decidedCount, 5000)
}

func TestTableHasTheLiteralsOfItsPattern(t *testing.T) {
	for _, test := range []struct {
		pattern  string
		expected []string
		isExact  bool
	}{
		{`\.(mp4|jpe?g)$`, []string{"%.jpeg", "%.jpg", "%.mp4"}, true},
		{`(?i)^/API/.*_1`, []string{`/api/%\_1%`}, true},
		{`/hd/[0-9a-f]+\.ts`, []string{"%/hd/%.ts%"}, false},
		{`\d{6}`, []string{"%"}, false},
		// The planner would negate an empty list to a condition that is true for NULL.
		{`a[^\s\S]`, []string{"%a%"}, false},
	} {
		table := MaybeCompileTable(test.pattern)
		require.Equal(t, test.expected, table.LikePatterns, test.pattern)
		require.Equal(t, test.isExact, table.AreLikePatternsExact, test.pattern)
	}
}

func TestTableRefusesAnInvalidOrLargePattern(t *testing.T) {
	// Five states stand for no prefix of the literal: the first, the two decided ones, and one after each kind of wrong character.
	longest := strings.Repeat("a", maxTableStates-5)
	table := MaybeCompileTable("^" + longest)
	require.True(t, table.MatchText([]byte(longest)))
	require.False(t, table.MatchText([]byte(longest[1:])))
	for _, pattern := range []string{"(", `(a)\1`, "^" + longest + "a", "a.{9}$", "(a{1,200}){1,200}", strings.Repeat("a?", maxTablePatternBytes)} {
		require.Nil(t, MaybeCompileTable(pattern), pattern)
	}
}
