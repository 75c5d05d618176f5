package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTreeDepthFollowsTheLinkRateAndTheMemory(t *testing.T) {
	const gridWidth = 32
	for name, test := range map[string]struct {
		linkRate, availableBytes int64
		maxWideBytes             float64
	}{
		"10Mbit":        {10e6, 1 << 30, 6 << 10},
		"100Mbit":       {100e6, 1 << 30, 6 << 10},
		"1Gbit":         {1e9, 1 << 30, 60 << 10},
		"unlimited":     {0, 1 << 30, 600 << 10},
		"small memory":  {0, 24 << 20, 32 << 10},
		"lowest memory": {0, 1 << 20, 6 << 10},
	} {
		costs := NewRouteCosts(test.linkRate)
		require.False(t, costs.needsNarrowTree(test.maxWideBytes-1, 1, gridWidth, test.availableBytes), name)
		require.True(t, costs.needsNarrowTree(test.maxWideBytes, 1, gridWidth, test.availableBytes), name)
	}
	fastest := NewRouteCosts(1e12)
	require.False(t, fastest.needsNarrowTree(1, 60<<10, gridWidth, 1<<50))
	require.True(t, fastest.needsNarrowTree(1, 60<<10+1, gridWidth, 1<<50))
	require.True(t, fastest.needsNarrowTree(1, unknownReplyBytes, 1, 1<<50))
}
