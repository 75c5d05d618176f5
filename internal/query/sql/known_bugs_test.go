package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestParameterWhoseTypeAnUnsupportedFunctionDecidesIsDescribed(t *testing.T) {
	_, _, err := describeWithOneParameter(t, "WITH w AS (SELECT 1 FROM t HAVING bit_or(size) = $1) SELECT count(*) FROM t WHERE size = $1")
	knownbug.ExpectFailure(t, "bit_or", err)
}

func TestCorrelatedExistsOverValuesInAJoinConditionIsAnswered(t *testing.T) {
	const join = "SELECT count(*) FROM t JOIN (VALUES ('/a'), ('/b')) AS pages (path) ON url = path"
	const condition = "EXISTS (SELECT 1 FROM (VALUES ('/a')) AS billed (billed_path) WHERE billed_path = path)"
	expectedLines, err := runText(join+" WHERE "+condition, newEnvironment())
	require.NoError(t, err)
	lines, err := runText(join+" AND "+condition, newEnvironment())
	if err == nil {
		require.Equal(t, expectedLines, lines)
	}
	knownbug.ExpectFailure(t, "a system function is not supported", err)
}
