package segment_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// naiveColumn is the twin of a segment.Column. Its slices are indexed by code.
type naiveColumn struct {
	keys      []value.Key
	counts    []uint32
	rowsBelow []int
	digests   []segment.Digest
}

func newNaiveColumn(cells []value.Value, isText bool) (naive naiveColumn) {
	var keys []value.Key
	for _, cell := range cells {
		if cell.Valid {
			keys = append(keys, cell.Key)
		}
	}
	slices.Sort(keys)
	for rank, key := range keys {
		if rank == 0 || key != keys[rank-1] {
			hash := keyhash.Hasher{}.HashText([]byte(key))
			if !isText {
				hash = keyhash.Hasher{}.HashInt(key.Int())
			}
			naive.digests = append(naive.digests, segment.NewDigest(hash, uint32(len(naive.keys))))
			naive.keys, naive.counts, naive.rowsBelow = append(naive.keys, key), append(naive.counts, 0), append(naive.rowsBelow, rank)
		}
		naive.counts[len(naive.counts)-1]++
	}
	naive.rowsBelow = append(naive.rowsBelow, len(keys))
	return naive
}

// checkColumn compares every index of column with cells, which are its rows in stored order.
func checkColumn(t *testing.T, random *rand.Rand, column *segment.Column, cells []value.Value) {
	naive := newNaiveColumn(cells, column.IsText())
	require.Equal(t, len(naive.keys), column.DistinctCount)
	require.Equal(t, len(cells)-naive.rowsBelow[len(naive.keys)], column.NullCount)
	require.Equal(t, len(cells)-column.NullCount, column.CountRowsBelow(column.DistinctCount))
	for row, code := range column.Codes.AppendAll(nil) {
		bounds := column.Codes.GetPageBounds(row / segment.PageValues)
		if code < bounds.Min || code > bounds.Max || cells[row].Valid != (code != column.GetNullCode()) || cells[row].Valid && cells[row].Key != naive.keys[code] {
			t.Fatalf("row %d has code %d in a page with bounds %v, expected %q", row, code, bounds, cells[row].Key)
		}
	}
	checkDictionary(t, column, naive)
	checkCounts(t, column, naive)
	checkFrequentValues(t, column, naive)
	checkHashRanges(t, random, column, naive)
	if column.GetType() == value.Bigint {
		checkSums(t, column, cells)
	}
}

func checkDictionary(t *testing.T, column *segment.Column, naive naiveColumn) {
	for code := 0; code < len(naive.keys); code += 1 + len(naive.keys)/300 {
		key := naive.keys[code]
		require.Equal(t, key, column.GetKey(uint32(code)))
		others := []value.Key{key[:len(key)/2], key + "\x00"}
		if !column.IsText() {
			others = []value.Key{value.NewIntKey(key.Int() - 1), value.NewIntKey(key.Int() + 1)}
		}
		for _, target := range append(others, key) {
			expectedCode, expectedFound := slices.BinarySearch(naive.keys, target)
			actualCode, found := column.FindCode(target)
			require.True(t, actualCode == expectedCode && found == expectedFound, "key %q has code %d, expected %d", target, actualCode, expectedCode)
		}
	}
	reader := column.NewDigestReader()
	require.True(t, slices.Equal(naive.digests, reader.AppendDigests(nil, 0, len(naive.keys))))
	start := len(naive.keys) / 3
	require.True(t, slices.Equal(naive.digests[start:2*start], reader.AppendDigests(nil, start, 2*start)))
	for code, step := 0, 0; code < len(naive.keys); code, step = code+step%23, step+1 {
		if reader.ReadDigest(uint32(code)) != naive.digests[code] || reader.ReadDigest(uint32(max(code-step%3, 0))) != naive.digests[max(code-step%3, 0)] {
			t.Fatalf("code %d or a predecessor has the wrong digest", code)
		}
	}
	if column.IsText() {
		return
	}
	codes, expected := []uint32{column.GetNullCode()}, []int64{0}
	for code, key := range naive.keys {
		codes, expected = append(codes, uint32(code)), append(expected, key.Int())
	}
	for range 2 {
		actual := make([]int64, len(codes))
		column.ReadNumbers(codes, actual)
		require.True(t, slices.Equal(expected, actual))
		require.True(t, slices.Equal(append(expected[1:], 0), column.LoadNumbers()))
	}
}

func checkCounts(t *testing.T, column *segment.Column, naive naiveColumn) {
	require.EqualValues(t, slices.Max(append([]uint32{0}, naive.counts...)), column.GetMaxCount())
	for code, count := range naive.counts {
		first := naive.rowsBelow[code]
		if column.CountRows(uint32(code)) != int(count) || column.CountRowsBelow(code) != first ||
			column.FindCodeAtRank(first) != code || column.FindCodeAtRank(first+int(count)-1) != code {
			t.Fatalf("code %d does not have the ranks [%d, %d)", code, first, first+int(count))
		}
	}
	for block := range bitpack.CountBlocks(len(naive.counts)) {
		expected := naive.counts[block*bitpack.BlockSize : min((block+1)*bitpack.BlockSize, len(naive.counts))]
		require.Equal(t, expected, column.ReadCounts(block, new([bitpack.BlockSize]uint32)))
		require.GreaterOrEqual(t, column.BoundCounts(block), int(slices.Max(expected)))
	}
}

