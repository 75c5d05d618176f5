package segment_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestDictionaryFileHasTheUnionOfValues(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 9))
		var segments []*segment.Segment
		var rows []segmenttest.Row
		for range 1 + random.IntN(4) {
			batches := segmenttest.GenerateBatches(random, random.IntN(1500))
			segments, rows = append(segments, segmenttest.BuildSegment(t, random, batches)), append(rows, segmenttest.ListRows(batches)...)
		}
		file, err := pagefile.OpenBytes(segmenttest.Encode(t, func(output *pagefile.Writer) error {
			writer := segment.NewDictionaryWriter(t.Context(), output)
			for _, column := range segmenttest.Columns {
				writer.BeginDictionary(segment.DictionaryOptions{Name: uint32(column.ID), Type: column.Type, ChunkSize: 50 << random.IntN(7), HasPatternIndexes: true})
				var inputs []*segment.Column
				for _, each := range segments {
					inputs = append(inputs, each.GetColumn(column.ID))
				}
				var current value.Key
				nextCodes := make([]uint32, len(inputs))
				segment.MergeValues(t.Context(), inputs, func(key []byte) {
					current = value.Key(key)
					writer.AddKey(key)
				}, func(index int) {
					require.Equal(t, current, inputs[index].GetKey(nextCodes[index]))
					nextCodes[index]++
				})
			}
			writer.Finish()
			return nil
		}), nil, nil)
		require.NoError(t, err)
		dictionaries, err := segment.OpenDictionaryFile(file, nil)
		require.NoError(t, err)
		for index, column := range segmenttest.Columns {
			distinct := map[value.Key]bool{}
			for _, row := range rows {
				if row[index].Valid {
					distinct[row[index].Key] = true
				}
			}
			checkChunkedDictionary(t, dictionaries.OpenDictionary(uint32(column.ID), nil), slices.Sorted(maps.Keys(distinct)))
		}
	}
}

func checkChunkedDictionary(t *testing.T, dictionary *segment.Dictionary, expected []value.Key) {
	require.Equal(t, len(expected), dictionary.DistinctCount)
	var codes []uint32
	for code, key := range expected {
		require.Equal(t, key, dictionary.GetKey(uint32(code)))
		for _, target := range []value.Key{key, key[:max(len(key)-1, 0)] + "\xff"} {
			expectedCode, isExpected := slices.BinarySearch(expected, target)
			actualCode, isFound := dictionary.FindCode(target)
			require.True(t, expectedCode == actualCode && isExpected == isFound, "key %q", target)
		}
		if code%3 != 1 {
			codes = append(codes, uint32(code))
		}
	}
	scannedCount := 0
	for index, key := range dictionary.ScanKeys(codes) {
		require.Equal(t, expected[codes[index]], value.Key(key))
		scannedCount++
	}
	require.Len(t, codes, scannedCount)
}
