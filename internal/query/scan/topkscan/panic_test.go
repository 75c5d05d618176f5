package topkscan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicReleasesTheLockOfTotals(t *testing.T) {
	totals := Totals{totalsState: new(totalsState)}
	totals.parts = slices.Grow(totals.parts, 1)[:1] // Settling a nil part panics.
	totals.mu.Lock()
	require.Panics(t, totals.unlock)
	require.True(t, totals.mu.TryLock())
}
