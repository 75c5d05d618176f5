package loader

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A pipe continues from a clone of its released prefix at each skip.
func TestExtendingAClonedPrefixLeavesItsOriginalUnchanged(t *testing.T) {
	appendRecords := func(extended *prefix) {
		for range 2 * liveCheckpointCount {
			extended.extendWithRecords([]byte("a\n"), []int{2}, liveCheckpointCount)
		}
	}
	original := newPrefix()
	appendRecords(original)
	expectedDigest := original.encodeDigest()
	cloned, err := original.clone()
	require.NoError(t, err)
	appendRecords(cloned)
	require.Equal(t, expectedDigest, original.encodeDigest())
}
