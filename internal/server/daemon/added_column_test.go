package daemon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestStatementSeesALaterColumnThatItNeedsByPosition(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	_, err := api.PinSnapshot(t.Context(), "invoice", "")
	require.NoError(t, err)
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN region text")
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN cost bigint")
	for _, sql := range []string{
		"SELECT * FROM requests ORDER BY 4",
		"SELECT * FROM requests GROUP BY 1, 2, 3, 4",
		"SELECT * FROM requests UNION ALL SELECT NULL, 'total', count(*), 'eu' FROM requests",
	} {
		answer, err := api.Query(t.Context(), client.QueryRequest{SQL: sql, Snapshot: "invoice"})
		require.NoError(t, err, sql)
		require.Len(t, answer.Columns, 4, sql)
	}
}

func TestGeneratedColumnThatFailsForAHiddenBatchIsRefused(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	clustertest.RunQuery(t, api, "CREATE TABLE readings (reading text)")
	writeRange := func(id, body string, attributes client.LoadAttributes) {
		_, err := api.WriteBatch(t.Context(), client.BatchRequest{
			Table: "readings", ContentType: "text/csv", Body: []byte(body),
			Load: &client.LoadRange{ID: id, Name: "a.csv", EndOffset: 10, EndDigest: id, Attributes: &attributes},
		})
		require.NoError(t, err)
	}
	writeRange("old", "reading\n1\n", client.LoadAttributes{})
	writeRange("new", "reading\ninvalid\n", client.LoadAttributes{State: "incomplete", Replaces: "old"})
	_, err := api.Query(t.Context(), client.QueryRequest{SQL: "ALTER TABLE readings ADD COLUMN amount bigint GENERATED ALWAYS AS (reading::bigint) STORED"})
	require.ErrorContains(t, err, "for the stored records")
	require.ErrorContains(t, err, "invalid")
	clustertest.RunQuery(t, api, "ALTER TABLE readings ADD COLUMN width bigint GENERATED ALWAYS AS (length(reading)) STORED")
	require.Equal(t, "1|1", formatRows(clustertest.RunQuery(t, api, "SELECT * FROM readings")))
}
