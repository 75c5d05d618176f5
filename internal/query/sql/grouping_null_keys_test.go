package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLogicWithEqualValuesForBothKeysIsAnswered(t *testing.T) {
	const source = " FROM t WHERE size = 2 GROUP BY ROLLUP ((size, size IS NULL))"
	assertRows(t, "SELECT NOT (size < 9 AND size IS NULL)"+source, "t", "NULL")
	_, err := runText("SELECT NOT (size < 9 OR size IS NULL)"+source, newEnvironment())
	assert.ErrorContains(t, err, "simplification")
}

func TestLogicWithEqualValuesForKeysOfDifferentSetsIsAnswered(t *testing.T) {
	lines, err := runText("SELECT size IS NULL AND NOT (size > 2) FROM t GROUP BY size, ROLLUP (size > 2)", newEnvironment())
	require.NoError(t, err)
	assert.Subset(t, []string{"f", "NULL"}, lines[1:])
	assertRows(t, "SELECT size IS NULL AND NOT (size > 2) FROM t WHERE size = 2 GROUP BY size, ROLLUP (size > 2)", "f", "f")
}

func TestImplicitCastThatEqualsAKeyProvesNoEqualValues(t *testing.T) {
	_, err := runText("SELECT (s = 1::bigint) IS NOT NULL AND NOT (s > 2) FROM (VALUES (3)) v (s) GROUP BY s, ROLLUP ((s::bigint, s > 2))", newEnvironment())
	assert.ErrorContains(t, err, "simplification")
}
