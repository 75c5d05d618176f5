package daemon_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestCatalogMemoryIsReserved(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	const tableCount, columnCount, nameBytes = 80, 250, 60
	columns := make([]string, columnCount)
	for index := range columns {
		columns[index] = fmt.Sprintf("c%0*d text", nameBytes-1, index)
	}
	for index := range tableCount {
		clustertest.RunQuery(t, api, fmt.Sprintf("CREATE TABLE t%d (%s)", index, strings.Join(columns, ", ")))
	}
	waitUntilReleased(t, cluster.ListCoordinators())
	var reservedBytes float64
	for line := range strings.Lines(sendGet(t, cluster.ListCoordinators()[0].HTTP+"/metrics", nil).body) {
		if strings.HasPrefix(line, "shardstat_memory_reserved_bytes{") {
			var classBytes float64
			_, err := fmt.Sscan(line[strings.LastIndex(line, " "):], &classBytes)
			require.NoError(t, err)
			reservedBytes += classBytes
		}
	}
	require.GreaterOrEqual(t, int(reservedBytes), tableCount*columnCount*nameBytes)
}
