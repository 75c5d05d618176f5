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
	}
	assertRows(t, "SELECT substring('abc', '1', 2), substring('abc', 1, '2'), substring('abc' FOR '2'), substr('abc', '1', '2'), substring('abc', '1', NULL)",
		"ab | ab | ab | ab | NULL")
}
