package daemon_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

func TestNoPartOfARequestIsIgnoredOrReplaced(t *testing.T) {
	cluster, api := startCluster(t, localcluster.Config{})
	base := cluster.ListCoordinators()[0].HTTP
	sendParameter := func(t *testing.T, parameter string) response {
		return sendPost(t, base+"/v1/query", `{"sql": "SELECT $1::text", "parameters": [`+parameter+`]}`, nil)
	}
	t.Run("parameters", func(t *testing.T) {
		for _, parameter := range []string{`{"value": "a"}`, `null`, `{"text": null}`, `{"text": "a", "is_null": true}`, `{"elements": [{}]}`, `{"type": 200}`} {
			sendParameter(t, parameter).requireError(t, http.StatusBadRequest, "invalid_input", "malformed parameters")
		}
		answer, err := api.Query(t.Context(), client.QueryRequest{SQL: "SELECT $1 || $2", Parameters: []byte(`[{}, {"text": "null"}]`)})
		require.NoError(t, err)
		require.Equal(t, "null", *answer.Rows[0][0])
	})
	t.Run("unread inputs", func(t *testing.T) {
		sendPost(t, base+"/v1/query?snapshot=invoice", `{"sql": "SELECT 1"}`, nil).requireError(t, http.StatusBadRequest, "invalid_input", "snapshot")
		sendPost(t, base+"/v1/tables/requests/purge", `{"dry_run": true}`, nil).requireError(t, http.StatusBadRequest, "invalid_input", "dry_run")
	})
	t.Run("encoding", func(t *testing.T) {
		const latin1SQL = "SELECT 'M\xfcller'"
		sendPost(t, base+"/v1/query", `{"sql": "`+latin1SQL+`"}`, nil).requireError(t, http.StatusBadRequest, "invalid_input", "UTF-8")
		_, err := api.Query(t.Context(), client.QueryRequest{SQL: latin1SQL})
		require.ErrorContains(t, err, "UTF-8")
		_, err = api.Export(t.Context(), client.ExportRequest{SQL: latin1SQL}, io.Discard)
		require.ErrorContains(t, err, "UTF-8")
	})
}

func TestExportRefusesAProtocolThatCannotReportItsFailure(t *testing.T) {
	cluster, _ := startCluster(t, localcluster.Config{})
	connection, err := net.Dial("tcp", strings.TrimPrefix(cluster.ListWorkers()[0].HTTP, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	const body = `{"sql": "SELECT 1"}`
	_, err = fmt.Fprintf(connection, "POST /v1/export HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	require.NoError(t, err)
	reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.Equal(t, http.StatusBadRequest, reply.StatusCode)
}
