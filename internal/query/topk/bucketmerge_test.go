package topk

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
)

func TestMergedBucketListsEqualNaiveSums(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 2))
		var maxGap, maxExcess uint64
		expected := map[uint64]uint64{}
		var lists [][]byte
		for range 1 + random.IntN(9) {
			// The sums lie on both sides of the limit of each counter width. The lists of an even seed are alike.
			if len(lists) == 0 || seed%2 == 1 {
				maxGap = drawElement[uint64](random, 1, 3, 100, 1000, 1<<24)
				maxExcess = drawElement[uint64](random, 1, 2, 51, 64, 900, 1<<30, 1<<62, math.MaxUint64)
			}
			var buckets []bucket
			prefix := drawElement[uint64](random, 0, 0, 0, 1<<20)
			for range drawElement(random, 0, 1, bucketBlockSize, 3000, 3000) {
				prefix += 1 + random.Uint64N(maxGap)
				next := newBucket(prefix, drawElement(random, 1, 1+random.Uint64N(maxExcess), maxExcess, maxExcess))
				buckets, expected[prefix] = append(buckets, next), saturating.Add(expected[prefix], next.Excess)
			}
			lists = append(lists, encodeBuckets(buckets))
		}
		actual, previous, minExcess := map[uint64]uint64{}, uint64(0), drawElement(random, 0, 0, 257, maxExcess)
		require.NoError(t, mergeBucketLists(lists, minExcess, func(chunk bucketRun) {
			for _, merged := range chunk.appendTo(nil) {
				require.True(t, merged.Item.prefix > previous, "seed %d", seed)
				actual[merged.Item.prefix], previous = merged.Excess, merged.Item.prefix
			}
		}))
		maps.DeleteFunc(expected, func(prefix, excess uint64) bool { return excess < minExcess && actual[prefix] == 0 })
		require.True(t, maps.Equal(expected, actual), "seed %d", seed)
		_, err := decodeBuckets(lists[0][:len(lists[0])-1])
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
}

// One distant prefix gives all others of its block the same slot. The next merge reuses the table.
func TestMergeOfClusteredPrefixesEqualsNaiveSums(t *testing.T) {
	const listCount = 2 * minSlotRunCount
	for _, clusteredCount := range []int{maxDisplacement + 1, maxDisplacement, maxDisplacement - 1, 200, 3} {
		var buckets, expected []bucket
		for index := range uint64(clusteredCount + 1) {
			prefix := index + index/uint64(clusteredCount)<<(keyhash.Bits-1)
			buckets, expected = append(buckets, newBucket(prefix, index+1)), append(expected, newBucket(prefix, listCount*(index+1)))
		}
		var actual []bucket
		lists := slices.Repeat([][]byte{encodeBuckets(buckets)}, listCount)
		require.NoError(t, mergeBucketLists(lists, 0, func(chunk bucketRun) { actual = chunk.appendTo(actual) }))
		require.Equal(t, expected, actual, "%d clustered prefixes", clusteredCount)
	}
}

func TestRecycledEncoderDropsAnUnfinishedList(t *testing.T) {
	for range 10 { // The pool may drop an encoder.
		encoder := newBucketEncoder()
		encoder.addBuckets([]bucket{newBucket(1, 7)})
		encoder.release()
		decoded, err := decodeBuckets(encodeBuckets([]bucket{newBucket(5, 1)}))
		require.NoError(t, err)
		require.Equal(t, []bucket{newBucket(5, 1)}, decoded)
	}
}

// BenchmarkSplitBuckets is one relay's work for near-uniform keys: 32 lists of 30,000 buckets.
func BenchmarkSplitBuckets(b *testing.B) {
	const listCount, listLength = 32, 30_000
	random := rand.New(rand.NewPCG(1, 1))
	operator := Operator{Request: Request{Range: keyhash.Range{End: 1 << 35}, BucketBits: 30}}
	reports := make([][]byte, listCount)
	for index := range reports {
		var buckets []bucket
		for key := range uint64(listLength * 14) {
			if random.IntN(14) == 0 {
				buckets = append(buckets, newBucket(key*79+keyhash.Mix(int64(key))%79, 1+uint64(random.IntN(30)/29)))
			}
		}
		reports[index] = new(header).encodeReport(encodeBuckets(buckets))
	}
	for b.Loop() {
		_, err := operator.Split(reports, 31)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/listCount/listLength, "ns/bucket")
}
