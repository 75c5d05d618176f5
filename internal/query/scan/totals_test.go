package scan

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

var allHashes = []keyhash.Range{keyhash.All}

// referenceTotals is the naive twin of Totals.
type referenceTotals struct {
	summary topk.Summary
	totals  map[value.Key]topk.Total
	hashes  map[value.Key]keyhash.Hash
}

func newReferenceTotals(c scanCase, key, weight plan.Column) *referenceTotals {
	reference := &referenceTotals{totals: map[value.Key]topk.Total{}, hashes: map[value.Key]keyhash.Hash{}}
	for _, row := range c.rows {
		addend := value.NewInt(1)
		if weight.ID != 0 {
			addend = row[weight.ID-1]
		}
		addRow := func(total topk.Total) topk.Total {
			if !addend.Valid {
				return total
			}
			return topk.Total{Sum: total.Sum.Add(value.NewInt128(addend.Key.Int())), Valid: true}
		}
		cell := row[key.ID-1]
		if !cell.Valid {
			reference.summary.NullKeyRecordCount++
			reference.summary.NullKeyTotal = addRow(reference.summary.NullKeyTotal)
			continue
		}
		reference.summary.RecordCount++
		reference.totals[cell.Key] = addRow(reference.totals[cell.Key])
		if key.Type == value.Text {
			reference.hashes[cell.Key] = c.input.Hasher.HashText([]byte(cell.Key))
		} else {
			reference.hashes[cell.Key] = c.input.Hasher.HashInt(cell.Key.Int())
		}
	}
	return reference
}

func (r *referenceTotals) listTotals(ranges []keyhash.Range, minWeight uint64) map[value.Key]topk.Total {
	matching := map[value.Key]topk.Total{}
	for key, total := range r.totals {
		hash := r.hashes[key]
		if total.Sum.Clamp() >= minWeight && slices.ContainsFunc(ranges, func(r keyhash.Range) bool { return r.Start <= hash && hash < r.End }) {
			matching[key] = total
		}
	}
	return matching
}

// checkScan may run on any goroutine.
func (r *referenceTotals) checkScan(t *testing.T, totals *Totals, ranges []keyhash.Range, minWeight uint64) {
	var entries []topk.Entry
	totals.ScanEntries(ranges, minWeight, func(chunk []topk.Entry) { entries = append(entries, chunk...) })
	actual := map[value.Key]topk.Total{}
	for index, entry := range entries {
		key, total := value.Key(totals.AppendKey(nil, entry)), totals.GetTotal(entry)
		actual[key] = total
		if entry.Hash != r.hashes[key] || entry.Weight != total.Sum.Clamp() || entry.Hash < entries[max(index-1, 0)].Hash {
			t.Errorf("entry %d, %+v, is out of order or does not match key %q with total %v", index, entry, key, total)
			return
		}
	}
	expected := r.listTotals(ranges, minWeight)
	assert.Equal(t, len(expected), len(entries), "minWeight %d", minWeight)
	assert.True(t, maps.Equal(expected, actual), "minWeight %d", minWeight)

	bounds := map[keyhash.Hash]uint64{}
	totals.ScanBounds(ranges, minWeight, func(chunk []topk.Entry) {
		for _, entry := range chunk {
			bounds[entry.Hash] = max(bounds[entry.Hash], entry.Weight)
		}
	})
	isUnbounded := func(entry topk.Entry) bool { return bounds[entry.Hash] < entry.Weight }
	assert.False(t, slices.ContainsFunc(entries, isUnbounded), "minWeight %d", minWeight)
}

// drawRanges returns ranges whose bounds are random, or at or just above the hashes of keys.
func (r *referenceTotals) drawRanges(c scanCase) []keyhash.Range {
	bounds := []keyhash.Hash{keyhash.Hash(c.random.Uint64N(1 << keyhash.Bits)), keyhash.All.End}
	hashes := slices.Sorted(maps.Values(r.hashes))
	for range min(len(hashes), c.random.IntN(1<<c.random.IntN(10))) {
		hash := hashes[c.random.IntN(len(hashes))]
		bounds = append(bounds, hash, hash+1)
	}
	slices.Sort(bounds)
	var ranges []keyhash.Range
	for pair := range slices.Chunk(bounds, 2) {
		ranges = append(ranges, keyhash.Range{Start: pair[0], End: pair[1]})
	}
	return ranges
}

