package daemon_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestConcurrentBatchAndGeneratedColumnLeaveTheTableReadable(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	for index := range 20 {
		table := fmt.Sprint("table", index)
		clustertest.RunQuery(t, api, "CREATE TABLE "+table+" (size bigint)")
		writeSize := func(size string) error {
			request := client.BatchRequest{Table: table, ContentType: client.ContentTypeCSV, Body: []byte("size\n" + size + "\n"), IdempotencyKey: size}
			_, err := api.WriteBatch(t.Context(), request)
			return err
		}
		require.NoError(t, writeSize("1"))
		var group errgroup.Group
		group.Go(func() error { return writeSize("0") })
		_, columnErr := api.Query(t.Context(), client.QueryRequest{SQL: "ALTER TABLE " + table + " ADD COLUMN ratio bigint GENERATED ALWAYS AS (1 / size) STORED"})
		batchErr := group.Wait()
		require.NotEqual(t, batchErr == nil, columnErr == nil, "expected exactly one failure; batch: %v; column: %v", batchErr, columnErr)
		clustertest.RunQuery(t, api, "SELECT * FROM "+table)
	}
}
