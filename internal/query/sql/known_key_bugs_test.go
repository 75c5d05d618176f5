package sql

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestCollatedExpressionReadsItsOwnKey(t *testing.T) {
	for _, testCase := range []struct {
		text, symptom string
		expectedRows  []string
	}{
		{
			`SELECT url FROM t WHERE size = 1 GROUP BY GROUPING SETS ((url COLLATE "C"), (url)) HAVING url COLLATE "C" IS NULL`,
			"the rows are [NULL]", []string{"/a"},
		},
		{
			`SELECT url COLLATE "POSIX" FROM t WHERE size = 1 GROUP BY ROLLUP (url COLLATE "C", url) ORDER BY 1`,
			"the rows are [/a /a NULL]", []string{"/a", "NULL", "NULL"},
		},
	} {
		lines, err := runText(testCase.text, newEnvironment())
		require.NoError(t, err)
		if !slices.Equal(lines[1:], testCase.expectedRows) {
			err = fmt.Errorf("the rows are %v instead of %v", lines[1:], testCase.expectedRows)
		}
		knownbug.ExpectFailure(t, testCase.symptom, err)
	}
}

func TestArrayOfAnUnnestKeyCanBeUsedAgain(t *testing.T) {
	_, err := runText("SELECT unnest(string_to_array(url, '/')), cardinality(string_to_array(url, '/')), count(*) FROM t GROUP BY 1, url", newEnvironment())
	knownbug.ExpectFailure(t, "must appear in the GROUP BY clause", err)
}

func TestConstantOrRollupUnnestKeyIsAnsweredOnManyRecords(t *testing.T) {
	records := slices.Repeat([][]value.Value{{value.NewInt(0), {}, value.NewInt(1), {}}}, 100_001)
	environment := newEnvironment()
	environment.RunSubquery = func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
		return plantest.Evaluate(query, records)
	}
	for _, text := range []string{
		"SELECT unnest(ARRAY[1, 2]), count(*) FROM t GROUP BY 1",
		"SELECT unnest(ARRAY[size]), count(*) FROM t GROUP BY ROLLUP (1)",
	} {
		_, err := runText(text, environment)
		knownbug.ExpectFailure(t, "the limits are 100000 rows", err)
	}
}

func TestUnnestKeyCountsDistinctTimestampsAfterExpiry(t *testing.T) {
	_, err := runWithCutoff("SELECT url, count(*), count(DISTINCT finished_at) FROM t GROUP BY 1")
	require.NoError(t, err)
	_, err = runWithCutoff("SELECT unnest(string_to_array(url, '/')), count(*), count(DISTINCT finished_at) FROM t GROUP BY 1")
	knownbug.ExpectFailure(t, "inside expired data", err)
}