func TestTotalsEqualNaiveGrouping(t *testing.T) {
	weights := []plan.Column{{}, {}, {}, {ID: 4, Type: value.Bigint}, {ID: 6, Type: value.Bigint}}
	runScanCases(t, func(t *testing.T, c scanCase) {
		checkTotals(t, c, drawColumn(c.random), weights[c.random.IntN(len(weights))])
	})
}

func checkTotals(t *testing.T, c scanCase, key, weight plan.Column) {
	reference := newReferenceTotals(c, key, weight)
	totals, err := newTotals(t.Context(), c.input, key, weight, []int{defaultCacheBytes, 8 * len(c.rows)}[c.random.IntN(2)])
	require.NoError(t, err)
	defer totals.Close()

	summary := totals.GetSummary()
	for _, total := range reference.totals {
		require.True(t, total.Valid || summary.MayHaveNullSums)
	}
	summary.Weight, summary.MayHaveNullSums = 0, false
	require.Equal(t, reference.summary, summary)

	var scans sync.WaitGroup
	defer scans.Wait()
	for _, limit := range []int{1 + c.random.IntN(10), 1 + c.random.IntN(500)} {
		minWeight, ranges := totals.FindMinWeight(limit), reference.drawRanges(c)
		if minWeight < math.MaxUint64 {
			require.LessOrEqual(t, len(reference.listTotals(allHashes, minWeight)), limit)
		}
		if len(reference.totals) <= limit {
			require.EqualValues(t, 1, minWeight)
		}
		smallWeight := c.random.Uint64N(6)
		scans.Go(func() { reference.checkScan(t, totals, allHashes, minWeight) })
		scans.Go(func() { reference.checkScan(t, totals, ranges, minWeight/2) })
		scans.Go(func() { reference.checkScan(t, totals, ranges, 0) })
		scans.Go(func() { reference.checkScan(t, totals, allHashes, smallWeight) })
		scans.Go(func() { reference.checkScan(t, totals, ranges[len(ranges)-1:], 1) })
	}
}

// These tasks have several large segments, positive sizes with a long tail, and a filter on the key.
func TestTotalsOfRequestLogsEqualNaiveGrouping(t *testing.T) {
	text, number, size := plan.Column{ID: 1, Type: value.Text}, plan.Column{ID: 2, Type: value.Bigint}, plan.Column{ID: 3, Type: value.Bigint}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := scanCase{random: rand.New(rand.NewPCG(seed, 1))}
			for range 1 + c.random.IntN(4) {
				source := &batch.Batch{
					RowCount: 1 + c.random.IntN(3000),
					Vectors:  []batch.Vector{{Column: 1, Type: text.Type}, {Column: 2, Type: number.Type}, {Column: 3, Type: size.Type}},
				}
				for range source.RowCount {
					key := int64(math.Pow(20_000, c.random.Float64()))
					source.Vectors[0].AppendText(fmt.Append(nil, key))
					source.Vectors[1].AppendNumber(int64(keyhash.Mix(key)))
					source.Vectors[2].AppendNumber(int64(math.Pow(1e5, c.random.Float64())) - 1)
				}
				built := segmenttest.BuildSegment(t, c.random, []*batch.Batch{source})
				c.input.Slices = append(c.input.Slices, segment.Slice{Segment: built, EndBatch: 1})
				c.rows = append(c.rows, segmenttest.ListRows([]*batch.Batch{source})...)
			}
			operands := []plan.Predicate{
				{Operator: plan.InIntervals, Column: text, Intervals: []plan.Interval{{Start: "2", End: "5"}}},
				{Operator: plan.InIntervals, Column: size, Intervals: []plan.Interval{{Start: value.NewIntKey(c.random.Int64N(1000))}}},
			}
			c.input.Filter = &plan.Predicate{Operator: plan.And, Children: operands[:seed%3]}
			matches := compileReference(*c.input.Filter)
			c.rows = slices.DeleteFunc(c.rows, func(row segmenttest.Row) bool { return !matches(row) })
			for _, key := range []plan.Column{text, number, size} {
				checkTotals(t, c, key, []plan.Column{{}, size}[seed%2])
			}
		})
	}
}

