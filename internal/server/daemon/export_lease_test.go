package daemon_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestPurgeKeepsTheExtentsOfARunningExport(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2})
	purgeTable := func() {
		clustertest.RunQuery(t, api, "DROP TABLE IF EXISTS requests")
		_, err := api.PurgeDropped(t.Context(), "requests")
		require.NoError(t, err)
	}
	// A pin keeps one extent that the export does not need. Its deletion will show that the leader has deleted all that it can.
	writeSample(t, api, "w0")
	pinnedSnapshot := clustertest.RunQuery(t, api, "SELECT count(*) FROM requests").Snapshot
	clustertest.RunQuery(t, api, "DROP TABLE requests")
	_, err := api.PinSnapshot(t.Context(), "earlier", pinnedSnapshot)
	require.NoError(t, err)
	purgeTable()

	const recordCount = 20_000 // With the padding, the export exceeds the buffers of its connection.
	clustertest.RunQuery(t, api, createTableSQL)
	batch := newSampleBatch("w0")
	for index := 3; index < recordCount; index++ {
		batch.Body = fmt.Appendf(batch.Body, "2024-03-01T10:00:00Z,/%d,1\n", index)
	}
	_, err = api.WriteBatch(t.Context(), batch)
	require.NoError(t, err)
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		_, err := api.Export(t.Context(), client.ExportRequest{SQL: "SELECT rpad(object_id, 3000, 'x') FROM requests"}, writer)
		writer.CloseWithError(err)
	}()
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	purgeTable()
	require.NoError(t, api.UnpinSnapshot(t.Context(), "earlier"))
	var extentCount int
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool {
		extentCount = status.Workers[0].Extents
		return extentCount < 2
	})
	require.Equal(t, 1, extentCount)

	exported, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, 1+recordCount, bytes.Count(exported, []byte("\n")))
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool { return status.Workers[0].Extents == 0 })
}
