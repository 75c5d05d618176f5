package sql

import (
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestParameterWhoseTypeAnUnsupportedFunctionDecidesIsDescribed(t *testing.T) {
	_, _, err := describeWithOneParameter(t, "WITH w AS (SELECT 1 FROM t HAVING bit_or(size) = $1) SELECT count(*) FROM t WHERE size = $1")
	knownbug.ExpectFailure(t, "bit_or", err)
}
