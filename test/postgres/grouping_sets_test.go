package postgres

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// A line of the script is a statement. With a text as url, it must be refused if it starts with "refused: ", and otherwise be answered.
// With a varchar, which has other implicit casts, either is right.
func TestScriptOfGroupingSetsMatchesPostgres(t *testing.T) {
	script, err := os.ReadFile("testdata/grouping_sets.txt")
	require.NoError(t, err)
	postgres := connect(t, startPostgres18(t))
	for _, urlType := range []string{"text", "varchar(3)"} {
		reference := newReferenceTable(t)
		execute(t, postgres, "DROP TABLE IF EXISTS t")
		for _, statement := range []string{
			fmt.Sprintf("CREATE TABLE t (ts timestamptz, url %s, size bigint, latency double precision)", urlType),
			"INSERT INTO t VALUES ('2021-09-05 03:00Z', '/a', 1, 1), ('2021-09-05 04:00Z', '/b', 2, 0.25), ('2021-09-06 03:00Z', NULL, 3, 1.25), " +
				"('2021-09-06 03:30Z', '/a', 7, NULL), (NULL, '/c', NULL, 3)",
		} {
			execute(t, postgres, statement)
			reference.execute(t, statement)
		}
		execute(t, postgres, "SET TIME ZONE 'UTC'")
		for line := range strings.Lines(string(script)) {
			text, isRefused := strings.CutPrefix(line, "refused: ")
			expected, expectedErr := runAsText(t, postgres, text)
			actual, err := reference.runAsText(t.Context(), "UTC", text)
			if urlType == "text" {
				assert.Equal(t, isRefused, errcode.Get(err) == errcode.Unsupported, "%s%v", text, err)
			}
			if errcode.Get(err) == errcode.Unsupported || !assert.NoError(t, err, text) || !assert.NoError(t, expectedErr, text) {
				continue
			}
			if assert.ElementsMatch(t, expected, actual, "%s: %s", urlType, text); strings.Contains(text, ") ORDER BY 1") && !strings.Contains(text, "OVER") {
				assert.Equal(t, expected, actual, "%s: %s", urlType, text)
			}
		}
	}
}
