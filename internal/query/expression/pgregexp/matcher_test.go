package pgregexp

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMatcherAgreesWithPackageRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawText := func(maxCount int, parts ...string) (text string) {
		for range random.IntN(maxCount + 1) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for index := range 3000 {
		pattern := drawText(6, "a", "b", "ab", "B", "é", ".", "^", "$", "|", "a*", "b+", "(a|bc)", "(ab)?", "(ab)+", "[^a]", "a{2,3}", ".*", `\y`, "(^|c)", "($|c)", "a.{9}$")
		matcher, err := Compile(pattern, index%4 == 0, func(int) bool { return true })
		require.NoError(t, err, pattern)
		reference := regexp.MustCompile(map[bool]string{true: "(?si)", false: "(?s)"}[index%4 == 0] + strings.ReplaceAll(pattern, `\y`, `\b`))
		for range 60 {
			text := drawText(3+index%30, "a", "a", "a", "b", "b", "b", "c", "A", "\n", drawText(index%2, "é"))
			require.Equal(t, reference.MatchString(text), matcher.MatchText(text), "pattern %q, text %q", pattern, text)
		}
	}
}
