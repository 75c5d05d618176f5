package export

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestCursorKeepsEveryRowOfAJoinedGroup(t *testing.T) {
	requireExportsEqualQueries(t, "SELECT url, ts, n, charge FROM (SELECT url, ts, count(*) AS n FROM t GROUP BY 1, 2) g "+
		"JOIN (SELECT 'a' AS url, generate_series AS charge FROM generate_series(1, 7)) charges USING (url) ORDER BY url, n DESC")
}

func TestCursorRefusesToEndAPageBetweenEqualKeys(t *testing.T) {
	row := []value.Value{value.NewInt(1), value.NewText("key")}
	_, _, err := (&cursor{rowLimit: 1}).trimRows([][]value.Value{row, row}, 1)
	require.Equal(t, errcode.Internal, errcode.Get(err))
}
