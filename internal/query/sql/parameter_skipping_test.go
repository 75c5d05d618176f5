package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnreferencedWithQueryWithAParameterAndAnUnsupportedConditionIsDescribed(t *testing.T) {
	_, parameters, err := describeWithOneParameter(t, "WITH w AS (SELECT 1 FROM t HAVING json_agg(ts)::text = $1) SELECT count(*) FROM t WHERE url = $1")
	require.NoError(t, err)
	assert.Equal(t, Text, parameters[0].Type)
}

func TestUnsupportedConditionThatRunsIsNotDescribed(t *testing.T) {
	for _, text := range []string{
		"SELECT 1 FROM t HAVING json_agg(ts)::text = $1",
		"WITH w AS (SELECT 1 FROM t HAVING json_agg(ts)::text = $1) SELECT count(*) FROM w",
		"SELECT 1 FROM t WHERE url = $1 ORDER BY json_agg(ts)",
	} {
		_, _, err := describeWithOneParameter(t, text)
		assert.ErrorContains(t, err, "json_agg", text)
	}
}
