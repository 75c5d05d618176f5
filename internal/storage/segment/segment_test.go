package segment_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// segmentCase is a random segment and its source.
type segmentCase struct {
	random  *rand.Rand
	batches []*batch.Batch
	built   *segment.Segment
	// rows and batchIndexes were read from built, in stored order.
	rows         []segmenttest.Row
	batchIndexes []uint32
}

func runSegmentCases(t *testing.T, check func(*testing.T, segmentCase)) {
	rowCounts := []int{0, 1, 2, 30, 255, 256, 257, 512, 1024, 3000, 3000, 3000, 9000, 9000, 9000, 9000, segment.PageValues, 20_000, 40_000, 70_000, 270_000}
	for seed, rowCount := range rowCounts {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := segmentCase{random: rand.New(rand.NewPCG(uint64(seed), 0))}
			c.batches = segmenttest.GenerateBatches(c.random, rowCount)
			c.built = segmenttest.BuildSegment(t, c.random, c.batches)
			c.rows, c.batchIndexes = segmenttest.ReadRows(c.built, segmenttest.Columns)
			check(t, c)
		})
	}
}

func TestSegmentKeepsRowsAndIndexesThem(t *testing.T) { runSegmentCases(t, checkSegment) }

func checkSegment(t *testing.T, c segmentCase) {
	checkBatches(t, c)
	checkSlices(t, c)
	checkRuns(t, c.built)
	for _, definition := range segmenttest.Columns {
		column := c.built.GetColumn(definition.ID)
		keys := make([]value.Value, len(c.rows))
		for index, row := range c.rows {
			keys[index] = row[definition.ID-1]
		}
		checkColumn(t, c.random, column, keys)
	}
}

func checkBatches(t *testing.T, c segmentCase) {
	require.Equal(t, len(c.batches), c.built.CountBatches())
	require.Equal(t, len(c.rows), c.built.CountRows())
	rowsByBatch := make([][]segmenttest.Row, len(c.batches))
	for index, row := range c.rows {
		rowsByBatch[c.batchIndexes[index]] = append(rowsByBatch[c.batchIndexes[index]], row)
	}
	for index, source := range c.batches {
		expected := segmenttest.ListRows([]*batch.Batch{source})
		require.True(t, slices.EqualFunc(sortRows(expected), sortRows(rowsByBatch[index]), slices.Equal), "batch %d", index)
		require.EqualValues(t, source.RowCount, segment.Slice{Segment: c.built, StartBatch: index, EndBatch: index + 1}.CountRecords())
	}
}

func sortRows(rows []segmenttest.Row) []segmenttest.Row {
	slices.SortFunc(rows, func(a, b segmenttest.Row) int { return slices.CompareFunc(a, b, value.Compare) })
	return rows
}

func checkSlices(t *testing.T, c segmentCase) {
	for range 8 {
		slice := segment.Slice{Segment: c.built, EndBatch: c.random.IntN(len(c.batches) + 1)}
		slice.StartBatch = c.random.IntN(slice.EndBatch+1) * c.random.IntN(2)
		masks := make([]bitpack.Mask, bitpack.CountBlocks(len(c.rows)))
		expected := slices.Clone(masks)
		for row, index := range c.batchIndexes {
			if block := row / bitpack.BlockSize; c.random.IntN(4) > 0 {
				bitpack.Set(masks[block][:]).Add(uint32(row % bitpack.BlockSize))
				if slice.StartBatch <= int(index) && int(index) < slice.EndBatch {
					bitpack.Set(expected[block][:]).Add(uint32(row % bitpack.BlockSize))
				}
			}
		}
		for pageIndex := range c.built.CountPages() {
			slice.MatchRows(pageIndex, masks[pageIndex*segment.PageBlocks:min((pageIndex+1)*segment.PageBlocks, len(masks))])
		}
		require.True(t, slices.Equal(expected, masks), "batches [%d, %d)", slice.StartBatch, slice.EndBatch)
	}
}

