package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

func TestWithTiesReadsOnlyTheLeadingRecords(t *testing.T) {
	for _, order := range []string{"url", "url DESC", "url NULLS FIRST, latency DESC", "url DESC NULLS LAST, size % 3, url", "round(size / 30, length(url))", "60 / (size - 1)"} {
		for _, count := range []string{"1", "45", "70", "200"} {
			text := "SELECT size FROM t WHERE size > 1 ORDER BY " + order + " FETCH FIRST " + count + " ROWS WITH TIES"
			expected, err := runText("SELECT size FROM (SELECT size, rank() OVER (ORDER BY "+order+") FROM t WHERE size > 1) q WHERE abs(rank) <= "+count+" ORDER BY rank", newEnvironment())
			require.NoError(t, err)
			actual, err := runText(text, newEnvironment())
			require.NoError(t, err)
			require.Equal(t, expected, actual, text)
			bound, err := bindText(text, newEnvironment())
			require.NoError(t, err)
			records, err := plantest.ComputeSourceRows(bound.Query, listRecords())
			require.NoError(t, err)
			require.Len(t, records, len(expected)-1, text)
		}
	}
}
