package summaryscan_test

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
	"github.com/shardstat/shardstat/internal/query/summaryscan"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// topKTask runs the rounds of a search on one task.
type topKTask struct {
	*history
	task        summaryscan.Task
	key, weight plan.Column
}

func (c topKTask) openTotals() (*summaryscan.Totals, uint64, error) {
	return summaryscan.NewTotals(c.t.Context(), c.task, c.key, c.weight, func(ranges []snapshot.BatchRange, filter *plan.Predicate) (topk.Source, uint64, error) {
		input, recordCount := c.newInput(ranges, filter)
		totals, err := topkscan.NewTotals(c.t.Context(), input, c.key, c.weight)
		return totals, recordCount, err
	})
}

func (c topKTask) getFormat() topk.KeyFormat { return topk.KeyFormat{IsText: c.key.Type == value.Text} }

func (c topKTask) RunRound(_ context.Context, round topk.Round) ([][]byte, error) {
	totals, _, err := c.openTotals()
	if err != nil {
		return nil, err
	}
	report, err := (&topk.Operator{Request: round.Request, Format: c.getFormat()}).Report(totals)
	return [][]byte{report}, err
}

// groupNaively returns all groups, and the number of the task's records.
func (c topKTask) groupNaively() (groups []topk.Group, recordCount uint64) {
	call := plan.Aggregate{Function: plan.Sum, Column: c.weight}
	if c.weight.ID == 0 {
		call.Function = plan.Count
	}
	rows, recordCount := c.evaluateNaively(c.task, plan.Query{GroupBy: []plan.GroupKey{{Column: c.key}}, Aggregates: []plan.Aggregate{call}})
	for _, row := range rows {
		total := aggregate.Total{Valid: row[1].Valid}
		if c.weight.ID == 0 {
			total.Sum = value.NewInt128(row[1].Key.Int())
		} else if total.Valid {
			total.Sum = row[1].Key.Int128()
		}
		groups = append(groups, topk.Group{Key: row[0], Total: total})
	}
	return groups, recordCount
}

// checkTopK reports whether summaries were used.
func (h *history) checkTopK(task summaryscan.Task, key, weight plan.Column, k int) bool {
	c, nullSumsFirst := topKTask{h, task, key, weight}, h.random.IntN(2) == 0
	expected, recordCount := c.groupNaively()
	result, err := topk.Search(h.t.Context(), c, topk.Query{
		K: k, Order: topk.Order{NullSumsFirst: nullSumsFirst}, Format: c.getFormat(), IsWeighted: weight.ID != 0, IncludesNullKey: true,
		TaskCount: 1, Parallelism: 1, RecordCount: recordCount, KeyBytes: 16,
	})
	if errors.Is(err, summaryscan.ErrUnused) {
		return false
	}
	require.NoError(h.t, err)
	getClass := func(group topk.Group) int {
		if group.Total.Valid == nullSumsFirst {
			return 1
		}
		return 0
	}
	slices.SortFunc(expected, func(a, b topk.Group) int {
		return cmp.Or(getClass(a)-getClass(b), b.Total.Sum.Compare(a.Total.Sum), value.Compare(a.Key, b.Key))
	})
	require.True(h.t, slices.Equal(expected[:min(k, len(expected))], result.Groups), "k %d, weight %v, filter %+v", k, weight, task.Filter)
	return true
}

func (h *history) drawRanking() (key, weight plan.Column) {
	return draw(h.random, h.key, h.key, h.key, h.key, customerColumn, latencyColumn), draw(h.random, plan.Column{}, plan.Column{}, sizeColumn, sizeColumn, extremeColumn)
}

func TestTopKEqualsNaiveRanking(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h, usedCount := newHistory(t, random, false), 0
		for range 20 {
			if key, weight := h.drawRanking(); h.checkTopK(h.newTask(h.drawFilter()), key, weight, draw(random, 1, 3, 20, 200)) {
				usedCount++
			}
		}
		require.Positive(t, usedCount)
	})
}

// A search on one task uses few of the requests that a cluster can make, so this checks the contract of topk.Source itself.
func TestTotalsBoundEveryKeyAndCountEveryRangeExactly(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		h := newHistory(t, random, false)
		for range 10 {
			c := topKTask{history: h, task: h.newTask(h.drawFilter())}
			c.key, c.weight = h.drawRanking()
			groups, expectedCount := c.groupNaively()
			groups = slices.DeleteFunc(groups, func(group topk.Group) bool { return !group.Key.Valid })
			for range 6 {
				totals, recordCount, err := c.openTotals()
				if errors.Is(err, summaryscan.ErrUnused) || len(groups) == 0 {
					break
				}
				require.NoError(t, err)
				require.Equal(t, expectedCount, recordCount)
				totals.SetLookupLimit(draw(random, 0.0, 1e9))
				residual := draw(random, 0, uint64(1)<<random.IntN(18))
				if random.IntN(2) == 0 {
					residual = max(residual, totals.FindResidual(draw(random, 4, 64), draw(random, 0, 1, 10)))
				}
				c.checkScans(totals, groups, c.drawRanges(groups), residual)
			}
		}
	})
}

