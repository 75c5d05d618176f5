package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelOfATimeBucketPartitionsATopK(t *testing.T) {
	for _, key := range []string{
		"ts::date", "(ts AT TIME ZONE 'Europe/Paris')::date", "date_trunc('month', ts)::date",
		"date_trunc('day', ts AT TIME ZONE 'Europe/Paris')", "floor(extract(epoch FROM ts) / 300) * 300",
	} {
		for _, text := range []string{
			"SELECT DISTINCT ON (1) " + key + ", url FROM t GROUP BY 1, 2 ORDER BY 1, count(*) DESC",
			"SELECT * FROM (SELECT " + key + ", url, rank() OVER (PARTITION BY " + key + " ORDER BY count(*) DESC) r FROM t GROUP BY 1, 2) q WHERE r <= 3",
		} {
			lines, err := runText("EXPLAIN "+text, newEnvironment())
			require.NoError(t, err, text)
			require.Regexp(t, "Top-k: .* for each ts", strings.Join(lines, "\n"), text)
		}
	}
}
