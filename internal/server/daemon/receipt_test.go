package daemon_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

func TestReceiptOfAnySizeIsDurableWithItsAnswer(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	for _, keyCount := range []int{0, 10_000} {
		var keys strings.Builder
		for index := range keyCount {
			fmt.Fprintf(&keys, ", '/%060d'", index)
		}
		sql := "SELECT count(*) FROM requests WHERE object_id IN ('/a'" + keys.String() + ")"
		answer := runQuery(t, api, sql)
		cluster.KillNode("c0")
		require.NoError(t, cluster.RestartNode("c0"))
		receipt, err := api.GetReceipt(t.Context(), answer.Receipt)
		require.NoError(t, err)
		require.Equal(t, sql, receipt.SQL)
		require.Equal(t, answer.Rows, receipt.Rows)
	}
}
