package sql

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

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
