package sql

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestGeneratedColumnKeepsTheWindow(t *testing.T) {
	const day = "date_trunc('day', ts, 'UTC')"
	for _, text := range []string{
		"SELECT count(*) FROM t WHERE " + day + " >= '2021-09-05'",
		"SELECT count(*) FROM t GROUP BY " + day + " HAVING " + day + " = '2021-09-05'",
		"SELECT count(*) FROM t WHERE " + day + " = '2021-09-05' AND upper(url) = '/A' OR " + day + " = '2021-09-07'",
	} {
		expected, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		require.NotNil(t, expected.Query.Window, text)
		for _, hasOlderRecords := range []bool{false, true} {
			environment := newEnvironment()
			environment.Table = &schema.Table{ID: 1, Name: "t", Columns: append(slices.Clone(testTable.Columns),
				schema.Column{ID: 5, Name: "day", Type: value.Timestamp, GeneratedAs: day, HasOlderRecords: hasOlderRecords},
				schema.Column{ID: 6, Name: "upper_url", Type: value.Text, GeneratedAs: "upper(url)", HasOlderRecords: hasOlderRecords})}
			actual, err := bindText(text, environment)
			require.NoError(t, err)
			require.Equal(t, expected.Query.Window, actual.Query.Window, text)
		}
	}
}
