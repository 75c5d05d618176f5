package pgwire

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
)

func TestDisconnectAfterALongPipelineCancelsTheStatement(t *testing.T) {
	server := startServer(t, Config{})
	hijacked, err := server.connect(t, "").PgConn().Hijack()
	require.NoError(t, err)
	defer hijacked.Conn.Close()
	hijacked.Frontend.Send(&pgproto3.Query{String: "SELECT count(*) FROM blocked"})
	require.NoError(t, hijacked.Frontend.Flush())
	<-server.executor.blocked
	hijacked.Frontend.Send(&pgproto3.Query{String: strings.Repeat(" ", (readAheadChunks+2)*chunkBytes)})
	require.NoError(t, hijacked.Frontend.Flush())
	require.NoError(t, hijacked.Conn.(*net.TCPConn).CloseWrite())
	require.NoError(t, hijacked.Conn.SetReadDeadline(time.Now().Add(time.Minute)))
	message, err := hijacked.Frontend.Receive()
	require.NoError(t, err)
	require.Equal(t, "57014", message.(*pgproto3.ErrorResponse).Code)
}

func TestPreparedStatementsHoldOnlyTheirText(t *testing.T) {
	const statementCount = 100
	budget, text := memory.NewBudget(1<<30), "SELECT 'a' IN ("+strings.Repeat("'/objects/1234', ", 120)+"'')"
	connection := startServer(t, Config{Memory: budget}).connect(t, "").PgConn()
	for index := range statementCount {
		require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Name: fmt.Sprint(index), Query: text}))
	}
	require.Less(t, budget.GetReservedBytes(memory.SQL), int64(2*statementCount*len(text)))
	require.Equal(t, [][][]byte{{[]byte("f")}}, connection.ExecPrepared(t.Context(), "7", nil, nil, nil).Read().Rows)
}

func TestPoolsCanResetPreparedStatements(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "")
	require.Equal(t, "Asia/Tokyo", queryText(t, connection, "SET timezone = 'Asia/Tokyo'; SHOW timezone"))
	for _, reset := range []string{"DISCARD ALL", "DEALLOCATE ALL", "DISCARD ALL"} {
		require.Nil(t, exchangeMessages(t, connection.PgConn(), &pgproto3.Parse{Name: "s", Query: "SELECT 1"}))
		results, err := connection.PgConn().Exec(t.Context(), reset).ReadAll()
		require.NoError(t, err)
		require.Equal(t, reset, results[0].CommandTag.String())
	}
	require.Equal(t, "UTC", queryText(t, connection, "SHOW timezone"))
}
