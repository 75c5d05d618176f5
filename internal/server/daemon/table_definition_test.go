package daemon_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const combinedLogLine = `192.0.2.1 - - [01/Mar/2024:10:00:00 +0000] "GET /a HTTP/1.1" 200 1000 "-" "curl/8.5"` + "\n"

func TestBatchUsesCurrentTableDefinition(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	createTable := func(t *testing.T, table string) {
		clustertest.RunQuery(t, api, "CREATE TABLE "+table+" (ts timestamptz, object_id text, response_bytes bigint)")
	}
	postLine := func(t *testing.T, table, key string) response {
		return sendPost(t, cluster.ListWorkers()[0].HTTP+"/v1/tables/"+table+"/batches?log_format=combined", combinedLogLine, newCSVHeaders(key))
	}
	for name, test := range map[string]func(t *testing.T, table string){
		"recreated": func(t *testing.T, table string) {
			require.True(t, postLine(t, table, "first").requireBatch(t).Duplicate)
			clustertest.RunQuery(t, api, "DROP TABLE "+table)
			createTable(t, table)
			require.False(t, postLine(t, table, "first").requireBatch(t).Duplicate)
			require.Equal(t, "1", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM "+table)))
		},
		"renamed": func(t *testing.T, table string) {
			clustertest.RunQuery(t, api, "DROP TABLE "+table)
			createTable(t, table)
			_, err := api.UndropTable(t.Context(), table, table+"_archive")
			require.NoError(t, err)
			postLine(t, table, "second").requireBatch(t)
			require.Equal(t, "1", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM "+table)))
			require.Equal(t, "1", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM "+table+"_archive")))
		},
		"extended": func(t *testing.T, table string) {
			clustertest.RunQuery(t, api, "ALTER TABLE "+table+" ADD COLUMN user_agent text")
			postLine(t, table, "second").requireBatch(t)
			require.Equal(t, "2|1", formatRows(clustertest.RunQuery(t, api, "SELECT count(*), count(user_agent) FROM "+table)))
		},
		"generated": func(t *testing.T, table string) {
			clustertest.RunQuery(t, api, "ALTER TABLE "+table+" ADD COLUMN ratio bigint GENERATED ALWAYS AS (1 / (response_bytes - 999)) STORED")
			failingLine := strings.Replace(combinedLogLine, " 1000 ", " 999 ", 1)
			sendPost(t, cluster.ListWorkers()[0].HTTP+"/v1/tables/"+table+"/batches?log_format=combined", failingLine, newCSVHeaders("second")).
				requireError(t, http.StatusBadRequest, "invalid_input", "ratio")
		},
	} {
		// A heartbeat may refresh the worker's cache in one round, but not in all.
		for round := range 3 {
			table := fmt.Sprintf("%s_%d", name, round)
			t.Run(table, func(t *testing.T) {
				createTable(t, table)
				postLine(t, table, "first").requireBatch(t)
				test(t, table)
			})
		}
	}
}

func TestBatchThatNamesAnotherDefinitionIsConflict(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	newRequest := func() client.BatchRequest {
		table, err := api.GetTable(t.Context(), "requests")
		require.NoError(t, err)
		request := newSampleBatch("s")
		request.Definition = table.Definition
		return request
	}
	writeRequest := func(request client.BatchRequest) error {
		_, err := api.WriteBatch(t.Context(), request)
		return err
	}
	oldRequest := newRequest()
	require.NoError(t, writeRequest(oldRequest))
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN first text")
	require.Equal(t, "conflict", client.GetErrorCode(writeRequest(oldRequest)))
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN second text")
	require.NoError(t, writeRequest(newRequest()))
	require.Equal(t, "6", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
}
