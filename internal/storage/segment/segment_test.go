package segment_test

import (
	"fmt"
	"math"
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
	"github.com/shardstat/shardstat/internal/tools/workload"
)

func TestSegmentKeepsRowsAndIndexesThem(t *testing.T) {
	for seed, rowCount := range []int{0, 1, 2, 30, 255, 256, 257, 512, 1000, 3000, 9000, 9000, 9000, 9000, 20_000, 70_000} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			batches := segmenttest.GenerateBatches(random, rowCount)
			built := segmenttest.BuildSegment(t, random, batches)
			require.Equal(t, len(batches), built.CountBatches())
			require.Equal(t, rowCount, built.CountRows())

			rows := readRows(built)
			rowsByBatch := make([][]segmenttest.Row, len(batches))
			for index, row := range rows {
				batchIndex := built.BatchIndexes.Get(index)
				rowsByBatch[batchIndex] = append(rowsByBatch[batchIndex], row)
			}
			for index, source := range batches {
				expected := segmenttest.ListRows([]*batch.Batch{source})
				require.True(t, slices.EqualFunc(sortRows(expected), sortRows(rowsByBatch[index]), slices.Equal), "batch %d", index)
				require.EqualValues(t, source.RowCount, segment.Slice{Segment: built, StartBatch: index, EndBatch: index + 1}.CountRecords())
			}
			for _, column := range segmenttest.Columns {
				checkIndexes(t, built.GetColumn(column.ID), column, rows)
			}
		})
	}
}

func readRows(source *segment.Segment) []segmenttest.Row {
	rows := make([]segmenttest.Row, source.CountRows())
	for index := range rows {
		rows[index] = make(segmenttest.Row, len(segmenttest.Columns))
		for columnIndex, definition := range segmenttest.Columns {
			column := source.GetColumn(definition.ID)
			if code := column.Codes.Get(index); code != column.GetNullCode() {
				rows[index][columnIndex] = value.New(value.Key(column.AppendKey(nil, code)))
			}
		}
	}
	return rows
}

func sortRows(rows []segmenttest.Row) []segmenttest.Row {
	slices.SortFunc(rows, func(a, b segmenttest.Row) int { return slices.CompareFunc(a, b, value.Compare) })
	return rows
}

func checkIndexes(t *testing.T, column *segment.Column, definition schema.Column, rows []segmenttest.Row) {
	var keys []value.Key
	var sum value.Int128
	blockSums := make([]value.Int128, bitpack.CountBlocks(len(rows)))
	for index, row := range rows {
		if cell := row[definition.ID-1]; cell.Valid {
			keys = append(keys, cell.Key)
			if definition.Type == value.Bigint {
				number := value.NewInt128(cell.Key.Int())
				sum, blockSums[index/bitpack.BlockSize] = sum.Add(number), blockSums[index/bitpack.BlockSize].Add(number)
			}
		}
	}
	require.Equal(t, len(rows)-len(keys), column.NullCount)
	require.Equal(t, sum, column.Sum)
	for index, expected := range blockSums {
		if definition.Type == value.Bigint {
			require.Equal(t, expected, column.GetBlockSum(index))
		}
	}

	slices.Sort(keys)
	distinct := slices.Compact(slices.Clone(keys))
	require.Equal(t, len(distinct), column.DistinctCount)
	require.Equal(t, len(keys), column.CountRowsBelow(len(distinct)))
	for ordinal := 0; ordinal < len(distinct); ordinal += 1 + len(distinct)/300 {
		key := distinct[ordinal]
		rank, _ := slices.BinarySearch(keys, key)
		require.Equal(t, key, column.GetKeyAt(ordinal))
		require.Equal(t, rank, column.CountRowsBelow(ordinal))
		require.Equal(t, ordinal, column.FindOrdinalAtRank(rank))
		foundOrdinal, found := column.FindOrdinal(key)
		require.True(t, found)
		require.Equal(t, ordinal, foundOrdinal)

		code := column.FindCode(ordinal)
		require.Equal(t, key, value.Key(column.AppendKey(nil, code)))
		require.EqualValues(t, column.CountRowsBelow(ordinal+1)-rank, column.Counts.Get(int(code)))
		require.Equal(t, key, column.GetKeyBySortKey(column.GetSortKey(code)))
		require.True(t, ordinal == 0 || column.GetSortKey(column.FindCode(ordinal-1)) < column.GetSortKey(code))
	}
	checkTiers(t, column)
}

