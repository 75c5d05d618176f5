package pgwire

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func TestSuspendedPortalEndsWithItsTransactionOrSavepoint(t *testing.T) {
	server := startServer(t, Config{})
	for _, example := range []struct{ before, after, expectedState string }{
		{"BEGIN", "SELECT 1", ""},
		{"BEGIN", "SELECT 1 / 0", inFailedTransaction},
		{"BEGIN", "COMMIT; BEGIN", undefinedPortal},
		{"BEGIN", "ROLLBACK; BEGIN", undefinedPortal},
		{"BEGIN", "SAVEPOINT a; ROLLBACK TO a", ""},
		{"BEGIN; SAVEPOINT a", "ROLLBACK TO a", undefinedPortal},
		{"BEGIN; SAVEPOINT a", "RELEASE a; SAVEPOINT b; ROLLBACK TO b", ""},
		{"BEGIN; SAVEPOINT a; SAVEPOINT b", "RELEASE b; ROLLBACK TO a", undefinedPortal},
	} {
		connection := server.connect(t, "").PgConn()
		_, err := connection.Exec(t.Context(), example.before).ReadAll()
		require.NoError(t, err)
		fetchRow := &pgproto3.Execute{Portal: "p", MaxRows: 1}
		require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Query: "SELECT DISTINCT url FROM t"}, &pgproto3.Bind{DestinationPortal: "p"}, fetchRow))
		_, err = connection.Exec(t.Context(), example.after).ReadAll()
		require.Equal(t, example.expectedState == inFailedTransaction, err != nil, "%v: %v", example, err)
		state := ""
		if failure := exchangeMessages(t, connection, fetchRow); failure != nil {
			state = failure.Code
		}
		require.Equal(t, example.expectedState, state, example)
	}
}

func TestBindDoesNotReplaceANamedPortal(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	parse, bind := &pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Bind{DestinationPortal: "p"}
	require.Nil(t, exchangeMessages(t, connection, parse, &pgproto3.Bind{}, &pgproto3.Bind{}, bind, &pgproto3.Close{ObjectType: 'P', Name: "p"}, bind))
	failure := exchangeMessages(t, connection, parse, bind, bind)
	require.NotNil(t, failure)
	require.Equal(t, duplicatePortal, failure.Code)
}

func TestPortalUsesTheTimeZoneOfItsFirstExecute(t *testing.T) {
	server := startServer(t, Config{})
	for _, example := range []struct{ text, expected string }{
		{"SELECT count(*) FROM t WHERE ts::date = '2021-09-04'", "2"},
		{"SELECT max(ts::date) FROM t WHERE ts > '2021-09-05 02:00Z'", "2021-09-04"},
		{"SHOW TimeZone", "America/Denver"},
		{"SELECT count(*) FROM t WHERE ts > '2021-09-05 02:00'", "2"},
		{"SELECT count(*) FROM t WHERE ts > ANY (ARRAY['2021-09-05 02:00']::timestamptz[])", "2"},
		{"SELECT count(*) FROM t WHERE ts < ANY (ARRAY['2000-01-01'::text]::timestamptz[])", "0"},
		{"SELECT (SELECT count(*) FROM t WHERE ts > timestamptz '2021-09-05')", "2"},
	} {
		for _, afterBind := range []pgproto3.FrontendMessage{&pgproto3.Describe{ObjectType: 'P', Name: "p"}, &pgproto3.Flush{}} {
			connection := server.connect(t, "").PgConn()
			require.NoError(t, connection.Exec(t.Context(), "BEGIN").Close())
			require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Query: example.text}, &pgproto3.Bind{DestinationPortal: "p"}, afterBind))
			require.NoError(t, connection.Exec(t.Context(), "SET TIME ZONE 'America/Denver'").Close())
			connection.Frontend().Send(&pgproto3.Execute{Portal: "p"})
			connection.Frontend().Send(&pgproto3.Sync{})
			require.NoError(t, connection.Frontend().Flush())
			require.Equal(t, example.expected, receiveCellOrState(t, connection), example.text)
		}
	}
}

func TestParameterThatDependsOnTheTimeZoneOfBindIsRefusedInAnotherZone(t *testing.T) {
	server := startServer(t, Config{})
	for _, example := range []struct{ operand, parameter, expected string }{
		{"$1", "2021-09-05 02:00", featureNotSupported}, {"ANY ($1)", "{2021-09-05}", featureNotSupported},
		{"$1", "2021-09-05 02:00Z", "2"}, {"$1::text::timestamptz", "2021-09-05 02:00", "0"},
	} {
		connection := server.connect(t, "").PgConn()
		require.NoError(t, connection.Exec(t.Context(), "BEGIN").Close())
		require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Query: "SELECT count(*) FROM t WHERE ts > " + example.operand},
			&pgproto3.Bind{DestinationPortal: "p", Parameters: [][]byte{[]byte(example.parameter)}}))
		require.NoError(t, connection.Exec(t.Context(), "SET TIME ZONE 'America/Denver'").Close())
		connection.Frontend().Send(&pgproto3.Execute{Portal: "p"})
		connection.Frontend().Send(&pgproto3.Sync{})
		require.NoError(t, connection.Frontend().Flush())
		require.Equal(t, example.expected, receiveCellOrState(t, connection), example)
	}
}

