package memory

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestSlicesAreReservedBeforeTheyGrow(t *testing.T) {
	reservation := NewBudget(testSize).NewReservation(Query, "")
	ctx, cancel := context.WithCancel(WithReservation(t.Context(), reservation))
	defer cancel()
	allowance := NewAllowance(ctx)
	var err error
	var numbers []int
	for {
		if numbers, err = GrowSlice(allowance, numbers, 1); err != nil {
			break
		}
		numbers = append(numbers, len(numbers))
		require.GreaterOrEqual(t, reservation.GetBytes(), CountElementBytes[int](cap(numbers)))
	}
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
	require.Equal(t, len(numbers)-1, numbers[len(numbers)-1])
	allowance.Release()
	require.Zero(t, reservation.GetBytes())

	cancel()
	require.ErrorIs(t, allowance.Add(1), context.Canceled)
}
