package projection_test

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const columnCount, projectionID = 4, 3

type cell [columnCount]int64

func compareCells(a, b cell) int { return slices.Compare(a[:], b[:]) }

func drawCell(random *rand.Rand) cell {
	return cell{random.Int64N(5) - 1, random.Int64N(40), random.Int64N(3000), []int64{math.MinInt64, -1, 0, 9, math.MaxInt64}[random.IntN(5)]}
}

func drawSortedCells(random *rand.Rand, cellCount int) (cells []cell) {
	for range cellCount {
		cells = append(cells, drawCell(random))
	}
	slices.SortFunc(cells, compareCells)
	return cells
}

func encodeCells(t *testing.T, cells []cell, format projection.Format) []byte {
	data, err := pagefile.Encode(nil, func(output *pagefile.Writer) error {
		format.ColumnCount = columnCount
		writer := projection.NewWriter(output, projectionID, format)
		for group := range slices.Chunk(cells, 777) {
			columns := make([][]int64, columnCount)
			for _, each := range group {
				for column := range columns {
					columns[column] = append(columns[column], each[column])
				}
			}
			writer.Append(columns)
		}
		cellCount, _ := writer.Finish()
		require.Equal(t, len(cells), cellCount)
		return nil
	})
	require.NoError(t, err)
	return data
}

func openProjection(t *testing.T, data []byte) *projection.Reader {
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(data), Size: int64(len(data))}, nil)
	require.NoError(t, err)
	return projection.NewReader(file, nil, projectionID, columnCount)
}

func scanCells(ctx context.Context, reader *projection.Reader, condition projection.Condition) (cells []cell, err error) {
	defer segment.RecoverReadError(&err)
	reader.Scan(ctx, condition, func(page *projection.Page) bool {
		start := len(cells)
		cells = append(cells, make([]cell, page.CountSelected())...)
		for column := range columnCount {
			for index, number := range page.ReadColumn(column) {
				cells[start+index][column] = number
			}
		}
		return true
	})
	return cells, nil
}

// drawCondition also returns the naive evaluation of its result.
func drawCondition(random *rand.Rand, depth int) (projection.Condition, func(cell) bool) {
	column, samples := random.IntN(columnCount), drawSortedCells(random, 2*[]int{0, 1, 3, 100}[random.IntN(4)])
	kind := random.IntN(4 + 3*min(depth, 1))
	switch kind {
	case 0:
		return nil, func(cell) bool { return true }
	case 1:
		var ends []int64
		for _, each := range samples {
			ends = append(ends, each[column])
		}
		slices.Sort(ends)
		var ranges []projection.Range
		for pair := range slices.Chunk(slices.Compact(ends), 2) {
			ranges = append(ranges, projection.Range{Min: pair[0], Max: pair[len(pair)-1]})
		}
		return projection.InRanges(column, ranges...), func(c cell) bool {
			return slices.ContainsFunc(ranges, func(r projection.Range) bool { return r.Min <= c[column] && c[column] <= r.Max })
		}
	case 2:
		set := make(bitpack.Set, random.IntN(50))
		for index := range set {
			set[index] = []uint64{0, math.MaxUint64, random.Uint64()}[random.IntN(3)]
		}
		return projection.InSet(column, set), func(c cell) bool {
			return uint64(c[column]) < uint64(64*len(set)) && set.GetBit(uint32(c[column])) != 0
		}
	case 3:
		var tuples []int64
		for _, each := range samples {
			tuples = append(tuples, each[:column+1]...)
		}
		return projection.HasPrefix(column+1, tuples), func(c cell) bool {
			return slices.ContainsFunc(samples, func(each cell) bool { return slices.Equal(each[:column+1], c[:column+1]) })
		}
	}
	first, matchesFirst := drawCondition(random, depth-1)
	second, matchesSecond := drawCondition(random, depth-1)
	switch kind {
	case 4:
		return projection.And(first, second), func(c cell) bool { return matchesFirst(c) && matchesSecond(c) }
	case 5:
		return projection.Or(first, second), func(c cell) bool { return matchesFirst(c) || matchesSecond(c) }
	}
	return projection.Not(first), func(c cell) bool { return !matchesFirst(c) }
}

func TestScanEqualsNaiveFilter(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		cells := drawSortedCells(random, []int{0, 1, 300, 9000}[seed%4])
		reader := openProjection(t, encodeCells(t, cells, projection.Format{
			PageCells: []int{0, 1, 3, 100}[random.IntN(4)], ChunkPages: random.IntN(5), PartitionColumnCount: random.IntN(3), IsDouble: []bool{seed%8 < 4},
		}))
		for range 40 {
			condition, isMatch := drawCondition(random, 2)
			actual, err := scanCells(t.Context(), reader, condition)
			require.NoError(t, err)
			require.True(t, slices.Equal(slices.DeleteFunc(slices.Clone(cells), func(c cell) bool { return !isMatch(c) }), actual), "seed %d", seed)
		}
	}
}

func TestPointLookupListsFewPages(t *testing.T) {
	cells := drawSortedCells(rand.New(rand.NewPCG(1, 2)), 50_000)
	reader := openProjection(t, encodeCells(t, cells, projection.Format{PageCells: 64, ChunkPages: 16, PartitionColumnCount: 1}))
	require.Equal(t, len(cells), reader.FindPages(t.Context(), nil).CountCells())
	for index := 0; index < len(cells); index += 997 {
		// The pages at both ends of the second column's value have wide bounds in the third.
		require.LessOrEqual(t, reader.FindPages(t.Context(), projection.HasPrefix(3, cells[index][:3])).CountPages(), 4)
	}
}

func TestScanFailsOnDamageAndCancellation(t *testing.T) {
	data := encodeCells(t, drawSortedCells(rand.New(rand.NewPCG(1, 2)), 9000), projection.Format{})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := scanCells(canceled, openProjection(t, data), nil)
	require.ErrorIs(t, err, context.Canceled)
	data[len(data)/2] ^= 1
	_, err = scanCells(t.Context(), openProjection(t, data), nil)
	require.ErrorIs(t, err, pagefile.ErrCorrupt)
}

func TestFindFewPagesAcceptsExactlyTheLimit(t *testing.T) {
	cells := drawSortedCells(rand.New(rand.NewPCG(1, 2)), 40_000)
	reader := openProjection(t, encodeCells(t, cells, projection.Format{PageCells: 1000, ChunkPages: 10}))
	// The conditions select all cells of every chunk, of some, and of none.
	for _, condition := range []projection.Condition{nil, projection.InRanges(0, projection.Range{Max: 2}), projection.InRanges(2, projection.Range{Max: 5})} {
		cellCount := reader.FindPages(t.Context(), condition).CountCells()
		pages, areFew := reader.FindFewPages(t.Context(), condition, cellCount)
		require.True(t, areFew)
		require.Equal(t, cellCount, pages.CountCells())
		_, areFew = reader.FindFewPages(t.Context(), condition, cellCount-1)
		require.False(t, areFew)
	}
}
