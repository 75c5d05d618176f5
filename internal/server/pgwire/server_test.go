package pgwire

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

var (
	testTime  = time.Date(2021, 9, 5, 4, 0, 0, 500_000_000, time.UTC)
	testTable = &schema.Table{ID: 1, Name: "t", Columns: []schema.Column{
		{ID: 1, Name: "ts", Type: value.Timestamp}, {ID: 2, Name: "url", Type: value.Text}, {ID: 3, Name: "size", Type: value.Bigint},
	}}
	testRecords = [][]value.Value{
		{value.NewInt(testTime.UnixMicro()), value.New(""), value.NewInt(math.MinInt64)},
		{value.NewInt(testTime.UnixMicro()), value.New(""), value.NewInt(math.MinInt64)},
		{{}, value.New("/a"), value.NewInt(10_000)},
		{{}, {}, {}},
	}
)

// memoryExecutor answers queries on testRecords. A query on the table "blocked"
// sends to blocked, and then waits to receive from it or to be canceled.
type memoryExecutor struct {
	blocked chan struct{}
	// schemaChanges receives the text of each schema change. One that names the table "missing" fails instead.
	schemaChanges chan string
	isRevoked     atomic.Bool
}

func (e *memoryExecutor) Authorize() error {
	if e.isRevoked.Load() {
		return errcode.New(errcode.Unauthenticated, "the token is not valid")
	}
	return nil
}

func (*memoryExecutor) RedactError(err error) error { return err }

func (*memoryExecutor) RunDescription(ctx context.Context, request Request, describe func(context.Context) error) error {
	if request.Timeout == 0 {
		return describe(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	return describe(ctx)
}

func (*memoryExecutor) ListTables(context.Context) ([]*schema.Table, error) {
	return []*schema.Table{testTable}, nil
}

func (e *memoryExecutor) OpenCatalog(context.Context, Request, *sql.Select) (sql.Catalog, func(), error) {
	return e, func() {}, nil
}

func (*memoryExecutor) FindRelation(_ context.Context, name string) (*sql.Table, *schema.View, error) {
	if name != testTable.Name && name != "blocked" {
		return nil, nil, errcode.New(errcode.NotFound, "table %q does not exist", name)
	}
	return &sql.Table{Schema: testTable}, nil, nil
}

func (e *memoryExecutor) Execute(ctx context.Context, request Request) (*Result, error) {
	query, isSelect := request.Statement.(*sql.Select)
	if !isSelect && strings.Contains(request.SQL, "missing") {
		return nil, errcode.New(errcode.NotFound, "table missing does not exist")
	} else if !isSelect {
		e.schemaChanges <- strings.TrimSpace(request.SQL)
		return &Result{}, nil
	}
	if query.GetTableName() == "blocked" {
		e.blocked <- struct{}{}
		select {
		case <-e.blocked:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	bound, err := sql.Bind(context.Background(), query, sql.Environment{
		Catalog: e, Now: testTime, Zone: request.Zone, LiteralZone: request.LiteralZone, Parameters: request.Parameters,
		RunSubquery: func(_ context.Context, subquery *plan.Query) ([][]value.Value, error) {
			return plantest.Evaluate(subquery, testRecords)
		},
	})
	if err != nil {
		return nil, err
	}
	if bound.Query != nil {
		bound.Rows, err = plantest.Evaluate(bound.Query, testRecords)
	}
	return &Result{Columns: bound.Columns, Rows: bound.Rows, Notice: "snapshot " + request.Snapshot + ", timeout " + request.Timeout.String()}, err
}

type testServer struct {
	*Server
	executor *memoryExecutor
	notices  []string
}

func startServer(t *testing.T, config Config) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	executor := &memoryExecutor{blocked: make(chan struct{}), schemaChanges: make(chan string, 16)}
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	if config.Authenticate == nil {
		config.Authenticate = func(password string) (Executor, error) {
			if config.NeedsPassword && password != "secret" {
				return nil, errcode.New(errcode.Unauthenticated, "unknown token")
			}
			return executor, nil
		}
	}
	server := &testServer{Server: Serve(link.New(0).WrapListener(listener), config), executor: executor}
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	return server
}

func (s *testServer) dial(t *testing.T, options string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig("postgres://analyst@" + s.listener.Addr().String() + "/shardstat?" + options)
	require.NoError(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { s.notices = append(s.notices, notice.Message) }
	return pgx.ConnectConfig(t.Context(), config)
}

func (s *testServer) connect(t *testing.T, options string) *pgx.Conn {
	connection, err := s.dial(t, options)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(t.Context()) })
	return connection
}

func requireState(t *testing.T, expected string, err error) {
	t.Helper()
	var postgresErr *pgconn.PgError
	require.ErrorAs(t, err, &postgresErr)
	require.Equal(t, expected, postgresErr.Code, err)
}

// queryText runs statements in the simple protocol, and returns the first cell of the last one.
func queryText(t *testing.T, connection *pgx.Conn, statements string) string {
	results, err := connection.PgConn().Exec(t.Context(), statements).ReadAll()
	require.NoError(t, err)
	return string(results[len(results)-1].Rows[0][0])
}

func TestEveryQueryModeGivesTheSameRows(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "timezone=Asia/Kathmandu&max_protocol_version=3.2")
	type group struct {
		URL, Sum *string
		Latest   *time.Time
		Count    int64
	}
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		rows, _ := connection.Query(t.Context(), "SELECT url, sum(size), max(ts), count(*) FROM t WHERE ts IS NULL OR ts = $1 AND url <> $2 GROUP BY 1 LIMIT $3",
			mode, testTime, "it's", 5)
		groups, err := pgx.CollectRows(rows, pgx.RowToStructByPos[group])
		require.NoError(t, err, mode)
		require.True(t, groups[0].Latest.Equal(testTime), mode)
		groups[0].Latest = nil
		require.Equal(t, []group{{new(""), new("-18446744073709551616"), nil, 2}, {new("/a"), new("10000"), nil, 1}, {Count: 1}}, groups, mode)
	}
}

