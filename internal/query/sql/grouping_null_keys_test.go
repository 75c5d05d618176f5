package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLogicWithEqualValuesForBothKeysIsAnswered(t *testing.T) {
	const source = " FROM t WHERE size = 2 GROUP BY ROLLUP ((size, size IS NULL))"
	assertRows(t, "SELECT NOT (size < 9 AND size IS NULL)"+source, "t", "NULL")
	_, err := runText("SELECT NOT (size < 9 OR size IS NULL)"+source, newEnvironment())
	assert.ErrorContains(t, err, "simplification")
}
