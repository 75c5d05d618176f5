package main

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// JSON writes an ampersand as six bytes, so the SQL alone, like the parameter, exceeds the 2 MiB of a request.
func TestReceiptWithALargeParameterIsVerified(t *testing.T) {
	t.Parallel()
	coordinator := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2}).ListCoordinators()[0]
	cli := &commandLine{t: t, servers: coordinator.HTTP}
	cli.requireSuccess("query", "CREATE TABLE requests (url text)")
	cli.requireSuccess("query", "INSERT INTO requests VALUES ('/a'), ('/b')")
	config, err := pgconn.ParseConfig("postgres://analyst@" + coordinator.Postgres)
	require.NoError(t, err)
	var notice string
	config.OnNotice = func(_ *pgconn.PgConn, received *pgconn.Notice) { notice = received.Message }
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer connection.Close(t.Context())

	element := strings.Repeat("&", 40_000)
	text := "SELECT count(*) FROM requests WHERE url = ANY($1::text[]) -- " + strings.Repeat(element, 10)
	array := "{/a" + strings.Repeat(","+element, 10) + "}"
	result := connection.ExecParams(t.Context(), text, [][]byte{[]byte(array)}, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, "1", string(result.Rows[0][0]))
	cli.requireOutput("matches", "receipt", "verify", findSubmatch(t, `receipt=(\w+)`, notice))
}
