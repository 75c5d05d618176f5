package segment_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

const slimColumn = 3

func TestSlimSegmentReadsLikeItsOriginal(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 27))
		original := segmenttest.BuildSegment(t, random, segmenttest.GenerateBatches(random, 1+random.IntN(30_000)))
		other := segmenttest.BuildSegment(t, random, segmenttest.GenerateBatches(random, random.IntN(30_000)))
		slim := segmenttest.MakeSlim(t, original, segmenttest.EncodeDictionary(t, slimColumn, 20<<random.IntN(12), original, other))
		require.NoError(t, segment.CompareSlim(t.Context(), original, slim, slimColumn))
		expectedRows, _ := segmenttest.ReadRows(original, segmenttest.Columns)
		actualRows, _ := segmenttest.ReadRows(slim, segmenttest.Columns)
		require.Equal(t, expectedRows, actualRows)
		compareTextColumns(t, random, original.GetColumn(slimColumn), slim.GetColumn(slimColumn))

		cut := segment.Slice{Segment: slim, StartBatch: slim.CountBatches() / 2, EndBatch: slim.CountBatches()}
		actualRows, _ = segmenttest.ReadRows(segmenttest.Merge(t, []segment.Slice{cut}, segment.Options{}), segmenttest.Columns)
		cut.Segment = original
		expectedRows, _ = segmenttest.ReadRows(segmenttest.Merge(t, []segment.Slice{cut}, segment.Options{}), segmenttest.Columns)
		require.Equal(t, expectedRows, actualRows)
	}
}

func compareTextColumns(t *testing.T, random *rand.Rand, expected, actual *segment.Column) {
	var codes []uint32
	reader := actual.NewTextReader()
	for code := range uint32(expected.DistinctCount) {
		if random.IntN(20) > 0 {
			continue
		}
		codes = append(codes, code)
		other := random.Uint32N(uint32(expected.DistinctCount))
		require.Equal(t, expected.GetKey(other), value.Key(reader.ReadText(other)))
		for _, key := range []value.Key{expected.GetKey(code), expected.GetKey(code) + "!"} {
			expectedCode, isExpected := expected.FindCode(key)
			actualCode, isFound := actual.FindCode(key)
			require.True(t, expectedCode == actualCode && isExpected == isFound, "key %q", key)
		}
		hash := keyhash.Hasher{}.HashText([]byte(expected.GetKey(code)))
		if ranges := []keyhash.Range{{Start: hash, End: hash + 1}}; len(codes) < 20 {
			require.Contains(t, actual.AppendDigestsInRanges(nil, ranges), segment.NewDigest(hash, code))
		}
	}
	scannedCount := 0
	for index, key := range actual.ScanKeys(codes) {
		require.Equal(t, expected.GetKey(codes[index]), value.Key(key))
		scannedCount++
	}
	require.Len(t, codes, scannedCount)
	nextCode := expected.DistinctCount / 3
	for code, text := range actual.ScanTexts(nextCode, expected.DistinctCount/2) {
		require.True(t, code == nextCode && expected.GetKey(uint32(code)) == value.Key(text))
		nextCode++
	}
	require.Equal(t, expected.DistinctCount/2, nextCode)
}

func buildURLSegment(t *testing.T, size int64, urls ...string) *segment.Segment {
	records := batch.New(&schema.Table{Columns: segmenttest.Columns[2:4]})
	for _, url := range urls {
		records.Vectors[0].AppendText([]byte(url))
		records.Vectors[1].AppendNumber(size)
		records.RowCount++
	}
	return segmenttest.Build(t, []*batch.Batch{records}, segment.Options{})
}

func TestFaultyDictionaryOrCopyIsDetected(t *testing.T) {
	original := buildURLSegment(t, 1, "/a", "/c")
	dictionary := segmenttest.EncodeDictionary(t, slimColumn, 10, buildURLSegment(t, 1, "/a", "/b", "/c"))
	incomplete := segmenttest.EncodeDictionary(t, slimColumn, 10, buildURLSegment(t, 1, "/a", "/b", "/d"))
	_, err := pagefile.Encode(nil, func(output *pagefile.Writer) error {
		return segment.WriteSlim(t.Context(), output, original, incomplete)
	})
	require.ErrorContains(t, err, "the dictionary lacks the text with code 1")

	file, err := pagefile.OpenBytes(segmenttest.Encode(t, func(output *pagefile.Writer) error {
		return segment.WriteSlim(t.Context(), output, original, dictionary)
	}), nil, nil)
	require.NoError(t, err)
	_, err = segment.Open(file, nil)
	require.ErrorContains(t, err, "has no dictionary")
	slim, err := segment.OpenWithDictionary(file, nil, func(*pagecache.Access) (*segment.DictionaryFile, error) { return incomplete, nil })
	require.NoError(t, err)
	require.ErrorContains(t, segment.CompareSlim(t.Context(), original, slim, slimColumn), "another text with code 1")
	require.ErrorContains(t, segment.CompareSlim(t.Context(), buildURLSegment(t, 2, "/a", "/c"), segmenttest.MakeSlim(t, original, dictionary), slimColumn), "digest")
}

func TestSlimSegmentLacksTheIndexesOfWholeSegments(t *testing.T) {
	const measureColumn = 4
	batches := segmenttest.GenerateBatches(rand.New(rand.NewPCG(2, 27)), 60_000)
	original := segmenttest.Build(t, batches, segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: slimColumn, ClusterColumn: 5}, MinRankedRows: 1})
	slim := segmenttest.MakeSlim(t, original, segmenttest.EncodeDictionary(t, slimColumn, 1000, original))
	require.NoError(t, segment.CompareSlim(t.Context(), original, slim, slimColumn))
	require.NotNil(t, original.GetColumn(slimColumn).OpenLevels(measureColumn))
	require.Nil(t, slim.GetColumn(slimColumn).OpenLevels(measureColumn))
}
