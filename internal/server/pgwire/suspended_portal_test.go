package pgwire

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

var fetchOneRow = &pgproto3.Execute{Portal: "p", MaxRows: 1}

// openPortal starts a transaction, and fetches the first row of query from the portal p.
func openPortal(t *testing.T, connection *pgconn.PgConn, query string) {
	_, err := connection.Exec(t.Context(), "BEGIN").ReadAll()
	require.NoError(t, err)
	require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Query: query}, &pgproto3.Bind{DestinationPortal: "p"}, fetchOneRow))
}

func TestRevokedTokenLosesItsPortals(t *testing.T) {
	budget := memory.NewBudget(256 << 20)
	executor, connection := connectToColumnExecutor(t, budget)
	openPortal(t, connection, "SELECT 1")
	executor.isRevoked.Store(true)
	failure := exchangeMessages(t, connection, fetchOneRow)
	require.NotNil(t, failure)
	require.Equal(t, "28P01", failure.Code)
	require.Zero(t, budget.GetReservedBytes(memory.Query))

	_, err := connection.Exec(t.Context(), "ROLLBACK; SHOW TimeZone").ReadAll()
	requireState(t, "28P01", err)
}

type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.connections)
	return nil
}

// Other statements must not keep the portal alive, since a pool's health checks send some.
func TestPortalThatIsNotFetchedEndsItsSession(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		listener := pipeListener{connections: make(chan net.Conn, 1)}
		server := Serve(listener, Config{
			Logger: slog.New(slog.DiscardHandler), Authenticate: func(string) (Executor, error) { return new(memoryExecutor), nil },
		})
		defer server.Shutdown(t.Context())
		config, err := pgconn.ParseConfig("postgres://analyst@127.0.0.1/shardstat?sslmode=disable")
		require.NoError(t, err)
		config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			listener.connections <- serverEnd
			return clientEnd, nil
		}
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer connection.Conn().Close()

		openPortal(t, connection, "SELECT DISTINCT url FROM t")
		time.Sleep(writeTimeout - time.Second)
		require.Nil(t, exchangeMessages(t, connection, fetchOneRow))
		fetchTime := time.Now()
		time.Sleep(writeTimeout - time.Second)
		_, err = connection.Exec(t.Context(), "SELECT 1").ReadAll()
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err = connection.ReceiveMessage(ctx)
		requireState(t, idleInTransactionTimeout, err)
		require.Equal(t, writeTimeout, time.Since(fetchTime))
	})
}

func TestPortalRefusesFetchesAfterACanceledOne(t *testing.T) {
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	go io.Copy(io.Discard, clientEnd) //nolint:errcheck // It ends with the pipe.
	s := newSession(&Server{}, serverEnd)
	s.executor = new(memoryExecutor)
	var err error
	s.settings, err = newInitialSettings(nil)
	require.NoError(t, err)
	row := []value.Value{value.New(value.Key(strings.Repeat("x", flushBytes)))}
	result := &Result{Columns: []sql.Column{{Name: "url", Type: value.Text}}, Rows: [][]value.Value{row, row, row}}
	suspended := &portal{parsed: sql.Parsed{Statement: &sql.Select{}}, hasExecuted: true, result: result}

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, s.executePortal(canceled, suspended, 2), context.Canceled)
	err = s.executePortal(t.Context(), suspended, 0)
	require.Error(t, err)
	require.Equal(t, "55000", getSQLState(err))
}
