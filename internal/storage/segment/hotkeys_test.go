package segment_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// These two texts have the same hash. Only the first gets a large size.
var collidingTexts = []string{"553382", "1387416"}

func generateDownloads(random *rand.Rand, rowCount int) *batch.Batch {
	source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: 1, Type: value.Text}, {Column: 2, Type: value.Bigint}}}
	for range rowCount {
		source.Vectors[0].AppendText(fmt.Appendf(nil, "/files/%d", int64(math.Pow(1e8, random.Float64()))))
		source.Vectors[1].AppendNumber(int64(math.Pow(1e6, math.Pow(random.Float64(), 4))) - 50)
	}
	return source
}

func TestDirectoriesAndHotKeysDescribeTheRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	collisions := &batch.Batch{RowCount: 2, Vectors: []batch.Vector{{Column: 1, Type: value.Text}, {Column: 2, Type: value.Bigint, Numbers: []int64{5e6, 1}}}}
	for _, text := range collidingTexts {
		collisions.Vectors[0].AppendText([]byte(text))
	}
	batches := []*batch.Batch{generateDownloads(random, 3000), generateDownloads(random, 9000), collisions, generateDownloads(random, 12_000)}
	options := segment.Options{Layout: schema.Layout{KeyColumn: 1}}
	checkHotKeys(t, segmenttest.Build(t, batches, options), batches)

	inputs := []segment.Slice{{Segment: segmenttest.Build(t, batches[:3], options), StartBatch: 1, EndBatch: 3}, segmenttest.Build(t, batches[3:], options).SliceAll()}
	checkHotKeys(t, segmenttest.Merge(t, inputs, options), batches[1:])
}

func TestStoredHashesEqualThoseOfTheTexts(t *testing.T) {
	batches := []*batch.Batch{generateDownloads(rand.New(rand.NewPCG(2, 1)), 70_000)}
	key := segmenttest.Build(t, batches, segment.Options{Layout: schema.Layout{Order: schema.TimeOrder, KeyColumn: 1}}).GetColumn(1)
	require.True(t, key.HasCheapHashes())
	reader := key.NewDigestReader()
	digests := reader.AppendDigests(nil, 0, key.DistinctCount)
	for code, text := range key.ScanTexts(0, key.DistinctCount) {
		if expected := segment.NewDigest(keyhash.Hasher{}.HashText(text), uint32(code)); code%97 == 0 {
			require.Equal(t, expected, reader.ReadDigest(uint32(code)))
			require.Contains(t, key.AppendDigestsInRanges(nil, []keyhash.Range{{Start: expected.GetHash(), End: expected.GetHash() + 1}}), expected)
		} else if digests[code] != expected {
			t.Fatalf("code %d has the digest %x, expected %x", code, digests[code], expected)
		}
	}
}

func checkHotKeys(t *testing.T, built *segment.Segment, batches []*batch.Batch) {
	positiveSums := map[value.Key]uint64{}
	for _, row := range segmenttest.ListRows(batches) {
		positiveSums[row[0].Key] += uint64(max(row[1].Key.Int(), 0))
	}
	key := built.GetColumn(1)
	// A search for a text starts among the hot keys.
	keys := slices.Sorted(maps.Keys(positiveSums))
	for _, text := range keys {
		for _, target := range []value.Key{text, text + "\x00", text[:len(text)-1]} {
			expectedCode, isExpected := slices.BinarySearch(keys, target)
			if code, isFound := key.FindCode(target); code != expectedCode || isFound != isExpected {
				t.Fatalf("FindCode(%q) = %d, %t, expected %d, %t", target, code, isFound, expectedCode, isExpected)
			}
		}
	}
	heavy, isStored := key.ReadHeavyValues(2)
	require.True(t, isStored)
	for index, digest := range heavy.Digests {
		require.Equal(t, positiveSums[key.GetKey(digest.GetCode())], heavy.Sums[index])
		require.Contains(t, key.ReadHotCodes(), digest.GetCode())
		delete(positiveSums, key.GetKey(digest.GetCode()))

		found := key.AppendDigestsInRanges(nil, []keyhash.Range{{Start: digest.GetHash(), End: digest.GetHash() + 1}})
		require.Contains(t, found, digest)
		require.Equal(t, key.GetKey(digest.GetCode()) == value.Key(collidingTexts[0]), len(found) == 2)
	}
	require.NotContains(t, positiveSums, value.Key(collidingTexts[0]))
	require.Equal(t, slices.Max(slices.Collect(maps.Values(positiveSums))), heavy.MaxOtherSum)

	for _, stride := range []int{1, 7, 900} {
		var codes []uint32
		for code := 0; code < key.DistinctCount; code += stride {
			codes = append(codes, uint32(code))
		}
		seen := map[int]bool{}
		for index, text := range key.ScanKeys(codes) {
			require.Equal(t, key.GetKey(codes[index]), value.Key(text))
			seen[index] = true
		}
		require.Len(t, seen, len(codes))
	}
}

// The texts share a long prefix, so they are small when stored, and exceed the limit of the cache entry when decoded.
func TestScanKeysReadsHotKeysThatAreTooLongToCache(t *testing.T) {
	const hotKeyCount, lightKeyCount = 100, 1300
	source, prefix := &batch.Batch{Vectors: []batch.Vector{{Column: 1, Type: value.Text}}}, strings.Repeat("a", 60_000)
	for index := range 2 * hotKeyCount {
		source.Vectors[0].AppendText(fmt.Appendf(nil, "%s%03d", prefix, index/2))
	}
	for index := range lightKeyCount {
		source.Vectors[0].AppendText(fmt.Appendf(nil, "b%d", index))
	}
	source.RowCount = 2*hotKeyCount + lightKeyCount
	key := segmenttest.Build(t, []*batch.Batch{source}, segment.Options{Layout: schema.Layout{KeyColumn: 1}}).GetColumn(1)
	require.Len(t, key.ReadHotCodes(), hotKeyCount)
	visitCount := 0
	for index, text := range key.ScanKeys(key.ReadHotCodes()) {
		require.True(t, string(text) == fmt.Sprintf("%s%03d", prefix, index), "index %d", index)
		visitCount++
	}
	require.Equal(t, hotKeyCount, visitCount)
}
