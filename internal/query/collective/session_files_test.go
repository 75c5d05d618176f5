package collective

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScratchFileSurvivesTheEvictionOfCachesUntilItsSessionEnds(t *testing.T) {
	session := newSession(queryID{}, new(Config))
	var writeCount, removeCount int
	for range 2 {
		_, unpin, err := LoadFile(t.Context(), session, "file", func() (int, func(), error) {
			writeCount++
			return writeCount, func() { removeCount++ }, nil
		})
		require.NoError(t, err)
		unpin()
		session.evictCaches()
	}
	require.Equal(t, 1, writeCount)
	require.Zero(t, removeCount)
	session.close()
	require.Equal(t, 1, removeCount)
}
