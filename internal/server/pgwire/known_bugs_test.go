package pgwire

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestPreparedLiteralKeepsTheTimeZoneOfParse(t *testing.T) {
	const midnightInUTC, midnightInDenver = "1630800000", "1630821600"
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	require.Nil(t, exchangeMessages(t, connection, &pgproto3.Parse{Name: "s", Query: "SELECT extract(epoch FROM timestamptz '2021-09-05')::bigint"}))
	require.NoError(t, connection.Exec(t.Context(), "SET TIME ZONE 'America/Denver'").Close())
	result := connection.ExecPrepared(t.Context(), "s", nil, nil, nil).Read()
	require.NoError(t, result.Err)
	var err error
	if seconds := string(result.Rows[0][0]); seconds != midnightInUTC {
		err = fmt.Errorf("the literal is %s instead of %s", seconds, midnightInUTC)
	}
	knownbug.ExpectFailure(t, "the literal is "+midnightInDenver, err)
}
