package sql

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestSubqueryThatNoRowReachesIsNoError(t *testing.T) {
	_, err := runText("SELECT CASE WHEN size < 0 THEN (SELECT size FROM t) END FROM t", newEnvironment())
	knownbug.ExpectFailure(t, "more than one row", err)
	_, err = runText("SELECT coalesce(1, (SELECT size FROM t))", newEnvironment())
	knownbug.ExpectFailure(t, "more than one row", err)
}

func TestExpHasTheLastBitOfTheCLibrary(t *testing.T) {
	const expected = "11.787032658941122" // The GNU C library returns this on x86-64.
	lines, err := runText("SELECT exp(2.467::float8)", newEnvironment())
	require.NoError(t, err)
	if lines[1] != expected {
		err = fmt.Errorf("exp returned %s instead of %s", lines[1], expected)
	}
	knownbug.ExpectFailure(t, "exp returned "+expected[:14], err)
}

func TestSmallResultsOfManyGroupsAreAnswered(t *testing.T) {
	var records [][]value.Value
	for index := range int64(100_001) {
		records = append(records, []value.Value{value.NewInt(0), {}, value.NewInt(index), {}})
	}
	environment := newEnvironment()
	environment.RunSubquery = func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
		return plantest.Evaluate(query, records)
	}
	for _, text := range []string{
		"SELECT unnest(ARRAY[url]), median(size) FROM t GROUP BY 1",
		"SELECT unnest(ARRAY[size]), count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
		"SELECT size, mode(age(ts, now())), median(latency) FROM t GROUP BY 1 ORDER BY count(*) DESC LIMIT 1",
	} {
		_, err := runText(text, environment)
		knownbug.ExpectFailure(t, "the limits are 100000 rows", err)
	}
}
