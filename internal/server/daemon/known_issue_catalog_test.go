package daemon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestLaterGeneratedColumnDoesNotFailOnAnEarlierSnapshot(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	stored, err := api.WriteBatch(t.Context(), newSampleBatch("shard"))
	require.NoError(t, err)
	snapshot := clustertest.RunQuery(t, api, "SELECT count(*) FROM requests").Snapshot
	_, err = api.Retract(t.Context(), "requests", client.RetractRequest{Batch: stored.Batch})
	require.NoError(t, err)
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN ratio bigint GENERATED ALWAYS AS (100 / (response_bytes - 10)) STORED")
	_, err = api.Query(t.Context(), client.QueryRequest{SQL: "SELECT sum(ratio) FROM requests", Snapshot: snapshot})
	knownbug.ExpectFailure(t, "division by zero", err)
}
