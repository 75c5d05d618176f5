package rankscan

import (
	"fmt"
	"math"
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

var cacheStatusColumn = plan.Column{ID: 2, Type: value.Bigint}

// addCacheStatuses gives an access log a second column with few values, which depends on the size and has NULLs.
func addCacheStatuses(random *rand.Rand, batches []*batch.Batch) {
	for _, current := range batches {
		added := batch.New(&schema.Table{Columns: segmenttest.Columns[1:2]}).Vectors[0]
		for _, row := range segmenttest.ListRows([]*batch.Batch{current}) {
			if size := row[scantest.SizeColumn.ID-1]; random.IntN(50) == 0 {
				added.AppendNull()
			} else if size.Valid && size.Key.Int() < 0 {
				added.AppendNumber(-1)
			} else {
				added.AppendNumber(int64(math.Pow(random.Float64(), 8) * 3))
			}
		}
		current.Vectors = slices.Insert(current.Vectors, 1, added)
	}
}

func drawRankedFilter(random *rand.Rand) *plan.Predicate {
	newRange := func(column plan.Column, start, end int64) plan.Predicate {
		return scantest.NewRangePredicate(column, value.NewIntKey(start), value.NewIntKey(end))
	}
	cacheStatus, allButOneStatus := random.Int64N(4)-1, newRange(scantest.StatusColumn, 200, 201)
	allButOneStatus.Intervals = append(allButOneStatus.Intervals, plan.Interval{Start: value.NewIntKey(404)})
	conditions := []plan.Predicate{
		newRange(cacheStatusColumn, cacheStatus, cacheStatus+1+random.Int64N(2)),
		{Operator: plan.IsNull, Column: cacheStatusColumn},
		newRange(scantest.StatusColumn, 304, 305),
		allButOneStatus,
	}
	random.Shuffle(len(conditions), func(a, b int) { conditions[a], conditions[b] = conditions[b], conditions[a] })
	filter := &plan.Predicate{Operator: plan.And, Children: conditions[:1+random.IntN(2)]}
	for _, other := range []plan.Predicate{newRange(scantest.TimeColumn, -random.Int64N(9000)*calendar.Second, math.MaxInt64), newRange(scantest.SizeColumn, -2000, random.Int64N(90_000))} {
		if random.IntN(2) == 0 {
			filter.Children = append(filter.Children, other)
		}
	}
	return filter
}

func TestRankedCodesEqualNaiveEvaluation(t *testing.T) {
	// The first size ends at a page boundary, and the last is compressed.
	for seed, size := range []struct{ rowCount, filterCount int }{{2 * segment.PageValues, 25}, {20_000, 25}, {1<<18 + 300, 6}} {
		t.Run(fmt.Sprintf("rows=%d", size.rowCount), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 4))
			batches := scantest.GenerateAccessLog(random, 0, size.rowCount, -3000, 0.0002*float64(seed))
			addCacheStatuses(random, batches)
			slice := segmenttest.Build(t, batches, scantest.GetAccessLogOptions([]schema.RowOrder{schema.KeyOrder, schema.TimeOrder}[seed%2])).SliceAll()
			rows, usedCount := segmenttest.ListRows(batches), 0
			for range size.filterCount {
				c := scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{slice}, Filter: drawRankedFilter(random)}}
				matches := scantest.CompileReference(*c.Input.Filter)
				c.Rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
				if _, isRanked := newValuePart(t.Context(), &c.Input, slice, scantest.SizeColumn).index.(*rankedValues); isRanked {
					usedCount++
				}
				scantest.CheckValues(t, c, NewValues, scantest.SizeColumn)
			}
			require.Greater(t, usedCount, size.filterCount/2)
		})
	}
}

func TestStoredIndexSkipsConcentratedRejectedRows(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 200 {
		var all, rejected, selected sortedCodes
		allowed, firstRejected, repeatCount := rowfilter.CodeInterval{Start: random.IntN(20), End: 300 - random.IntN(20)}, random.Uint32N(300), 1+random.IntN(3)
		for code := range uint32(300) {
			for range repeatCount {
				if all = append(all, code); code-firstRejected < 60 || random.IntN(40) == 0 {
					rejected = append(rejected, code)
				} else if int(code) >= allowed.Start && int(code) < allowed.End {
					selected = append(selected, code)
				}
			}
		}
		index := newStoredIndex(all, allowed, rejected)
		for rank, code := range selected {
			require.Equal(t, int(code), index.FindCodeAtRank(rank))
		}
	}
}