// Each selection is counted directly or by its complement. The second set of candidates lies
// within the first, and the third does not.
func TestFewCandidatesInALongTailEqualNaiveGrouping(t *testing.T) {
	key, size := plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}
	c := scanCase{random: rand.New(rand.NewPCG(1, 1))}
	source := &batch.Batch{RowCount: 60_000, Vectors: []batch.Vector{{Column: 1, Type: key.Type}, {Column: 2, Type: size.Type}}}
	for range source.RowCount {
		source.Vectors[0].AppendNumber(int64(keyhash.Mix(c.random.Int64N(30_000))))
		source.Vectors[1].AppendNumber(c.random.Int64N(100))
	}
	c.input.Slices = []segment.Slice{{Segment: segmenttest.BuildSegment(t, c.random, []*batch.Batch{source}), EndBatch: 1}}
	for _, minSize := range []int64{20, 80} {
		c.input.Filter = &plan.Predicate{Operator: plan.InIntervals, Column: size, Intervals: []plan.Interval{{Start: value.NewIntKey(minSize)}}}
		matches := compileReference(*c.input.Filter)
		c.rows = slices.DeleteFunc(segmenttest.ListRows([]*batch.Batch{source}), func(row segmenttest.Row) bool { return !matches(row) })
		reference := newReferenceTotals(c, key, plan.Column{})
		totals, err := NewTotals(t.Context(), c.input, key, plan.Column{})
		require.NoError(t, err)
		// Wide ranges also have keys that the filter excludes.
		var ranges []keyhash.Range
		for index := range keyhash.Hash(100) {
			ranges = append(ranges, keyhash.Range{Start: index * (keyhash.All.End / 100), End: index*(keyhash.All.End/100) + keyhash.All.End/10_000})
		}
		tiers := totals.parts[0].tiers
		tail := &tiers[len(tiers)-1]
		reference.checkScan(t, totals, ranges[:70], 0)
		reference.checkScan(t, totals, ranges[10:30], 2)
		require.Equal(t, bitpack.HasVectorizedFilter(), !tail.table.isLoaded())
		reference.checkScan(t, totals, ranges[50:], 0)
		require.True(t, tail.table.isLoaded())
		totals.Close()
	}
}

// cancelingContext ends at its remainingChecks-th call of Err.
type cancelingContext struct {
	context.Context
	remainingChecks atomic.Int64
}

func (c *cancelingContext) Err() error {
	if c.remainingChecks.Add(-1) <= 0 {
		return context.Canceled
	}
	return nil
}

