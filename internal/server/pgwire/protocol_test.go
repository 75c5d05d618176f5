package pgwire

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestArrayParameterEqualsItsLiteral(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	const refused = ""
	for text, expected := range map[string]string{
		`{a, b}`: `{a,b}`, ` { "a" , "b" } `: `{a,b}`, `{a\,b}`: `{"a,b"}`, `{null,"null"}`: `{NULL,"null"}`, `{ }`: `{}`, "{\u00a0}": "{\u00a0}", "{\va}": "{a}",
		`{a,,b}`: refused, `{{a},{b}}`: refused, `[0:1]={a,b}`: refused, "{\xfc}": refused,
	} {
		result := connection.ExecParams(t.Context(), "SELECT $1::text[]", [][]byte{[]byte(text)}, nil, nil, nil).Read()
		if expected == refused {
			require.Error(t, result.Err, text)
			continue
		}
		require.NoError(t, result.Err, text)
		require.Equal(t, expected, string(result.Rows[0][0]), text)
	}
}

func TestBinaryParameterEqualsTheValueThatWasSent(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "timezone=Asia/Kathmandu")
	for _, constant := range []string{
		"0.00", "-1.500", "1e20", "0.000012300", "'NaN'::numeric", "0.1::real", "1e300::float8", "'-Infinity'::float8", "'-0'::float8", "true", "''::text",
		"interval '-1 month 2 days -00:00:00.5'", "interval '1 year -2 days 100:00:00'", "date '0001-01-01'", "time '23:59:59.999999'",
		"timestamp '1969-12-31 23:59:59.5'", "timestamptz '2024-01-01 00:00:00.000001'", "'10.1.2.3/8'::inet", "'::ffff:1.2.3.4'::inet",
		`ARRAY[' a', 'null', NULL, '', 'a\"b']`, "ARRAY[0.00, 1.10]", "'{}'::bigint[]",
	} {
		sent := connection.PgConn().ExecParams(t.Context(), "SELECT "+constant, nil, nil, nil, []int16{pgtype.BinaryFormatCode}).Read()
		require.NoError(t, sent.Err, constant)
		oids := []uint32{sent.FieldDescriptions[0].DataTypeOID}
		echoed := connection.PgConn().ExecParams(t.Context(), "SELECT $1", sent.Rows[0], oids, []int16{pgtype.BinaryFormatCode}, nil).Read()
		require.NoError(t, echoed.Err, constant)
		require.Equal(t, queryText(t, connection, "SELECT "+constant), string(echoed.Rows[0][0]), constant)
	}
	_, err := connection.Exec(t.Context(), "SELECT $1::bigint[]", [][]int64{{1}, {2}})
	require.ErrorContains(t, err, "dimension")
}

func TestInvalidUTF8IsRefused(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	_, err := connection.Exec(t.Context(), "SELECT 'M\xfcller'").ReadAll()
	requireState(t, "22021", err)
	for _, format := range []int16{pgtype.TextFormatCode, pgtype.BinaryFormatCode} {
		for _, text := range []string{"M\xfcller", "a\x00b"} {
			requireState(t, "22021", connection.ExecParams(t.Context(), "SELECT $1::text", [][]byte{[]byte(text)}, nil, []int16{format}, nil).Read().Err)
		}
	}
}

