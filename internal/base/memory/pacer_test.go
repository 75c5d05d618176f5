package memory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGarbageAllowanceFollowsTheRecentReservations(t *testing.T) {
	var allowance garbageAllowance
	start := time.Unix(0, 0)
	require.Equal(t, gcPercent, allowance.chooseGCPercent(start, 10, 100), "small task")
	require.Equal(t, 300, allowance.chooseGCPercent(start, 300, 100), "large task")
	require.Equal(t, 150, allowance.chooseGCPercent(start.Add(allowanceLifetime/2), 0, 200), "gap between tasks")
	require.Equal(t, gcPercent, allowance.chooseGCPercent(start.Add(allowanceLifetime/2), 300, 5000), "large page cache")
	require.Equal(t, gcPercent, allowance.chooseGCPercent(start.Add(2*allowanceLifetime), 0, 100), "idle")
}
