package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/test/simcluster"
)

// sendIdentifiedRecord sends one record with a constant ID and the current time.
func (c *testCluster) sendIdentifiedRecord() *worker.BatchResult {
	body := `{"object_id": "a", "ts": "` + time.Now().Format(time.RFC3339) + `"}`
	result, err := c.Workers[0].WriteBatch(c.t.Context(), &worker.BatchRequest{
		Table: "requests", Shard: "edge", Identity: worker.Identity{IDColumn: "object_id"}, Body: strings.NewReader(body), Format: logformat.NDJSON,
	})
	require.NoError(c.t, err)
	return result
}

func startClusterWithExpiredRecord(t *testing.T) *testCluster {
	c := startCluster(t, "a", "b")
	_, err := c.catalog.CreateTable(t.Context(), "requests", logformat.AccessLogColumns[:2], schema.Layout{}, false)
	require.NoError(t, err)
	require.False(t, c.sendIdentifiedRecord().Duplicate)
	time.Sleep(5 * time.Minute)
	_, err = c.catalog.SetRetention(t.Context(), "requests", time.Minute)
	require.NoError(t, err)
	return c
}

func (c *testCluster) purgeRecord() {
	purge, err := c.catalog.PurgeTable(c.t.Context(), "requests", false)
	require.NoError(c.t, err)
	require.EqualValues(c.t, 1, purge.RecordCount)
}

func TestBackupRightAfterAPurgeHasThePurgedIDsButNoPurgedExtent(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		source := startClusterWithExpiredRecord(t)
		source.purgeRecord()
		result, err := source.BackUp(t.Context(), location, true)
		require.NoError(t, err)
		require.Zero(t, result.ExtentCount)

		target := startCluster(t, "a", "b")
		target.requireRestore(location)
		require.True(t, target.sendIdentifiedRecord().Duplicate)
	})
}

func TestBackupFailsWhileNoWorkerHasThePurgedIDs(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		source := startClusterWithExpiredRecord(t)
		for index := range source.Workers {
			source.Network.Pause(simcluster.FormatWorkerName(index))
		}
		source.purgeRecord()
		_, err := source.BackUp(t.Context(), location, true)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
	})
}
