package sql

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestColumnNamedLikeAFunctionIsNeverTheFunction(t *testing.T) {
	for _, name := range []string{"user", "current_user", "session_user", "current_schema", "current_catalog", "localtime"} {
		environment := newEnvironment()
		environment.Table = &schema.Table{ID: 1, Name: "t", Columns: slices.Clone(testTable.Columns)}
		environment.Table.Columns[1].Name = name
		lines, err := runText(`SELECT min("`+name+`"), max(t.`+name+") FROM t", environment)
		require.NoError(t, err)
		require.Equal(t, "/a | /c", lines[1])
		for text, expected := range map[string]string{
			"SELECT mode(" + name + ") FROM t":                                                 "/a",
			"SELECT count(*) FROM t WHERE " + name + " = '/a'":                                 "20",
			"SELECT count(*) FROM t GROUP BY " + name:                                          "20",
			"SELECT size AS " + name + " FROM t GROUP BY 1 ORDER BY " + name + " DESC LIMIT 1": "100",
		} {
			environment.PrefersColumns = false
			_, err = runText(text, environment)
			require.ErrorContains(t, err, "is both a column and a function", text)
			environment.PrefersColumns = true
			lines, err = runText(text, environment)
			require.NoError(t, err, text)
			require.Equal(t, expected, lines[1], text)
		}
	}
}