func TestSettingsFollowTransactionBlocks(t *testing.T) {
	server := startServer(t, Config{})
	connection := server.connect(t, "options=-c%20TimeZone%3DAmerica/Santiago")
	for _, test := range [][2]string{
		{"", "2021-09-05 01:00:00.5-03"},
		{"BEGIN; SET TIME ZONE 'UTC'; ROLLBACK", "2021-09-05 01:00:00.5-03"},
		{"BEGIN; SET TIME ZONE 'asia/kathmandu'; SET LOCAL timezone = UTC", "2021-09-05 04:00:00.5+00"},
		{"COMMIT", "2021-09-05 09:45:00.5+05:45"},
		{"RESET ALL", "2021-09-05 01:00:00.5-03"},
	} {
		require.Equal(t, test[1], queryText(t, connection, test[0]+"; SELECT now()"), test[0])
		require.Equal(t, queryText(t, connection, "SHOW timezone"), connection.PgConn().ParameterStatus("TimeZone"))
	}
	server.notices = nil
	queryText(t, connection, "SET shardstat.snapshot = 7; SET statement_timeout = '2min'; SELECT 1; SET client_min_messages = warning; SELECT 2")
	require.Equal(t, []string{"snapshot 7, timeout 2m0s"}, server.notices)
}

func TestErrorsHaveStatesAndKeepTheSession(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "")
	for text, state := range map[string]string{
		"SELEC":                        "42601",
		"SELECT 1; SELECT 2":           "42601",
		"SELECT bit_or(size) FROM t":   "0A000",
		"SELECT min(uri) FROM t":       "42703",
		"SELECT count(*) FROM missing": "42P01",
		"SET TIME ZONE 'Mars/Olympus'": "22023",
		"SET client_encoding = LATIN1": "22023",
		"SHOW work_mem":                "42704",
	} {
		rows, _ := connection.Query(t.Context(), text)
		rows.Close()
		requireState(t, state, rows.Err())
		require.NoError(t, connection.Ping(t.Context()))
	}
	requireState(t, invalidBinaryValue, connection.PgConn().ExecParams(t.Context(), "SELECT $1::bigint", [][]byte{{1}}, nil, []int16{1}, nil).Read().Err)
	requireState(t, protocolViolation, connection.PgConn().ExecParams(t.Context(), "SELECT $2", [][]byte{{1}}, nil, nil, nil).Read().Err)
}

func TestPortalsSuspendAndErrorsSkipToSync(t *testing.T) {
	frontend := startServer(t, Config{}).connect(t, "").PgConn().Frontend()
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "SELECT DISTINCT url FROM t"}, &pgproto3.Bind{DestinationPortal: "p"},
		&pgproto3.Execute{Portal: "p", MaxRows: 2}, &pgproto3.Execute{Portal: "p", MaxRows: 2},
		&pgproto3.Execute{Portal: "missing"}, &pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Sync{},
	} {
		frontend.Send(message)
	}
	require.NoError(t, frontend.Flush())
	for _, expected := range []pgproto3.BackendMessage{
		&pgproto3.ParseComplete{}, &pgproto3.BindComplete{}, &pgproto3.NoticeResponse{}, &pgproto3.DataRow{}, &pgproto3.DataRow{},
		&pgproto3.PortalSuspended{}, &pgproto3.DataRow{}, &pgproto3.CommandComplete{}, &pgproto3.ErrorResponse{}, &pgproto3.ReadyForQuery{},
	} {
		actual, err := frontend.Receive()
		require.NoError(t, err)
		require.IsType(t, expected, actual)
	}
}

