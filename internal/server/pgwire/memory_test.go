package pgwire

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
)

func TestFinishedPortalHoldsNoSyntaxTree(t *testing.T) {
	budget, text := memory.NewBudget(1<<30), "SELECT 'a' IN ("+strings.Repeat("'/objects/1234', ", 5000)+"'')"
	connection := startServer(t, Config{Memory: budget}).connect(t, "").PgConn()
	require.NoError(t, connection.Exec(t.Context(), "BEGIN").Close())
	require.NoError(t, connection.ExecParams(t.Context(), text, nil, nil, nil, nil).Read().Err)
	require.Less(t, budget.GetReservedBytes(memory.SQL), int64(4*len(text)))
}

func TestQuotedCommasAreNoArrayElements(t *testing.T) {
	estimateBytes := func(text string) int64 {
		return estimateParameterMemory(pgtype.NewMap(), pgtype.TextArrayOID, pgtype.TextFormatCode, []byte(text))
	}
	require.Equal(t, estimateBytes(`{"a___b",c}`), estimateBytes(`{"a\",b",c}`))
	require.Greater(t, estimateBytes(`{"a",b}`), estimateBytes(`{"a,b"}`))
}

func TestDiscardAllIsRefusedInATransaction(t *testing.T) {
	connection := startServer(t, Config{}).connect(t, "").PgConn()
	require.NoError(t, connection.Exec(t.Context(), "BEGIN").Close())
	require.ErrorContains(t, connection.Exec(t.Context(), "DISCARD ALL").Close(), "25001")
}
