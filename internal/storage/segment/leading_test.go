package segment_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

// generateZipfRows returns a text column and a bigint column with Zipf distributions. The first colliding text is frequent, and the second is rare.
func generateZipfRows(random *rand.Rand, rowCount int) *batch.Batch {
	source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: 1, Type: value.Text}, {Column: 2, Type: value.Bigint}}}
	drawRank := func() int64 { return int64(math.Pow(1e7, random.Float64())) }
	for row := range rowCount {
		switch texts := &source.Vectors[0]; {
		case row == 0:
			texts.AppendText([]byte(collidingTexts[1]))
		case row%100 == 1:
			texts.AppendText([]byte(collidingTexts[0]))
		case row%100 == 2:
			texts.AppendNull()
		default:
			texts.AppendText(fmt.Appendf(nil, "/downloads/files/%d", drawRank()))
		}
		source.Vectors[1].AppendNumber(int64(keyhash.Mix(drawRank())))
	}
	return source
}

func TestLeadingValuesDescribeTheRows(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 7))
	batches := []*batch.Batch{generateZipfRows(random, 20_000), generateZipfRows(random, 450_000)}
	options := segment.Options{Layout: schema.Layout{KeyColumn: 1}}
	encoded := encodeSegment(t, batches, options)
	built, _ := openColdSegment(t, encoded)
	merged := segmenttest.Merge(t, []segment.Slice{{Segment: built, StartBatch: 1, EndBatch: 2}}, options)
	for _, id := range []schema.ColumnID{1, 2} {
		checkLeadingValues(t, built.GetColumn(id), batches)
		checkLeadingValues(t, merged.GetColumn(id), batches[1:])

		cold, access := openColdSegment(t, encoded)
		column := cold.GetColumn(id)
		directory, _ := column.ReadLeadingDirectory(49)
		var hashes []keyhash.Range
		var codes []uint32
		for _, digest := range directory.Digests[:40] {
			hashes, codes = append(hashes, keyhash.Range{Start: digest.GetHash(), End: digest.GetHash() + 1}), append(codes, digest.GetCode())
		}
		slices.SortFunc(hashes, compareRanges)
		require.GreaterOrEqual(t, len(column.AppendDigestsInRanges(nil, slices.Compact(hashes))), len(codes))
		checkScannedKeys(t, built.GetColumn(id), column, codes)
		require.Less(t, access.TakeDiskBytes(), int64(8<<10), "the reads of a mode of column %d", id)
	}
}

func compareRanges(a, b keyhash.Range) int { return cmp.Compare(a.Start, b.Start) }

// openColdSegment returns a segment with an empty page cache, and the access that counts its reads.
func openColdSegment(t *testing.T, encoded []byte) (*segment.Segment, *pagecache.Access) {
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(encoded), Size: int64(len(encoded))}, nil)
	require.NoError(t, err)
	access := pagecache.NewAccess()
	opened, err := segment.Open(file, access)
	require.NoError(t, err)
	access.TakeDiskBytes()
	return opened, access
}

func checkLeadingValues(t *testing.T, column *segment.Column, batches []*batch.Batch) {
	counts := map[value.Key]uint32{}
	for _, row := range segmenttest.ListRows(batches) {
		if cell := row[column.GetID()-1]; cell.Valid {
			counts[cell.Key]++
		}
	}
	reader := column.NewDigestReader()
	allDigests := reader.AppendDigests(nil, 0, column.DistinctCount)
	slices.Sort(allDigests)
	for _, minLength := range []int{49, 750} {
		directory, isStored := column.ReadLeadingDirectory(minLength)
		require.True(t, isStored)
		require.Greater(t, len(directory.Digests), minLength)
		var codes []uint32
		heavyCount := 0
		for index, digest := range directory.Digests {
			require.Equal(t, counts[column.GetKey(digest.GetCode())], directory.Counts[index])
			if codes = append(codes, digest.GetCode()); uint64(directory.Counts[index]) > directory.Residual {
				heavyCount++
			}
		}
		require.True(t, slices.IsSorted(codes))
		for _, count := range counts {
			if uint64(count) > directory.Residual {
				heavyCount--
			}
		}
		require.Zero(t, heavyCount, "a value above the residual is not listed")

		// Each list of codes mixes listed ones with their neighbors.
		for chunk := range slices.Chunk(codes, minLength/3) {
			mixed := slices.Clone(chunk)
			for _, code := range chunk {
				mixed = append(mixed, max(code, 1)-1)
			}
			slices.Sort(mixed)
			checkScannedKeys(t, column, column, slices.Compact(mixed))
		}
		for chunk := range slices.Chunk(slices.Sorted(slices.Values(directory.Digests)), minLength/2) {
			checkRangesAround(t, column, chunk, allDigests)
		}
	}
	_, isStored := column.ReadLeadingDirectory(1024)
	require.False(t, isStored)
}

func checkScannedKeys(t *testing.T, expected, column *segment.Column, codes []uint32) {
	var indexes []int
	for index, key := range column.ScanKeys(codes) {
		require.Equal(t, expected.GetKey(codes[index]), value.Key(key))
		indexes = append(indexes, index)
	}
	slices.Sort(indexes)
	require.Len(t, indexes, len(codes))
	require.Len(t, slices.Compact(indexes), len(codes))
}

// checkRangesAround looks up aligned and unaligned ranges around the ascending listed digests. A list decides only ranges within
// one prefix, which has 18 or 19 low bits here.
func checkRangesAround(t *testing.T, column *segment.Column, listed, allDigests []segment.Digest) {
	for _, widthBits := range []int{0, 1, 16, 17, 18, 19, 20, 22} {
		for _, isAligned := range []bool{true, false} {
			var ranges []keyhash.Range
			var expected []segment.Digest
			for _, digest := range listed {
				start := digest.GetHash()
				if isAligned {
					start = start >> widthBits << widthBits
				}
				if len(ranges) > 0 && start < ranges[len(ranges)-1].End {
					continue
				}
				ranges = append(ranges, keyhash.Range{Start: start, End: start + 1<<widthBits})
				first, end := segment.FrequentValues{Digests: allDigests}.FindRange(ranges[len(ranges)-1])
				expected = append(expected, allDigests[first:end]...)
			}
			found := column.AppendDigestsInRanges(nil, ranges)
			slices.Sort(found)
			require.Equal(t, expected, found, "ranges of %d bits", widthBits)
		}
	}
}