func TestStartupParametersOverrideOptions(t *testing.T) {
	server := startServer(t, Config{})
	options := "options=" + strings.ReplaceAll(url.QueryEscape(`-c TimeZone=Europe/Paris -ctimezone=Asia/Tokyo --application-name=a\ b\\`), "+", "%20")
	for range 20 {
		require.Equal(t, "Asia/Tokyo", queryText(t, server.connect(t, options), "SHOW timezone"))
		require.Equal(t, "UTC", queryText(t, server.connect(t, options+"&TimeZone=UTC"), "SHOW timezone"))
	}
	require.Equal(t, `a b\`, queryText(t, server.connect(t, options), "SHOW application_name"))
}

// columnExecutor answers every query with two rows of the current column, which take resultBytes.
type columnExecutor struct {
	memoryExecutor
	column atomic.Pointer[sql.Column]
}

const resultBytes = 10 << 20

func (e *columnExecutor) Execute(_ context.Context, request Request) (*Result, error) {
	return &Result{Columns: []sql.Column{*e.column.Load()}, Rows: [][]value.Value{{{}}, {{}}}}, request.ResultMemory.TryGrow(resultBytes)
}

func connectToColumnExecutor(t *testing.T, budget *memory.Budget) (*columnExecutor, *pgconn.PgConn) {
	executor := &columnExecutor{}
	executor.column.Store(&sql.Column{Name: "a", Type: value.Bigint})
	config := Config{Memory: budget, Authenticate: func(string) (Executor, error) { return executor, nil }}
	return executor, startServer(t, config).connect(t, "").PgConn()
}

// exchangeMessages sends messages and a Sync, and returns the error that the server reports, or nil.
func exchangeMessages(t *testing.T, connection *pgconn.PgConn, messages ...pgproto3.FrontendMessage) (failure *pgproto3.ErrorResponse) {
	for _, message := range append(messages, &pgproto3.Sync{}) {
		connection.Frontend().Send(message)
	}
	require.NoError(t, connection.Frontend().Flush())
	for {
		reply, err := connection.ReceiveMessage(t.Context())
		require.NoError(t, err)
		switch reply := reply.(type) {
		case *pgproto3.ErrorResponse:
			failure = new(*reply)
		case *pgproto3.ReadyForQuery:
			return failure
		}
	}
}

// pgJDBC describes only the first portal of a statement, and asyncpg only the statement.
func TestPreparedStatementKeepsItsColumns(t *testing.T) {
	bind := &pgproto3.Bind{PreparedStatement: "s"}
	for _, describe := range []*pgproto3.Describe{{ObjectType: 'P'}, {ObjectType: 'S', Name: "s"}} {
		for _, changed := range []sql.Column{{Name: "a", Type: value.Double}, {Name: "b", Type: value.Bigint}} {
			executor, connection := connectToColumnExecutor(t, nil)
			require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Name: "s", Query: "SELECT size AS a FROM t"}, bind, describe, &pgproto3.Execute{}))
			require.Nil(t, exchangeMessages(t, connection, bind, &pgproto3.Execute{}))
			executor.column.Store(&changed)
			failure := exchangeMessages(t, connection, bind, &pgproto3.Execute{})
			require.NotNil(t, failure)
			require.Equal(t, []string{featureNotSupported, "RevalidateCachedQuery"}, []string{failure.Code, failure.Routine})
		}
	}
}

func TestSentResultHoldsNoMemory(t *testing.T) {
	budget := memory.NewBudget(256 << 20)
	_, connection := connectToColumnExecutor(t, budget)
	_, err := connection.Exec(t.Context(), "BEGIN"+strings.Repeat("; SELECT 1", 20)).ReadAll()
	require.NoError(t, err)
	require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}))
	require.EqualValues(t, resultBytes, budget.GetReservedBytes(memory.Query))
	require.Nil(t, exchangeMessages(t, connection, &pgproto3.Execute{}))
	require.Zero(t, budget.GetReservedBytes(memory.Query))
}

func TestParametersOfOpenPortalsAreReserved(t *testing.T) {
	budget := memory.NewBudget(256 << 20)
	_, connection := connectToColumnExecutor(t, budget)
	messages := []pgproto3.FrontendMessage{&pgproto3.Parse{Query: "SELECT 1 = ANY($1)", ParameterOIDs: []uint32{pgtype.Int8ArrayOID}}}
	for index := range MaxPortals {
		messages = append(messages, &pgproto3.Bind{DestinationPortal: fmt.Sprint(index), Parameters: [][]byte{[]byte("{" + strings.Repeat("1,", 20_000) + "1}")}})
	}
	failure := exchangeMessages(t, connection, messages...)
	require.NotNil(t, failure)
	require.Equal(t, programLimitExceeded, failure.Code)
	require.Nil(t, exchangeMessages(t, connection, messages[:3]...))
}

func TestPipelineIsAnsweredBeforeItsSync(t *testing.T) {
	server := startServer(t, Config{})
	connection := server.connect(t, "").PgConn()
	frontend := connection.Frontend()
	frontend.Send(&pgproto3.Parse{Query: fmt.Sprintf("SELECT repeat('x', %d)", flushBytes/3)})
	for range 4 {
		frontend.Send(&pgproto3.Bind{})
		frontend.Send(&pgproto3.Execute{})
	}
	frontend.Send(&pgproto3.Terminate{}) // It discards what is still buffered.
	require.NoError(t, frontend.Flush())
	_, err := connection.ReceiveMessage(t.Context())
	require.NoError(t, err)
}
