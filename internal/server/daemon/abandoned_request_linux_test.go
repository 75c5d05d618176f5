package daemon_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestResumedNodeAppliesNoRequestOfAClosedConnection(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	coordinator, worker := cluster.ListCoordinators()[0], cluster.ListWorkers()[0]
	// To the node a half-close looks like a close, and it lets the test wait until the node has handled the request.
	abandonRequest := func(node localcluster.Node, connection net.Conn, send func() error) {
		defer connection.Close()
		cluster.PauseNode(node.ID)
		require.NoError(t, send())
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		cluster.ResumeNode(node.ID)
		_, _ = io.Copy(io.Discard, connection) // The node may reset the connection.
		require.Equal(t, "3", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
	}
	abandonPost := func(node localcluster.Node, path, contentType, body string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.HTTP+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", contentType)
		connection, err := net.Dial("tcp", request.Host)
		require.NoError(t, err)
		abandonRequest(node, connection, func() error { return request.Write(connection) })
	}
	writeSample(t, api, worker.ID)
	for range 10 {
		abandonPost(coordinator, "/v1/query", client.ContentTypeJSON, `{"sql": "DROP TABLE requests"}`)
		abandonPost(worker, "/v1/tables/requests/batches?dedup=content", client.ContentTypeCSV, sampleCSV)
		session, err := pgconn.Connect(t.Context(), "postgres://analyst@"+coordinator.Postgres+"?sslmode=disable")
		require.NoError(t, err)
		session.Frontend().Send(&pgproto3.Query{String: "DROP TABLE requests"})
		abandonRequest(coordinator, session.Conn(), session.Frontend().Flush)
	}
}
