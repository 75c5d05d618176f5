package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubstringWithTwoUntypedArgumentsIsRefused(t *testing.T) {
	for _, call := range []string{"substring('abc', '1', '2')", "substring('abc' FROM '1' FOR '2')"} {
		environment := newEnvironment()
		_, err := runText("SELECT "+call, environment)
		require.ErrorContains(t, err, "cast a position to integer", call)
		environment.RepeatsReceipt = true
		lines, err := runText("SELECT "+call, environment)
		require.NoError(t, err, call)
		require.Equal(t, []string{"ab"}, lines[1:], call)
	}
	assertRows(t, "SELECT substring('abc', '1', 2), substring('abc', 1, '2'), substring('abc' FOR '2'), substr('abc', '1', '2'), substring('abc', '1', NULL)",
		"ab | ab | ab | ab | NULL")
}

func TestOnlyAnExistingGeneratedColumnMayHaveAnUntypedSubstring(t *testing.T) {
	table := newGeneratingTable(t, "url")
	column := table.Columns[1]
	column.GeneratedAs = "substring(url, '1', '2')"
	_, err := BindGeneration(table, column)
	require.ErrorContains(t, err, "cast a position to integer")
	column.EvaluatorVersion = 0
	_, err = BindGeneration(table, column)
	require.NoError(t, err)
}
