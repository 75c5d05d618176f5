package rankscan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestValuesEqualSortedRows(t *testing.T) {
	scantest.RunCases(t, func(t *testing.T, c scantest.Case) {
		scantest.CheckValues(t, c, NewValues, scantest.DrawColumn(c.Random))
	})
}

func TestValuesOfOneSegmentAreScannedInParallel(t *testing.T) {
	t.Parallel()
	random, column, percent := rand.New(rand.NewPCG(1, 7)), plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}
	source := &batch.Batch{RowCount: (rowfilter.MinChunkPages+2)*segment.PageValues + 77}
	source.Vectors = []batch.Vector{{Column: column.ID, Type: column.Type}, {Column: percent.ID, Type: percent.Type}}
	cells := make([]value.Value, source.RowCount)
	for row := range cells {
		if source.Vectors[1].AppendNumber(random.Int64N(100)); random.IntN(50) == 0 {
			source.Vectors[0].AppendNull()
			continue
		}
		cells[row] = value.NewInt(random.Int64N(100_000) - 1000)
		source.Vectors[0].AppendNumber(cells[row].Key.Int())
	}
	inputSlices := []segment.Slice{segmenttest.Build(t, []*batch.Batch{source}, segment.Options{}).SliceAll()}
	for _, minPercent := range []int64{95, 50} {
		c := scantest.Case{Random: random, Input: scan.Input{Slices: inputSlices, Parallelism: 4, Filter: new(scantest.NewRangePredicate(percent, value.NewIntKey(minPercent), ""))}}
		for row, number := range source.Vectors[1].Numbers {
			if number >= minPercent {
				c.Rows = append(c.Rows, segmenttest.Row{cells[row]})
			}
		}
		values, err := NewValues(t.Context(), c.Input, column)
		require.NoError(t, err)
		if part := values.parts[0]; len(c.Rows) <= maxSortedRows {
			require.Len(t, part.index, part.valueCount)
		} else {
			require.Len(t, part.scanned.listScans(t.Context()), 2)
		}
		values.Close()
		scantest.CheckValues(t, c, NewValues, column)
		scantest.CheckValues(t, c, NewValues, column)
	}
}

func TestLongWindowIsRankedByItsComplement(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 3))
	batches := scantest.GenerateAccessLog(random, 0, 5*segment.PageValues, -3000, 0)
	c := scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{segmenttest.Build(t, batches, scantest.GetAccessLogOptions(schema.TimeOrder)).SliceAll()}}}
	c.Input.Filter = new(scantest.NewRangePredicate(scantest.TimeColumn, "", value.NewIntKey(70_000*calendar.Second)))
	matches := scantest.CompileReference(*c.Input.Filter)
	c.Rows = slices.DeleteFunc(segmenttest.ListRows(batches), func(row segmenttest.Row) bool { return !matches(row) })
	values, err := NewValues(t.Context(), c.Input, scantest.SizeColumn)
	require.NoError(t, err)
	defer values.Close()
	require.True(t, values.parts[0].scanned.scansComplement)
	for _, column := range []plan.Column{scantest.SizeColumn, scantest.SizeColumn, scantest.StatusColumn, scantest.URLColumn} {
		scantest.CheckValues(t, c, NewValues, column)
	}
}
