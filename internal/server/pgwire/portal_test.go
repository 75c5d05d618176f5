package pgwire

import (
	"testing"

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