func TestPreparedLiteralKeepsTheTimeZoneOfParse(t *testing.T) {
	const midnightInUTC, midnightInDenver = "2021-09-04 18:00:00-06", "2021-09-05 00:00:00-06"
	server := startServer(t, Config{})
	for item, expected := range map[string]string{
		"timestamptz '2021-09-05'":                          midnightInUTC,
		"('{2021-09-05}'::timestamptz[])[1]":                midnightInUTC,
		"'2021-09-05'::text::timestamptz":                   midnightInDenver,
		"date '2021-09-05'::timestamptz":                    midnightInDenver,
		"date_trunc('day', timestamptz '2021-09-06 03:00')": midnightInDenver,

		"(SELECT (SELECT timestamptz '2021-09-05' WHERE n = 1) FROM generate_series(1, 1) n)": midnightInUTC,
	} {
		connection := server.connect(t, "").PgConn()
		require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Name: "s", Query: "SELECT " + item + ", $1::timestamptz"}))
		require.NoError(t, connection.Exec(t.Context(), "SET TIME ZONE 'America/Denver'").Close())
		result := connection.ExecPrepared(t.Context(), "s", [][]byte{[]byte("2021-09-05")}, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, expected, string(result.Rows[0][0]), item)
		require.Equal(t, midnightInDenver, string(result.Rows[0][1]))
	}
}

// receiveCellOrState returns the first cell of the next row, or the SQLSTATE of an error that precedes it.
func receiveCellOrState(t *testing.T, connection *pgconn.PgConn) string {
	for {
		reply, err := connection.ReceiveMessage(t.Context())
		require.NoError(t, err)
		switch reply := reply.(type) {
		case *pgproto3.DataRow:
			return string(reply.Values[0])
		case *pgproto3.ErrorResponse:
			return reply.Code
		case *pgproto3.ReadyForQuery:
			return ""
		}
	}
}

func TestAbortedTransactionPreparesOnlyItsEnd(t *testing.T) {
	server := startServer(t, Config{})
	for text, isAccepted := range map[string]bool{
		"SELECT 1": false, "SET TIME ZONE 'UTC'": false, "BEGIN": false, "RELEASE a": false, "COMMIT": true, "ROLLBACK": true, "ROLLBACK TO a": true,
	} {
		connection := server.connect(t, "").PgConn()
		require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Name: "s", Query: text}))
		require.Error(t, connection.Exec(t.Context(), "BEGIN; SAVEPOINT a; SELECT 1 / 0").Close())
		require.Equal(t, text == "SELECT 1", exchangeMessages(t, connection, &pgproto3.Describe{ObjectType: 'S', Name: "s"}) != nil, text)
		for _, message := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: text}, &pgproto3.Bind{PreparedStatement: "s"}} {
			if failure := exchangeMessages(t, connection, message); isAccepted {
				require.Nil(t, failure, text)
			} else {
				require.NotNil(t, failure, text)
				require.Equal(t, inFailedTransaction, failure.Code, text)
			}
		}
		require.Equal(t, isAccepted, exchangeMessages(t, connection, &pgproto3.Execute{}) == nil, text)
	}
}

func TestDescribeDoesNotFailForTheValueOfTheClock(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	for text, expected := range map[string]string{
		"SELECT count(*) FROM generate_series(now() - interval '24 months', now(), '1 month')": "25",
		"SELECT count(*) FROM generate_series('2021-09-05 03:59Z', now(), '1 second')":         "61",
		"SELECT count(*) FROM (VALUES (current_date - 800), (date 'today' - 800)) v":           "2",
		"SELECT 1 LIMIT date '2021-09-06' - current_date":                                      "1",
	} {
		_, err := connection.Prepare(t.Context(), "", text, nil)
		require.NoError(t, err, text)
		result := connection.ExecPrepared(t.Context(), "", nil, nil, nil).Read()
		require.NoError(t, result.Err, text)
		require.Equal(t, expected, string(result.Rows[0][0]), text)
	}
}

func TestDescribeAcceptsAnUnknownOriginOrOffset(t *testing.T) {
	server := startServer(t, Config{})
	for _, text := range []string{
		"SELECT date_bin('5 minutes', ts, $1), count(*) FROM t GROUP BY 1",
		"SELECT date_bin($1, ts, 'epoch'), date_trunc('day', $2::timestamptz) FROM t GROUP BY 1, 2",
		"SELECT * FROM (SELECT url FROM t OFFSET 1) s, generate_series(1, 2)",
	} {
		t.Run(text, func(t *testing.T) {
			_, err := server.connect(t, "").Prepare(t.Context(), "", text)
			require.NoError(t, err)
		})
	}
}