func (c topKTask) hashKey(key value.Key) keyhash.Hash {
	if c.key.Type == value.Text {
		return keyhash.Hasher{}.HashText([]byte(key))
	}
	return keyhash.Hasher{}.HashInt(key.Int())
}

// drawRanges returns all hashes, or the buckets of some keys.
func (c topKTask) drawRanges(groups []topk.Group) (ranges []keyhash.Range) {
	shift := draw(c.random, 0, 20, 24, 26, 30, keyhash.Bits, keyhash.Bits)
	for _, group := range groups {
		if c.random.IntN(len(groups)) < 20 || group.Total.Sum.Clamp()%8 == 7 {
			start := c.hashKey(group.Key.Key) >> shift << shift
			ranges = append(ranges, keyhash.Range{Start: start, End: start + 1<<shift})
		}
	}
	slices.SortFunc(ranges, func(a, b keyhash.Range) int { return cmp.Compare(a.Start, b.Start) })
	return slices.Compact(ranges)
}

func (c topKTask) checkScans(totals topk.Source, groups []topk.Group, ranges []keyhash.Range, residual uint64) {
	bounds, previous := map[keyhash.Hash]uint64{}, keyhash.Hash(0)
	totals.ScanBounds(ranges, residual, func(entries []topk.Entry) {
		for _, entry := range entries {
			require.True(c.t, entry.Hash >= previous && entry.Weight > residual && keyhash.IsInRanges(ranges, entry.Hash))
			bounds[entry.Hash], previous = max(bounds[entry.Hash], entry.Weight), entry.Hash
		}
	})
	expected, scanned := map[value.Key]aggregate.Total{}, map[value.Key]aggregate.Total{}
	totals.ScanKeys(ranges, func(key []byte, total aggregate.Total) {
		_, isRepeated := scanned[value.Key(key)]
		require.False(c.t, isRepeated)
		scanned[value.Key(key)] = total
	})
	for _, group := range groups {
		if hash := c.hashKey(group.Key.Key); keyhash.IsInRanges(ranges, hash) {
			expected[group.Key.Key] = group.Total
			require.LessOrEqual(c.t, group.Total.Sum.Clamp(), max(bounds[hash], residual))
		}
	}
	require.Equal(c.t, expected, scanned)
}

func TestTopKOfWholeDaysOpensNoSegment(t *testing.T) {
	h := newHistory(t, rand.New(rand.NewPCG(3, 2)), true)
	window := newWindow(firstDay*calendar.Day, (firstDay+3)*calendar.Day)
	for _, weight := range []plan.Column{{}, sizeColumn} {
		require.True(t, h.checkTopK(h.newTask(&window), h.key, weight, 3))
		require.True(t, h.checkTopK(h.newTask(&window), customerColumn, weight, 3))
		require.True(t, h.checkTopK(h.newTask(combine(plan.And, window, newCustomerFilter(1))), h.key, weight, 1))
	}
	require.Zero(t, h.openCount.Load())
}

func TestMostAbsentKeysOfACustomerOpenNoSegment(t *testing.T) {
	const lookupCount = 50
	h := newHistory(t, rand.New(rand.NewPCG(3, 2)), true)
	h.extents = h.extents[:1]
	totals, _, err := topKTask{history: h, task: h.newTask(new(newCustomerFilter(1))), key: h.key, weight: sizeColumn}.openTotals()
	require.NoError(t, err)
	for range lookupCount {
		hash := keyhash.Hash(h.random.Uint64N(uint64(keyhash.All.End)))
		totals.ScanKeys([]keyhash.Range{{Start: hash, End: hash + 1}}, func([]byte, aggregate.Total) { t.Errorf("hash %d has a key", hash) })
	}
	require.Less(t, h.openCount.Load(), int64(lookupCount/5))
}

func TestKeysOfOtherWorkersRarelyOpenASegment(t *testing.T) {
	const lookupCount = 1000
	h := newHistory(t, rand.New(rand.NewPCG(3, 2)), true)
	totals, _, err := topKTask{history: h, task: h.newTask(nil), key: h.key}.openTotals()
	require.NoError(t, err)
	for range lookupCount {
		hash := keyhash.Hash(h.random.Uint64N(uint64(keyhash.All.End)))
		totals.ScanKeys([]keyhash.Range{{Start: hash, End: hash + 1}}, func([]byte, aggregate.Total) { t.Errorf("hash %d has a key", hash) })
	}
	require.Less(t, h.openCount.Load(), int64(len(h.extents)*lookupCount/50))
}
