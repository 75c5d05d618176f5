package postgres

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// unsupportedYearPattern matches a row with one time whose year is outside 1 to 9999, which only PostgreSQL has.
var unsupportedYearPattern = regexp.MustCompile(`^ "(\d{5,}-\d\d-[^"]*|[^"]* BC)"$`)

// TestSameScalarValuesAsPostgres needs no records and no cluster, so it can draw many arguments for each function.
func TestSameScalarValuesAsPostgres(t *testing.T) {
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 1))}
	postgres, reference := connect(t, startPostgres(t)), newReferenceTable(t)
	execute(t, postgres, "SET TIME ZONE 'UTC'")
	for _, family := range []struct {
		name string
		draw func() string
	}{
		{"regular expressions", g.drawRegexpQuery},
		{"similar to", g.drawSimilarQuery},
		{"number formats", g.drawNumberFormatQuery},
		{"inexact numbers", g.drawInexactQuery},
		{"powers", g.drawPowerQuery},
		{"time formats", g.drawTimeFormatQuery},
		{"time parsing", g.drawTimeParsingQuery},
	} {
		t.Run(family.name, func(t *testing.T) {
			answerCount, failureCount := 0, 0
			for index := 0; index < getQueryCount() && failureCount < 10; index++ {
				g.depth = 1 + g.IntN(3)
				text := family.draw()
				description := fmt.Sprintf("seed %d: %s", *seed, text)
				expected, expectedErr := runAsText(t, postgres, text)
				if expectedErr != nil && strings.Contains(expectedErr.Error(), "regular expression is too complex") {
					continue // PostgreSQL has no value for this valid pattern.
				}
				actual, err := reference.runAsText(t.Context(), "UTC", text)
				var isEqual bool
				if expectedErr != nil || err != nil && unsupportedYearPattern.MatchString(expected[1]) {
					isEqual = assert.Error(t, err, "%s\nPostgreSQL: %v", description, expectedErr)
				} else {
					answerCount++
					isEqual = assert.NoError(t, err, description) && assertSameLines(t, expected, actual, description)
				}
				if !isEqual {
					failureCount++
				}
			}
			require.Greater(t, answerCount, getQueryCount()/2)
		})
	}
}