func checkRuns(t *testing.T, built *segment.Segment) {
	runs := built.OpenRuns()
	if runs == nil {
		return
	}
	keys, clusters, times := runs.Key.Codes.AppendAll(nil), runs.Cluster.Codes.AppendAll(nil), built.GetColumn(built.GetTimeColumn()).Codes.AppendAll(nil)
	expectedRuns, expectedClusters, runCount := map[uint32][]segment.RowRange{}, map[uint32]segment.RowRange{}, 0
	for row, key := range keys {
		isInRun := key != runs.Key.GetNullCode() && runs.Key.CountRows(key) >= runs.MinKeyCount
		if isInRun != (row < runs.RowCount) {
			t.Fatalf("row %d has key code %d, but Runs.RowCount is %d", row, key, runs.RowCount)
		}
		if !isInRun {
			continue
		}
		previous := max(row-1, 0)
		isStart := row == 0 || key != keys[previous] || clusters[row] != clusters[previous]
		if slices.Compare([]uint32{clusters[previous], keys[previous], times[previous]}, []uint32{clusters[row], key, times[row]}) > 0 {
			t.Fatalf("row %d is out of order", row)
		}
		if isStart {
			expectedRuns[key], runCount = append(expectedRuns[key], segment.RowRange{Start: uint32(row)}), runCount+1
		}
		expectedRuns[key][len(expectedRuns[key])-1].End = uint32(row + 1)
		known := expectedClusters[clusters[row]]
		expectedClusters[clusters[row]] = segment.RowRange{Start: uint32(row) - (known.End - known.Start), End: uint32(row + 1)}
	}
	require.Equal(t, runCount, runs.CountRuns())
	for _, step := range []uint32{1, 7, 300} {
		frequent, listedCount := runs.ReadFrequentRuns(), 0
		for code := uint32(0); code < runs.Key.GetNullCode(); code += step {
			if rows, isListed := frequent.SeekRun(code); isListed {
				require.Equal(t, expectedRuns[code], []segment.RowRange{rows})
				listedCount++
			}
		}
		require.True(t, step > 1 || listedCount == len(runs.ReadFrequentRuns()))
	}
	for code := range runs.Key.GetNullCode() {
		require.True(t, len(expectedRuns[code]) == runs.CountKeyRuns(code), "key code %d", code)
		require.True(t, slices.Equal(expectedRuns[code], runs.AppendRuns(nil, code)), "key code %d", code)
	}
	for code := range runs.Cluster.GetNullCode() + 1 {
		starts := runs.AppendClusterStarts(nil)
		actual := segment.RowRange{Start: starts[code], End: starts[code+1]}
		require.True(t, actual == expectedClusters[code] || actual.Start == actual.End && expectedClusters[code].End == 0, "cluster code %d", code)
	}
}

func TestAbsentColumnIsNull(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	column := segmenttest.BuildSegment(t, random, segmenttest.GenerateBatches(random, 300)).GetColumn(99)
	checkColumn(t, random, column, make([]value.Value, 300))
}

func TestNumbersOfEveryScaleAreKept(t *testing.T) {
	encodeDoubles := func(doubles ...float64) (numbers []int64) {
		for _, double := range doubles {
			numbers = append(numbers, value.EncodeDouble(double))
		}
		return numbers
	}
	for name, vector := range map[string]batch.Vector{
		"constant":        {Type: value.Bigint, Numbers: []int64{-5, -5}},
		"extremes":        {Type: value.Bigint, Numbers: []int64{math.MinInt64, math.MaxInt64}},
		"large step":      {Type: value.Bigint, Numbers: []int64{math.MinInt64, -1 << 62, 1 << 62}},
		"shrinking step":  {Type: value.Timestamp, Numbers: []int64{-6000, 0, 9000, 9600, 9610}},
		"decimals":        {Type: value.Double, Numbers: encodeDoubles(-12.345, 0, 0.001, 0.1, 0.3, 7, 1e9)},
		"no decimals":     {Type: value.Double, Numbers: encodeDoubles(0.1, 1.0/3)},
		"large integers":  {Type: value.Double, Numbers: encodeDoubles(0.5, 1<<53, 1<<63, -1<<63)},
		"special doubles": {Type: value.Double, Numbers: encodeDoubles(1, math.Inf(-1), math.Inf(1), math.NaN(), math.SmallestNonzeroFloat64)},
	} {
		t.Run(name, func(t *testing.T) {
			vector.Column = 1
			built := segmenttest.Build(t, []*batch.Batch{{RowCount: len(vector.Numbers), Vectors: []batch.Vector{vector}}}, segment.Options{})
			var keys []value.Value
			for _, number := range vector.Numbers {
				keys = append(keys, value.NewInt(number))
			}
			checkColumn(t, rand.New(rand.NewPCG(1, 0)), built.GetColumn(1), keys)
		})
	}
}

