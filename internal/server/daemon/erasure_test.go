package daemon_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// writeWithReject stores one record with objectID, and one reject with the same objectID.
func writeWithReject(t *testing.T, api *client.Client, objectID string) {
	t.Helper()
	now := time.Now().UTC().Format(time.RFC3339)
	body := "ts,object_id,response_bytes\n" + now + "," + objectID + ",1\n" + now + "," + objectID + ",many\n"
	_, err := api.WriteBatch(t.Context(), client.BatchRequest{
		Table: "requests", Shard: "w0", ContentType: client.ContentTypeCSV, Body: []byte(body), Quarantine: true,
	})
	require.NoError(t, err)
}

func getReceipt(t *testing.T, api *client.Client, answer *client.QueryResponse) *client.Receipt {
	t.Helper()
	receipt, err := api.GetReceipt(t.Context(), answer.Receipt)
	require.NoError(t, err)
	require.Equal(t, client.ComputeAnswerDigest(answer.Rows), receipt.AnswerDigest)
	require.Equal(t, len(answer.Rows), receipt.RowCount)
	return receipt
}

const (
	objectsSQL = "SELECT object_id FROM requests"
	rejectsSQL = "SELECT split_part(record, ',', 2) FROM requests_rejects WHERE rejected_at > '2020-01-01' ORDER BY 1"
)

func TestPurgeOfADroppedTableRemovesItsRejectsAndReceiptRows(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{})
	writeWithReject(t, api, "/old")
	oldObjects, oldRejects := clustertest.RunQuery(t, api, objectsSQL), clustertest.RunQuery(t, api, rejectsSQL)
	clustertest.RunQuery(t, api, "DROP TABLE requests")
	clustertest.RunQuery(t, api, createTableSQL)
	writeWithReject(t, api, "/new")
	newObjects := clustertest.RunQuery(t, api, objectsSQL)
	require.Equal(t, "/new\n/old", formatRows(clustertest.RunQuery(t, api, rejectsSQL)))

	purged, err := api.PurgeDropped(t.Context(), "requests")
	require.NoError(t, err)
	require.Equal(t, client.PurgeResponse{Extents: 1, Records: 1, Rejects: 1}, *purged)
	require.Equal(t, "/new", formatRows(clustertest.RunQuery(t, api, rejectsSQL)))
	require.Equal(t, [][]*string{}, getReceipt(t, api, oldObjects).Rows)
	require.Empty(t, getReceipt(t, api, oldRejects).Rows)
	require.Equal(t, newObjects.Rows, getReceipt(t, api, newObjects).Rows)
	_, err = api.Query(t.Context(), client.QueryRequest{SQL: rejectsSQL, Snapshot: oldRejects.Snapshot})
	require.Equal(t, "expired", client.GetErrorCode(err), err)

	writeWithReject(t, api, "/later")
	require.Equal(t, "/later\n/new", formatRows(clustertest.RunQuery(t, api, rejectsSQL)))
	_, err = api.PurgeDropped(t.Context(), "requests")
	require.Equal(t, "not_found", client.GetErrorCode(err), err)
}

func TestPinKeepsRejectsAndReceiptRowsUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{})
	writeWithReject(t, api, "/old")
	objects := clustertest.RunQuery(t, api, objectsSQL)
	clustertest.RunQuery(t, api, "DROP TABLE requests")
	_, err := api.PinSnapshot(t.Context(), "invoice", objects.Snapshot)
	require.NoError(t, err)

	purged, err := api.PurgeDropped(t.Context(), "requests")
	require.NoError(t, err)
	require.Equal(t, client.PurgeResponse{Extents: 1, Records: 1, PinnedExtents: 1, Rejects: 1, PinnedRejectsExtents: 1}, *purged)
	rejects, err := api.Query(t.Context(), client.QueryRequest{SQL: rejectsSQL, Snapshot: "invoice"})
	require.NoError(t, err)
	require.Equal(t, "/old", formatRows(rejects))
	require.Equal(t, objects.Rows, getReceipt(t, api, objects).Rows)

	require.NoError(t, api.UnpinSnapshot(t.Context(), "invoice"))
	require.Eventually(t, func() bool {
		return len(getReceipt(t, api, objects).Rows)+len(getReceipt(t, api, rejects).Rows) == 0
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
}
