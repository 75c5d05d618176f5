package pgwire

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func TestFailedCommitAtSyncReplacesTheCommandTag(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	for _, example := range []struct {
		text            string
		hasFlush        bool
		expectedReplies string
	}{
		{"DROP TABLE missing", false, "ErrorResponse ReadyForQuery"},
		{"DROP TABLE t", false, "CommandComplete ReadyForQuery"},
		{"DROP TABLE missing", true, "CommandComplete ErrorResponse ReadyForQuery"},
		{"SET timezone = 'UTC'", false, "CommandComplete ReadyForQuery"},
	} {
		frontend := connection.Frontend()
		frontend.Send(&pgproto3.Parse{Query: example.text})
		frontend.Send(&pgproto3.Bind{})
		frontend.Send(&pgproto3.Execute{})
		if example.hasFlush {
			frontend.Send(&pgproto3.Flush{})
		}
		frontend.Send(&pgproto3.Sync{})
		require.NoError(t, frontend.Flush())
		var replies []string
		for isReady := false; !isReady; {
			reply, err := connection.ReceiveMessage(t.Context())
			require.NoError(t, err)
			replies = append(replies, strings.TrimPrefix(fmt.Sprintf("%T", reply), "*pgproto3."))
			_, isReady = reply.(*pgproto3.ReadyForQuery)
		}
		require.Equal(t, "ParseComplete BindComplete "+example.expectedReplies, strings.Join(replies, " "), example.text)
	}
}