func checkTiers(t *testing.T, column *segment.Column) {
	counts := column.Counts.AppendAll(nil, column.DistinctCount)
	next := uint32(0)
	for _, tier := range column.Tiers {
		require.Equal(t, next, tier.Start)
		require.Equal(t, slices.Max(counts[tier.Start:tier.End]), tier.MaxCount)
		if column.IsHashed() {
			require.True(t, slices.IsSorted(column.Digests[tier.Start:tier.End]))
		}
		if column.IsText() {
			hasher := keyhash.Hasher{}
			require.Equal(t, hasher.HashText(column.AppendKey(nil, tier.Start)), hasher.Truncate(column.Digests[tier.Start]))
		}
		next = tier.End
	}
	require.Equal(t, column.GetNullCode(), next)
}

func TestAbsentColumnIsNull(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	column := segmenttest.BuildSegment(t, random, segmenttest.GenerateBatches(random, 300)).GetColumn(99)
	require.Equal(t, 300, column.NullCount)
	require.Equal(t, slices.Repeat([]uint32{column.GetNullCode()}, 300), column.Codes.AppendAll(nil, 300))
}

func TestVerifyDetectsEveryDamagedByteAndLength(t *testing.T) {
	data := segment.Build(segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 0)), 40), segment.Options{})
	for offset := range data {
		data[offset] ^= 1 << (offset % 8)
		require.Error(t, segment.Verify(data), "offset %d", offset)
		require.NotPanics(t, func() { _, _ = segment.Open(data) })
		data[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, segment.Verify(data[:offset]), segment.ErrCorrupt)
	}
	require.ErrorIs(t, segment.Verify(append(data, 0)), segment.ErrCorrupt)
}

func TestOpenRefusesUnknownVersion(t *testing.T) {
	data := segment.Build(nil, segment.Options{})
	data[4] = 9
	_, err := segment.Open(data)
	require.ErrorContains(t, err, "version 9 is not supported")
}

func TestLayoutOfADayOfLogs(t *testing.T) {
	for preset, maxRowBytes := range map[string]int{"zipf": 16, "analyst": 35} {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			data := segment.Build(generateShard(t, preset, shardRows), segment.Options{})
			require.LessOrEqual(t, len(data), maxRowBytes*shardRows)
			built, err := segment.Open(data)
			require.NoError(t, err)
			require.True(t, built.GetColumn(workload.KeyColumn).IsHashed())
			require.False(t, built.GetColumn(workload.ValueColumn).IsHashed())

			// Block bounds exclude most blocks from a filter on one customer, and from one on a short window.
			for id, codeCount := range map[schema.ColumnID]uint32{workload.CustomerColumn: 1, workload.TimeColumn: shardRows / 100} {
				column := built.GetColumn(id)
				first, overlapCount := column.FindCode(workload.TypicalCustomer), 0
				for _, block := range column.Codes.Blocks {
					if block.Overlaps(bitpack.Range{Min: first, Max: first + codeCount - 1}) {
						overlapCount++
					}
				}
				require.Less(t, overlapCount, len(column.Codes.Blocks)/20, "column %d", id)
			}
		})
	}
}

func TestOnlyIdentifiersAreHashed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, test := range []struct {
		name       string
		isHashed   bool
		drawNumber func() int64
	}{
		{"scrambled identifier", true, func() int64 { return keyhash.Unmix(random.Uint64N(50)) }},
		{"serial identifier", true, func() int64 { return 1e9 + random.Int64N(1e6) }},
		{"popularity rank", true, func() int64 { return int64(math.Pow(1e7, random.Float64())) }},
		{"status", false, func() int64 { return 200 + random.Int64N(300) }},
		{"size", false, func() int64 { return int64(math.Exp(10 + 1.8*random.NormFloat64())) }},
		{"size that fills its range", false, func() int64 { return min(int64(math.Exp(4+1.8*random.NormFloat64())), 20_000) }},
	} {
		source := &batch.Batch{RowCount: 100_000, Vectors: []batch.Vector{{Column: 1, Type: value.Bigint}}}
		for range source.RowCount {
			source.Vectors[0].AppendNumber(test.drawNumber())
		}
		built, err := segment.Open(segment.Build([]*batch.Batch{source}, segment.Options{}))
		require.NoError(t, err)
		require.Equal(t, test.isHashed, built.GetColumn(1).IsHashed(), test.name)
	}
}
