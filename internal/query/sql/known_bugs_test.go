package sql

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestParameterWhoseTypeAnUnsupportedFunctionDecidesIsDescribed(t *testing.T) {
	_, _, err := describeWithOneParameter(t, "WITH w AS (SELECT 1 FROM t HAVING bit_or(size) = $1) SELECT count(*) FROM t WHERE size = $1")
	knownbug.ExpectFailure(t, "bit_or", err)
}

func TestModeThroughAJoinWithARepeatedKeyIsSearched(t *testing.T) {
	bound, err := bindText("SELECT tag, mode(size) FROM t JOIN (VALUES ('/a', 'x'), ('/a', 'y')) tags (url, tag) USING (url) GROUP BY 1", newEnvironment())
	require.NoError(t, err)
	if len(bound.Query.GroupBy) > 1 {
		err = errors.New("the workers send a group for each value of the mode's argument")
	}
	knownbug.ExpectFailure(t, "a group for each value", err)
}

func TestBoundOfAnOuterQueryReachesTheNullableSideThroughAGrouping(t *testing.T) {
	const text = "SELECT sum(n) FROM (SELECT date_trunc('hour', t.ts) AS start, count(*) AS n FROM objects LEFT JOIN t USING (size) GROUP BY 1) q " +
		"WHERE start >= '2021-09-05 04:00Z'"
	_, err := runText(text, newCatalogEnvironment(expiringCatalog{}))
	knownbug.ExpectFailure(t, "inside expired data", err)
}