func encodeSegment(t testing.TB, batches []*batch.Batch, options segment.Options) []byte {
	return segmenttest.Encode(t, func(output *pagefile.Writer) error { return segment.Build(t.Context(), output, batches, options) })
}

// Every damaged byte either fails a merge, which reads all rows, or lies in an index that the merge does not need.
func TestDamageFailsAReadOrLeavesItsResultIntact(t *testing.T) {
	batches := segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 0)), 1100)
	data, failureCount := encodeSegment(t, batches, segment.Options{}), 0
	for offset := 0; offset < len(data); offset += len(data) / 100 {
		data[offset] ^= 1
		merged, err := pagefile.Encode(nil, func(output *pagefile.Writer) error {
			file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(data), Size: int64(len(data))}, nil)
			if err != nil {
				return err
			}
			opened, err := segment.Open(file, nil)
			if err != nil {
				return err
			}
			return segment.Merge(t.Context(), output, []segment.Slice{opened.SliceAll()}, segment.Options{Parallelism: offset % 3})
		})
		if data[offset] ^= 1; err != nil {
			require.ErrorIs(t, err, pagefile.ErrCorrupt, "offset %d", offset)
			failureCount++
			continue
		}
		c := segmentCase{batches: batches, built: segmenttest.Open(t, merged)}
		c.rows, c.batchIndexes = segmenttest.ReadRows(c.built, segmenttest.Columns)
		checkBatches(t, c)
	}
	require.Positive(t, failureCount)
}

func TestCanceledBuildFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	batches := segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 0)), 2000)
	_, err := pagefile.Encode(nil, func(output *pagefile.Writer) error { return segment.Build(ctx, output, batches, segment.Options{}) })
	require.ErrorIs(t, err, context.Canceled)
}

// Only a large segment compresses its arrays, and only a realistic one has all kinds that are compressible.
func TestLargeRequestLogIsCompactAndKeepsItsRows(t *testing.T) {
	t.Parallel()
	const rowCount, maxRowBytes = 300_000, 24
	c := segmentCase{random: rand.New(rand.NewPCG(1, 0)), batches: generateShard(t, "cdn", productionDayRows, rowCount)}
	data := encodeSegment(t, c.batches, segment.Options{Parallelism: 2})
	require.Less(t, len(data), maxRowBytes*rowCount)
	c.built = segmenttest.Open(t, data)
	c.rows, c.batchIndexes = segmenttest.ReadRows(c.built, segmenttest.Columns)
	checkSegment(t, c)
}

// The texts are prefixes of each other and end in zeros, at and around the boundaries of the units that a merge compares.
func TestMergeOfManyInputsKeepsSimilarTextsApart(t *testing.T) {
	for seed := range uint64(30) {
		c := segmentCase{random: rand.New(rand.NewPCG(seed, 0))}
		var inputs []segment.Slice
		for range 1 + c.random.IntN(20) {
			source := &batch.Batch{RowCount: c.random.IntN(40), Vectors: []batch.Vector{{Column: 3, Type: value.Text}, {Column: 6, Type: value.Bigint}}}
			for range source.RowCount {
				text := make([]byte, c.random.IntN(13))
				for index := range text {
					text[index] = []byte{0, 0, 0, 0, 0, 1, 255}[c.random.IntN(7)]
				}
				source.Vectors[0].AppendText(text)
				source.Vectors[1].AppendNumber(math.MaxInt64 + c.random.Int64N(5) - 2)
			}
			c.batches, inputs = append(c.batches, source), append(inputs, segmenttest.Build(t, []*batch.Batch{source}, segment.Options{}).SliceAll())
		}
		c.built = segmenttest.Merge(t, inputs, segment.Options{})
		c.rows, c.batchIndexes = segmenttest.ReadRows(c.built, segmenttest.Columns)
		checkSegment(t, c)
	}
}
