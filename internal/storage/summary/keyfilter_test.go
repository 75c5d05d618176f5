package summary_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

func TestKeyFilterKeepsEveryRangeWithAKey(t *testing.T) {
	for seed := range uint64(8) {
		random, key := rand.New(rand.NewPCG(seed, 0)), segmenttest.Columns[1+seed%2].ID
		var segments []*segment.Segment
		var digests []segment.Digest
		for range 3 {
			built := segmenttest.Build(t, segmenttest.GenerateBatches(random, 1000+random.IntN(20_000)), segmenttest.DrawOptions(random))
			reader := built.GetColumn(key).NewDigestReader()
			segments, digests = append(segments, built), reader.AppendDigests(digests, 0, built.GetColumn(key).DistinctCount)
		}
		options := summary.DefaultOptions
		options.HasKeyFilter, options.Columns = true, summary.Columns{Key: key}
		options.MemoryBytes = estimateBuildMemory(segments)
		data, err := pagefile.Encode(nil, func(writer *pagefile.Writer) error { return summary.Build(t.Context(), writer, segments, options) })
		require.NoError(t, err)
		file, err := pagefile.OpenBytes(data, nil, nil)
		require.NoError(t, err)
		opened, _, err := summary.Open(file, nil)
		require.NoError(t, err)

		for _, shift := range []int{0, 12, 16, 18, 30, keyhash.Bits} {
			var present []keyhash.Range
			for _, digest := range digests {
				start := digest.GetHash() >> shift << shift
				present = append(present, keyhash.Range{Start: start, End: start + 1<<shift})
			}
			slices.SortFunc(present, func(a, b keyhash.Range) int { return cmp.Compare(a.Start, b.Start) })
			present = slices.Compact(present)
			kept, err := opened.RemoveAbsentRanges(slices.Clone(present))
			require.NoError(t, err)
			require.Len(t, kept, len(present), "seed %d, shift %d", seed, shift)
		}
		var absent []keyhash.Range
		for start := keyhash.Hash(1); start < keyhash.All.End; start += keyhash.All.End / 5000 {
			absent = append(absent, keyhash.Range{Start: start, End: start + 1})
		}
		kept, err := opened.RemoveAbsentRanges(slices.Clone(absent))
		require.NoError(t, err)
		require.Less(t, len(kept), len(absent)/50, "seed %d", seed)
	}
}