func checkFrequentValues(t *testing.T, column *segment.Column, naive naiveColumn) {
	frequent, maxOtherCount := column.ReadFrequentValues(), uint32(0)
	require.True(t, slices.IsSorted(frequent.Digests))
	listedCount := 0
	for code, digest := range naive.digests {
		start, end := frequent.FindRange(keyhash.Range{Start: digest.GetHash(), End: digest.GetHash() + 1})
		if start == end {
			maxOtherCount = max(maxOtherCount, naive.counts[code])
			continue
		}
		index := slices.Index(frequent.Digests[start:end], digest)
		require.True(t, index >= 0 && frequent.Counts[start+index] == naive.counts[code], "code %d", code)
		listedCount++
	}
	require.Len(t, frequent.Digests, listedCount)
	require.EqualValues(t, maxOtherCount, frequent.MaxOtherCount)
}

func checkHashRanges(t *testing.T, random *rand.Rand, column *segment.Column, naive naiveColumn) {
	sorted := slices.Sorted(slices.Values(naive.digests))
	for range 12 {
		var ranges []keyhash.Range
		maxWidth := uint64(1) << (random.IntN(2) * (20 + random.IntN(21)))
		starts := []keyhash.Hash{0, keyhash.All.End - 1, keyhash.Hash(random.Uint64N(1 << keyhash.Bits))}
		for range min(len(sorted), random.IntN(1<<random.IntN(8))) {
			starts = append(starts, sorted[random.IntN(len(sorted))].GetHash())
		}
		slices.Sort(starts)
		for _, start := range starts {
			if len(ranges) == 0 || start >= ranges[len(ranges)-1].End {
				ranges = append(ranges, keyhash.Range{Start: start, End: start + 1 + keyhash.Hash(random.Uint64N(maxWidth))})
			}
		}
		expected := slices.DeleteFunc(slices.Clone(sorted), func(digest segment.Digest) bool { return !keyhash.IsInRanges(ranges, digest.GetHash()) })
		require.True(t, slices.Equal(expected, slices.Sorted(slices.Values(column.AppendDigestsInRanges(nil, ranges)))), "ranges %v", ranges)
	}
}

func checkSums(t *testing.T, column *segment.Column, cells []value.Value) {
	var total value.Int128
	for block := range bitpack.CountBlocks(len(cells)) {
		var sum value.Int128
		for _, cell := range cells[block*bitpack.BlockSize : min((block+1)*bitpack.BlockSize, len(cells))] {
			if cell.Valid {
				sum = sum.Add(value.NewInt128(cell.Key.Int()))
			}
		}
		require.Equal(t, sum, column.GetBlockSum(block))
		total = total.Add(sum)
	}
	require.Equal(t, total, column.Sum)
}

// Random columns are too small for several chunks of texts, and have no equal or crowded hashes.
func TestUnusualColumnsEqualTheirNaiveTwins(t *testing.T) {
	const sharedDigest = 0xdeadbeef12 << 24
	for name, test := range map[string]struct {
		rowCount  int
		valueType value.Type
		drawKey   func(random *rand.Rand, row int) value.Key
	}{
		"a plain chunk, compressed ones and a plain one": {264_000, value.Text, func(random *rand.Rand, row int) value.Key {
			if row < 66_000 || row > 260_000 {
				return value.Key([]byte{byte(row >> 16), byte(row >> 8), byte(row)})
			}
			return value.Key(fmt.Sprintf("\x02%x", random.Uint64()))
		}},
		"texts of the largest size": {200, value.Text, func(random *rand.Rand, _ int) value.Key {
			return value.Key(fmt.Sprintf("%x%0*d", random.Uint64()|1<<63, batch.MaxTextBytes-16, 0))
		}},
		"frequent and rare numbers with one hash": {20_000, value.Bigint, func(random *rand.Rand, row int) value.Key {
			return value.NewIntKey(keyhash.Unmix([]uint64{sharedDigest, random.Uint64()}[row%2] + uint64(row/19_990*row)))
		}},
		"numbers whose hashes fill one slot": {20_000, value.Bigint, func(random *rand.Rand, _ int) value.Key {
			return value.NewIntKey(keyhash.Unmix(sharedDigest + random.Uint64N(1<<40)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, vector := rand.New(rand.NewPCG(1, 0)), batch.Vector{Column: 1, Type: test.valueType}
			var cells []value.Value
			for row := range test.rowCount {
				if cells = append(cells, value.New(test.drawKey(random, row))); test.valueType == value.Text {
					vector.AppendText([]byte(cells[row].Key))
				} else {
					vector.AppendNumber(cells[row].Key.Int())
				}
			}
			options := segment.Options{Layout: schema.Layout{Order: schema.TimeOrder, KeyColumn: 1}}
			built := segmenttest.Build(t, []*batch.Batch{{RowCount: test.rowCount, Vectors: []batch.Vector{vector}}}, options)
			checkColumn(t, random, segmenttest.Merge(t, []segment.Slice{built.SliceAll()}, options).GetColumn(1), cells)
		})
	}
}
