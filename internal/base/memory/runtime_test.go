package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSurplusLeavesRoomInTheBudgetAndOnTheMachine(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct{ budgetMiB, machineMiB, expectedMiB int64 }{
		{1024, 16384, 0},
		{3400, 16384, 182},
		{3400, 3500, 88},
		{3400, 3400, 0},
		{3400, 0, 0},
		{65536, 65536, 0},
	} {
		require.Equal(t, test.expectedMiB, computeSurplusBytes(test.budgetMiB*mebibyte, test.machineMiB*mebibyte)/mebibyte, "%+v", test)
	}
}

func TestSmallBudgetLeavesRoomForTheExecutable(t *testing.T) {
	for budgetMiB, expectedMiB := range map[int64]int64{64: 51, 256: 208, 400: 352, 1024: 901} {
		limitBytes := budgetMiB<<20*runtimeLimitPercent/100 - computeDeficitBytes(budgetMiB<<20)
		require.InDelta(t, expectedMiB, limitBytes>>20, 1, "budget of %d MiB", budgetMiB)
	}
}
