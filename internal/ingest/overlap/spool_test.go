package overlap

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpoolsIntersectAsMultisets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, hashCount := range []int{0, 100, 3 * partitionCount * blockBytes / hashBytes / 2} {
		var spools [2]spool
		countsByHash := map[uint64][2]uint64{}
		for side := range spools {
			defer spools[side].close()
			for range hashCount / (side + 1) {
				hash := random.Uint64N(uint64(hashCount) / 8)
				counts := countsByHash[hash]
				counts[side]++
				countsByHash[hash] = counts
				spools[side].addHash(hash)
			}
		}
		var expected uint64
		for _, counts := range countsByHash {
			expected += min(counts[0], counts[1])
		}
		commonCount, err := countCommonHashes(t.Context(), &spools[0], &spools[1])
		require.NoError(t, err)
		require.Equal(t, expected, commonCount)
		require.Equal(t, hashCount > 100, spools[0].file != nil, "only a large spool uses the disk")
	}
}

func TestSpoolThatCannotWriteFailsTheComparison(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	var failed, other spool
	for range blockBytes / hashBytes {
		failed.addHash(1)
	}
	_, err := countCommonHashes(t.Context(), &other, &failed)
	require.ErrorContains(t, err, "$TMPDIR")
}
