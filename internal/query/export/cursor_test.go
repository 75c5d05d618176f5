package export

import (
	"math/rand/v2"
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

func TestGroupsOfAJoinWithRepeatedKeysAreExported(t *testing.T) {
	const join = " FROM t JOIN (VALUES ('a', 1), ('a', 2), ('aa', 2)) charges (url, charge) USING (url)"
	requireExportsEqualQueries(t, "SELECT ts, charge, count(*), max(size)"+join+" GROUP BY 1, 2", "SELECT charge, ts, count(*)"+join+" GROUP BY 1, 2")
	query, rows, err := runExport(t, "SELECT charge, count(*)"+join+" GROUP BY 1 ORDER BY 2", generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
	require.NoError(t, err)
	require.Len(t, rows, 2)
	require.Nil(t, query.Records, "the plan is limited to the records of one page")
}
