package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func TestTextOfANumericResultIsReserved(t *testing.T) {
	const text = "SELECT ARRAY[1e999, 1e999, 1e999, 1e999] FROM generate_series(1, 100)"
	runCoordinator(t, func(t *testing.T, c *Coordinator) {
		executeWithMemory := func(reservation *memory.Reservation) (*Result, error) {
			statement, err := sql.Parse(text)
			require.NoError(t, err)
			return c.Execute(t.Context(), &Request{Statement: statement, SQL: text, Role: auth.Admin, ResultMemory: reservation})
		}
		reservation := memory.NewBudget(64<<20).NewReservation(memory.Query, "the result")
		result, err := executeWithMemory(reservation)
		require.NoError(t, err)
		var textBytes int64
		for _, cells := range formatRows(result.Columns, result.Rows) {
			textBytes += int64(len(*cells[0]))
		}
		// Each text is formatted and then encoded.
		require.GreaterOrEqual(t, reservation.GetBytes(), 2*textBytes)
		require.Less(t, reservation.GetBytes(), 3*textBytes)

		_, err = executeWithMemory(memory.NewBudget(1<<20).NewReservation(memory.Query, "the result"))
		require.Equal(t, errcode.TooLarge, errcode.Get(err))
	})
}
