package pgwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestParameterValueDoesNotChangeTheTypeOfASum(t *testing.T) {
	parsed, err := sql.Parse("SELECT CASE WHEN $1 THEN sum(n) ELSE count(*) END FROM (VALUES (5::bigint), (6)) v(n)")
	require.NoError(t, err)
	columns, parameters, err := sql.Describe(t.Context(), parsed.(*sql.Select), sql.Environment{Parameters: make([]sql.Parameter, 1)})
	require.NoError(t, err)
	statement := &preparedStatement{columns: columns}
	for _, text := range []string{"true", "false"} {
		parameters[0].Text = text
		bound, err := sql.Bind(t.Context(), parsed.(*sql.Select), sql.Environment{Parameters: parameters})
		require.NoError(t, err)
		require.NoError(t, statement.fixColumns(bound.Columns))
	}
}