func TestCanceledCallsStopAndLeaveNoPartialState(t *testing.T) {
	key, size := plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}
	source := &batch.Batch{
		RowCount: 3 * blocksPerCancellationCheck * bitpack.BlockSize,
		Vectors:  []batch.Vector{{Column: 1, Type: key.Type}, {Column: 2, Type: size.Type}},
	}
	for row := range int64(source.RowCount) {
		source.Vectors[0].AppendNumber(row % 3000 * (row % 7))
		source.Vectors[1].AppendNumber(row % 1009)
	}
	// The cluster column is absent, so every block has selected rows.
	built := segmenttest.Build(t, []*batch.Batch{source}, segment.Options{Layout: schema.Layout{Order: schema.TimeOrder, ClusterColumn: 3}})
	filter := &plan.Predicate{Operator: plan.InIntervals, Column: size, Intervals: []plan.Interval{{End: value.NewIntKey(500)}}}
	input := Input{Slices: []segment.Slice{{Segment: built, EndBatch: 1}}, Filter: filter}
	readTotals := func(totals *Totals) (entries []topk.Entry) {
		totals.ScanEntries(allHashes, totals.FindMinWeight(50), func(chunk []topk.Entry) { entries = append(entries, chunk...) })
		return entries
	}
	pivots := []value.Key{value.NewIntKey(10), value.NewIntKey(5000)}
	for _, cacheBytes := range []int{defaultCacheBytes, 1 << 16} {
		var expectedEntries []topk.Entry
		var expectedPositions []rank.Position
		for _, checkCount := range []int64{math.MaxInt64, 1, 2, 3, 4, 5} {
			ctx := &cancelingContext{Context: t.Context()}
			totals, err := newTotals(t.Context(), input, key, size, cacheBytes)
			require.NoError(t, err)
			values, err := NewValues(t.Context(), input, key)
			require.NoError(t, err)
			ctx.remainingChecks.Store(checkCount)
			entries := readTotals(totals.WithContext(ctx))
			ctx.remainingChecks.Store(checkCount)
			positions := values.WithContext(ctx).CountAround(pivots)
			if checkCount == math.MaxInt64 {
				expectedEntries, expectedPositions = entries, positions
			} else {
				require.Empty(t, entries)
			}
			require.Equal(t, expectedEntries, readTotals(totals))
			require.Equal(t, expectedPositions, values.CountAround(pivots))
		}
	}
}

func TestBuffersReturnToTheirClass(t *testing.T) {
	for size := 1; size < 1<<16; size += 1 + size/50 {
		buffer := getBuffer[topk.Entry](size)
		requestedBytes := countBytes(buffer[:size:size])
		require.LessOrEqual(t, getBufferBytes(requestedBytes), max(requestedBytes+requestedBytes/4, minBufferBytes))
		require.Equal(t, findClass(requestedBytes), findClass(countBytes(buffer)))
		putBuffer(buffer)
	}
}

// Random tasks are too small to have keys with the same full-width hash.
func TestTotalsSeparateKeysWithEqualHashes(t *testing.T) {
	const digest = 0xdeadbeef12 << 24
	texts, numbers := []string{"553382", "1387416", "other"}, []int64{keyhash.Unmix(digest), keyhash.Unmix(digest + 1), math.MinInt64}
	require.Equal(t, keyhash.Hasher{}.HashText([]byte(texts[0])), keyhash.Hasher{}.HashText([]byte(texts[1])))
	columns := []plan.Column{{ID: 1, Type: value.Text}, {ID: 2, Type: value.Bigint}, {ID: 3, Type: value.Bigint}}
	for seed := range uint64(100) {
		c := scanCase{random: rand.New(rand.NewPCG(seed, 0))}
		for range 1 + c.random.IntN(4) {
			source := &batch.Batch{Vectors: []batch.Vector{{Column: 1, Type: value.Text}, {Column: 2, Type: value.Bigint}, {Column: 3, Type: value.Bigint}}}
			for key := range texts {
				for range c.random.IntN(1 + c.random.IntN(12)) {
					source.RowCount++
					source.Vectors[0].AppendText([]byte(texts[key]))
					source.Vectors[1].AppendNumber(numbers[key])
					source.Vectors[2].AppendNumber(c.random.Int64N(8) - 3)
				}
			}
			built := segmenttest.BuildSegment(t, c.random, []*batch.Batch{source})
			c.input.Slices = append(c.input.Slices, segment.Slice{Segment: built, EndBatch: 1})
			c.rows = append(c.rows, segmenttest.ListRows([]*batch.Batch{source})...)
		}
		for _, key := range columns[:2] {
			for _, weight := range []plan.Column{{}, columns[2]} {
				totals, err := NewTotals(t.Context(), c.input, key, weight)
				require.NoError(t, err)
				for minWeight := range uint64(20) {
					newReferenceTotals(c, key, weight).checkScan(t, totals, allHashes, minWeight)
				}
				totals.Close()
			}
		}
	}
}
