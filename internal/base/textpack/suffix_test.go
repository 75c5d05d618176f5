package textpack

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/substring"
)

func toLower(text string) string { return string(substring.AppendLowercase(nil, []byte(text))) }

func listSuffixMatches(texts []string, suffixes []string, ignoresCase bool) (indexes []int) {
	for index, text := range texts {
		if ignoresCase {
			text = toLower(text)
		}
		if slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(text, suffix) }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestSuffixMatcherEqualsHasSuffix(t *testing.T) {
	for _, distribution := range distributions {
		t.Run(distribution.name, func(t *testing.T) {
			random, texts := rand.New(rand.NewPCG(1, 10)), drawTexts(min(distribution.textCount, 30_000), distribution.drawText)
			pages, textCounts, _ := encodeTexts(texts)
			suffixes := []string{".mp4", "4", "g", "\x00"}
			// The long ones reach into the prefix that a text shares with its predecessor, or are the whole text.
			for _, length := range []int{1, 2, 3, 5, 9, 17, 25, 1 << 20} {
				if text := texts[random.IntN(len(texts))]; text != "" {
					suffix := text[max(len(text)-length, 0):]
					suffixes = append(suffixes, suffix, "q"+suffix[1:], "q"+suffix)
				}
			}
			var cases [][]string
			for _, suffix := range suffixes {
				cases = append(cases, []string{suffix})
			}
			for range 4 {
				cases = append(cases, []string{toLower(suffixes[random.IntN(len(suffixes))]), toLower(suffixes[random.IntN(len(suffixes))])})
			}
			for caseIndex, suffix := range cases {
				ignoresCase := len(suffix) > 1 && caseIndex%4 > 0
				matcher, remaining := NewSuffixMatcher(suffix, ignoresCase), texts
				for pageIndex, page := range pages {
					expected, actual := listSuffixMatches(remaining[:textCounts[pageIndex]], suffix, ignoresCase), []int(nil)
					for start, count := 0, 0; start < textCounts[pageIndex]; start += count {
						count = min(textCounts[pageIndex]-start, MaxMatchedTexts>>random.IntN(3))
						actual = matcher.AppendMatches(actual, page, start/BucketSize, count)
					}
					slices.Sort(actual)
					require.True(t, slices.Equal(expected, actual), "suffix %.40q on page %d", suffix, pageIndex)
					remaining = remaining[textCounts[pageIndex]:]
				}
			}
		})
	}
}
