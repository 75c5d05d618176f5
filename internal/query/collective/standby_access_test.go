package collective

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStandbyTaskCountsForTheQueriesSinceTheLastOne(t *testing.T) {
	var sampler standbySampler
	newAccesses := func() *sessionAccesses { return &newSession(queryID{}, &Config{}).accesses }
	for _, test := range []struct{ queryCount, expectedWeight int32 }{{5, 5}, {1, 1}, {0, 0}, {100, maxStandbyWeight}, {2, 2}} {
		for range test.queryCount {
			// A query counts once, whatever its rounds.
			accesses := newAccesses()
			require.Same(t, sampler.selectAccess(accesses, false), sampler.selectAccess(accesses, false))
			require.Zero(t, accesses.regular.ReuseWeight)
		}
		accesses := newAccesses()
		require.Equal(t, test.expectedWeight, sampler.selectAccess(accesses, true).ReuseWeight)
		require.Equal(t, test.expectedWeight, sampler.selectAccess(accesses, true).ReuseWeight)
	}
}
