package topk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// BenchmarkMergeSparseLists merges lists of whole hashes, each of which has listLength of keyCount keys.
func BenchmarkMergeSparseLists(b *testing.B) {
	for _, shape := range []struct {
		name                            string
		listCount, listLength, keyCount int
	}{
		{"distinct", 32, 3000, 1e9},
		{"relay", 32, 30_000, 300_000},
		{"verifier", 31, 30_000, 31_000},
		{"short", 32, 256, 2000},
		{"few", 6, 5000, 20_000},
	} {
		b.Run(shape.name, func(b *testing.B) {
			random, lists := rand.New(rand.NewPCG(1, 1)), make([][]byte, shape.listCount)
			for index := range lists {
				hashes := make([]keyhash.Hash, shape.listLength)
				for position := range hashes {
					hashes[position] = keyhash.Hasher{}.HashInt(random.Int64N(int64(shape.keyCount)))
				}
				var buckets []bucket
				for _, hash := range slices.Compact(slices.Sorted(slices.Values(hashes))) {
					buckets = append(buckets, newBucket(uint64(hash)>>8, 1))
				}
				lists[index] = encodeBuckets(slices.Compact(buckets))
			}
			for b.Loop() {
				require.NoError(b, mergeBucketLists(lists, 0, func(bucketRun) {}))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*shape.listCount*shape.listLength), "ns/bucket")
		})
	}
}
