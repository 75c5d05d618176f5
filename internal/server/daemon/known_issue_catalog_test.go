package daemon_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

func TestLaterGeneratedColumnDoesNotFailOnAnEarlierSnapshot(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	stored, err := api.WriteBatch(t.Context(), newSampleBatch("shard"))
	require.NoError(t, err)
	snapshot := runQuery(t, api, "SELECT count(*) FROM requests").Snapshot
	_, err = api.Retract(t.Context(), "requests", client.RetractRequest{Batch: stored.Batch})
	require.NoError(t, err)
	runQuery(t, api, "ALTER TABLE requests ADD COLUMN ratio bigint GENERATED ALWAYS AS (100 / (response_bytes - 10)) STORED")
	_, err = api.Query(t.Context(), client.QueryRequest{SQL: "SELECT sum(ratio) FROM requests", Snapshot: snapshot})
	knownbug.ExpectFailure(t, "division by zero", err)
}

func TestCatalogMemoryIsReserved(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	const tableCount, columnCount, nameBytes = 80, 250, 60
	columns := make([]string, columnCount)
	for index := range columns {
		columns[index] = fmt.Sprintf("c%0*d text", nameBytes-1, index)
	}
	for index := range tableCount {
		runQuery(t, api, fmt.Sprintf("CREATE TABLE t%d (%s)", index, strings.Join(columns, ", ")))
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
	var failure error
	if minBytes := tableCount * columnCount * nameBytes; int(reservedBytes) < minBytes {
		failure = fmt.Errorf("the catalog is not reserved: %v bytes are, expected at least %d", reservedBytes, minBytes)
	}
	knownbug.ExpectFailure(t, "the catalog is not reserved", failure)
}