func TestOversizedMessageIsRefusedBeforeItsBody(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	encoded, err := (&pgproto3.Query{String: strings.Repeat(" ", MaxMessageBytes)}).Encode(nil)
	require.NoError(t, err)
	_, err = connection.Conn().Write(encoded[:5])
	require.NoError(t, err)
	_, err = connection.ReceiveMessage(t.Context())
	requireState(t, programLimitExceeded, err)
}

// startBlockedQuery returns once the query has reached the executor.
func startBlockedQuery(t *testing.T, server *testServer, connection *pgx.Conn) <-chan error {
	outcome := make(chan error, 1)
	go func() { outcome <- connection.PgConn().Exec(t.Context(), "SELECT count(*) FROM blocked").Close() }()
	<-server.executor.blocked
	return outcome
}

func TestCancelNeedsTheSessionKey(t *testing.T) {
	server := startServer(t, Config{})
	connection := server.connect(t, "")
	outcome := startBlockedQuery(t, server, connection)
	server.cancelStatement(&pgproto3.CancelRequest{ProcessID: connection.PgConn().PID()})
	server.executor.blocked <- struct{}{}
	require.NoError(t, <-outcome)

	outcome = startBlockedQuery(t, server, connection)
	require.NoError(t, connection.PgConn().CancelRequest(t.Context()))
	requireState(t, "57014", <-outcome)
	require.Equal(t, "1", queryText(t, connection, "SELECT 1"))
}

func TestDisconnectCancelsTheStatement(t *testing.T) {
	server := startServer(t, Config{})
	hijacked, err := server.connect(t, "").PgConn().Hijack()
	require.NoError(t, err)
	hijacked.Frontend.Send(&pgproto3.Query{String: "SELECT count(*) FROM blocked"})
	require.NoError(t, hijacked.Frontend.Flush())
	<-server.executor.blocked
	hijacked.Frontend.Send(&pgproto3.Terminate{})
	require.NoError(t, hijacked.Frontend.Flush())
	// Closing one direction leaves the reply readable.
	require.NoError(t, hijacked.Conn.(*net.TCPConn).CloseWrite())
	defer hijacked.Conn.Close()
	message, err := hijacked.Frontend.Receive()
	require.NoError(t, err)
	require.Equal(t, "57014", message.(*pgproto3.ErrorResponse).Code)
}

func TestShutdownFinishesRunningStatements(t *testing.T) {
	server := startServer(t, Config{})
	idle := server.connect(t, "")
	outcome := startBlockedQuery(t, server, server.connect(t, ""))
	go server.Shutdown(t.Context())
	_, err := idle.PgConn().ReceiveMessage(t.Context())
	requireState(t, adminShutdown, err)
	server.executor.blocked <- struct{}{}
	require.NoError(t, <-outcome)
}

func TestShutdownDuringTheStartupIsNoProtocolViolation(t *testing.T) {
	server := startServer(t, Config{})
	connection, err := net.Dial("tcp", server.listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	frontend := pgproto3.NewFrontend(connection, connection)
	frontend.Send(&pgproto3.SSLRequest{})
	require.NoError(t, frontend.Flush())
	_, err = connection.Read(make([]byte, 1)) // The server now waits for the startup message.
	require.NoError(t, err)
	go server.Shutdown(t.Context())
	message, err := frontend.Receive()
	require.NoError(t, err)
	require.Equal(t, adminShutdown, message.(*pgproto3.ErrorResponse).Code)
}

func TestTLSAndPasswordAreRequired(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	server := startServer(t, Config{NeedsPassword: true, TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}})
	_, err := server.dial(t, "sslmode=disable&password=secret")
	requireState(t, invalidAuthorization, err)
	_, err = server.dial(t, "sslmode=require&password=wrong")
	requireState(t, "28P01", err)
	require.Equal(t, "4", queryText(t, server.connect(t, "sslmode=require&password=secret"), "SELECT count(*) FROM t"))
}

func TestFloatDigitsThatWouldRoundAreRefused(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "extra_float_digits=2")
	require.Equal(t, "2", queryText(t, connection, "SHOW extra_float_digits"))
	for _, text := range []string{"1", "2", "3"} {
		require.Equal(t, text, queryText(t, connection, "SET extra_float_digits = "+text+"; SHOW extra_float_digits"))
	}
	for _, text := range []string{"0", "-3", "4", "many"} {
		_, err := connection.Exec(t.Context(), "SET extra_float_digits = "+text)
		requireState(t, "22023", err)
	}
}
