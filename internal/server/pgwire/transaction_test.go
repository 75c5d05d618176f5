package pgwire

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// getOutcome returns the SQLSTATE of err, or else the last command tag.
func getOutcome(t *testing.T, results []*pgconn.Result, err error) string {
	if postgresErr, isFailure := errors.AsType[*pgconn.PgError](err); isFailure {
		return postgresErr.Code
	}
	require.NoError(t, err)
	return results[len(results)-1].CommandTag.String()
}

func TestSchemaChangeTakesEffectOnlyAtCommit(t *testing.T) {
	// Messages and their outcomes are separated by "|".
	for _, test := range []struct {
		messages, outcomes string
		changeCount        int
	}{
		{"DROP TABLE t", "DROP TABLE", 1},
		{"DROP TABLE missing", "42P01", 0},
		{"BEGIN|DROP TABLE t|COMMIT", "BEGIN|DROP TABLE|COMMIT", 1},
		{"BEGIN|DROP TABLE t|ROLLBACK", "BEGIN|DROP TABLE|ROLLBACK", 0},
		{"BEGIN|DROP TABLE t", "BEGIN|DROP TABLE", 0},
		{"BEGIN|DROP TABLE missing|COMMIT|SELECT 1", "BEGIN|DROP TABLE|42P01|SELECT 1", 0},
		{"BEGIN|DROP TABLE t|SELECT 1|SELECT 1|COMMIT", "BEGIN|DROP TABLE|0A000|25P02|ROLLBACK", 0},
		{"BEGIN|SELEC|DROP TABLE t|COMMIT", "BEGIN|42601|25P02|ROLLBACK", 0},
		{"DROP TABLE t; SELECT count(*) FROM missing", "0A000", 0},
		{"DROP TABLE t; COMMIT; DROP TABLE t", "DROP TABLE", 2},
		{"DROP TABLE t; BEGIN|ROLLBACK", "BEGIN|ROLLBACK", 0},
		{"BEGIN READ ONLY; DROP TABLE t; ROLLBACK|ROLLBACK|DROP TABLE t", "25006|ROLLBACK|DROP TABLE", 1},
		{"BEGIN|SET TRANSACTION READ ONLY|RESET ALL|DROP TABLE t", "BEGIN|SET|RESET|25006", 0},
		{"SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY|DROP TABLE t", "SET|25006", 0},
		{"SET default_transaction_read_only = on|BEGIN READ WRITE; DROP TABLE t; COMMIT", "SET|COMMIT", 1},
		{"BEGIN|SAVEPOINT s|DROP TABLE t|RELEASE s|COMMIT", "BEGIN|SAVEPOINT|DROP TABLE|RELEASE|COMMIT", 1},
		{"BEGIN|SAVEPOINT s|DROP TABLE t|ROLLBACK TO SAVEPOINT s|COMMIT", "BEGIN|SAVEPOINT|DROP TABLE|ROLLBACK|COMMIT", 0},
		{"BEGIN|SAVEPOINT s|SELEC|RELEASE s|ROLLBACK TO s|DROP TABLE t|COMMIT", "BEGIN|SAVEPOINT|42601|25P02|ROLLBACK|DROP TABLE|COMMIT", 1},
		{"BEGIN|SAVEPOINT a|SAVEPOINT b|RELEASE a|ROLLBACK TO b|COMMIT|SAVEPOINT a", "BEGIN|SAVEPOINT|SAVEPOINT|RELEASE|3B001|ROLLBACK|25P01", 0},
		{"CLOSE ALL; UNLISTEN *", "UNLISTEN", 0},
	} {
		server := startServer(t, Config{})
		connection := server.connect(t, "").PgConn()
		var outcomes []string
		for message := range strings.SplitSeq(test.messages, "|") {
			results, err := connection.Exec(t.Context(), message).ReadAll()
			outcomes = append(outcomes, getOutcome(t, results, err))
		}
		require.Equal(t, test.outcomes, strings.Join(outcomes, "|"), test.messages)
		require.Len(t, server.executor.schemaChanges, test.changeCount, test.messages)
	}
}

func TestStatementsBeforeSyncAreOneTransaction(t *testing.T) {
	server := startServer(t, Config{})
	connection := server.connect(t, "")
	var batch pgconn.Batch
	for _, text := range []string{"SET timezone = 'Asia/Tokyo'", "DROP TABLE t", "SELEC"} {
		batch.ExecParams(text, nil, nil, nil, nil)
	}
	_, err := connection.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
	requireState(t, "42601", err)
	require.Empty(t, server.executor.schemaChanges)
	require.Equal(t, "UTC", queryText(t, connection, "SHOW timezone"))

	requireState(t, "42P01", connection.PgConn().ExecParams(t.Context(), "DROP TABLE missing", nil, nil, nil, nil).Read().Err)
	require.NoError(t, connection.PgConn().ExecParams(t.Context(), "DROP TABLE t", nil, nil, nil, nil).Read().Err)
	require.Equal(t, "DROP TABLE t", <-server.executor.schemaChanges)
}

func TestSettingsFollowImplicitTransactions(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "target_session_attrs=read-write")
	require.Equal(t, "Asia/Tokyo", queryText(t, connection, "SET LOCAL timezone = 'Asia/Tokyo'; SHOW timezone"))
	require.Equal(t, "UTC", queryText(t, connection, "SHOW timezone"))
	_, err := connection.PgConn().Exec(t.Context(), "SET timezone = 'Asia/Tokyo'; SELECT min(uri) FROM t").ReadAll()
	requireState(t, "42703", err)
	require.Equal(t, "UTC", queryText(t, connection, "SHOW timezone"))
}

func TestNamedParseKeepsUnnamedStatement(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	for _, name := range []string{"", "named"} {
		_, err := connection.Prepare(t.Context(), name, "SELECT 1", nil)
		require.NoError(t, err)
	}
	require.NoError(t, connection.ExecPrepared(t.Context(), "", nil, nil, nil).Read().Err)
}

func TestCommandTagFollowsTheSpellingAsInPostgres(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	for _, example := range []struct{ text, expectedOutcome string }{
		{"RESET ALL", "RESET"}, {"RESET TIME ZONE", "RESET"}, {"SET timezone TO DEFAULT", "SET"},
		{"START TRANSACTION", "START TRANSACTION"}, {"END", "COMMIT"}, {"BEGIN TRANSACTION", "BEGIN"}, {"ABORT", "ROLLBACK"},
		{"START TRANSACTION READ ONLY", "START TRANSACTION"}, {"DROP TABLE t", readOnlyTransaction}, {"START TRANSACTION", inFailedTransaction},
	} {
		results, err := connection.Exec(t.Context(), example.text).ReadAll()
		require.Equal(t, example.expectedOutcome, getOutcome(t, results, err), example.text)
	}
}

func TestDeallocateRefusesAnUnknownName(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	_, err := connection.Prepare(t.Context(), "known", "SELECT 1", nil)
	require.NoError(t, err)
	for _, expectedOutcome := range []string{"DEALLOCATE", undefinedStatement} {
		results, err := connection.Exec(t.Context(), "DEALLOCATE known").ReadAll()
		require.Equal(t, expectedOutcome, getOutcome(t, results, err))
	}
}
