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
