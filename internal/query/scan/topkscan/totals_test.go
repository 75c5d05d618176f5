package topkscan

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// referenceTotals is the naive twin of Totals.
type referenceTotals struct {
	summary topk.Summary
	totals  map[value.Key]aggregate.Total
	hashes  map[value.Key]keyhash.Hash

	hasNegativeWeights bool
}

func newReferenceTotals(c scantest.Case, key, weight plan.Column) *referenceTotals {
	reference := &referenceTotals{totals: map[value.Key]aggregate.Total{}, hashes: map[value.Key]keyhash.Hash{}}
	for _, row := range c.Rows {
		addend := value.NewInt(1)
		if weight.ID != 0 {
			addend = row[weight.ID-1]
		}
		reference.hasNegativeWeights = reference.hasNegativeWeights || addend.Valid && addend.Key.Int() < 0
		addRow := func(total aggregate.Total) aggregate.Total {
			if !addend.Valid {
				return total
			}
			return aggregate.Total{Sum: total.Sum.Add(value.NewInt128(addend.Key.Int())), Valid: true}
		}
		cell := row[key.ID-1]
		if !cell.Valid {
			reference.summary.NullKeyRecordCount++
			reference.summary.NullKeyTotal = addRow(reference.summary.NullKeyTotal)
			continue
		}
		reference.totals[cell.Key] = addRow(reference.totals[cell.Key])
		if key.Type == value.Text {
			reference.hashes[cell.Key] = c.Input.Hasher.HashText([]byte(cell.Key))
		} else {
			reference.hashes[cell.Key] = c.Input.Hasher.HashInt(cell.Key.Int())
		}
	}
	return reference
}

// checkKeys and the other checks may run on any goroutine.
func (r *referenceTotals) checkKeys(t *testing.T, totals *Totals, ranges []keyhash.Range) {
	expected := maps.Clone(r.totals)
	maps.DeleteFunc(expected, func(key value.Key, _ aggregate.Total) bool { return !keyhash.IsInRanges(ranges, r.hashes[key]) })
	actual := scantest.ListKeys(totals, ranges)
	assert.True(t, maps.Equal(expected, actual), "expected %d keys, found %d", len(expected), len(actual))
}

// checkBounds returns the number of entries.
func (r *referenceTotals) checkBounds(t *testing.T, totals *Totals, ranges []keyhash.Range, residual uint64) (entryCount int) {
	bounds, previous := map[keyhash.Hash]uint64{}, keyhash.Hash(0)
	totals.ScanBounds(ranges, residual, func(entries []topk.Entry) {
		for _, entry := range entries {
			if entry.Hash < previous || entry.Weight <= residual || !keyhash.IsInRanges(ranges, entry.Hash) {
				t.Errorf("entry %+v is out of order, outside the ranges, or not above the residual %d", entry, residual)
			}
			bounds[entry.Hash], previous, entryCount = max(bounds[entry.Hash], entry.Weight), entry.Hash, entryCount+1
		}
	})
	sums := map[keyhash.Hash]uint64{}
	for key, total := range r.totals {
		hash := r.hashes[key]
		sums[hash] = saturating.Add(sums[hash], total.Sum.Clamp())
		if keyhash.IsInRanges(ranges, hash) && total.Sum.Clamp() > max(bounds[hash], residual) {
			t.Errorf("key %q has the total %v, above its bound %d and the residual %d", key, total, bounds[hash], residual)
			return entryCount
		}
	}
	for hash, bound := range bounds {
		if !r.hasNegativeWeights && bound > saturating.Add(sums[hash], residual) {
			t.Errorf("the bound %d exceeds the weight %d by more than the residual %d", bound, sums[hash], residual)
			return entryCount
		}
	}
	return entryCount
}

func (r *referenceTotals) checkPage(t *testing.T, totals *Totals, page topk.Page) {
	keys := slices.Sorted(maps.Keys(r.totals))
	if page.IsDescending {
		slices.Reverse(keys)
	}
	actual := scantest.ListFirstKeys(totals, page)
	var expected []topk.Group
	for _, key := range keys {
		if !page.After.Valid || key != page.After.Key && (key < page.After.Key) == page.IsDescending {
			expected = append(expected, topk.Group{Key: value.New(key), Total: r.totals[key]})
		}
	}
	if !page.OnlyNullSums {
		assert.Equal(t, expected[:min(len(expected), page.Size)], actual, "page %+v", page)
		return
	}
	// Every key with a NULL sum is listed, up to the last key of a full page.
	for _, group := range expected {
		index := slices.IndexFunc(actual, func(listed topk.Group) bool { return listed.Key == group.Key })
		if assert.True(t, group.Total.Valid || index >= 0, "page %+v lacks %q", page, group.Key.Key); index == page.Size-1 {
			return
		}
	}
}

func (r *referenceTotals) countRepeatedKeys() (count int) {
	for _, total := range r.totals {
		if total.Sum.Clamp() > 1 {
			count++
		}
	}
	return count
}

func (r *referenceTotals) drawPage(c scantest.Case) topk.Page {
	page := topk.Page{Size: 1 + c.Random.IntN(1<<c.Random.IntN(9)), IsDescending: c.Random.IntN(2) == 0, OnlyNullSums: c.Random.IntN(4) == 0}
	if keys := slices.Sorted(maps.Keys(r.totals)); len(keys) > 0 && c.Random.IntN(2) == 0 {
		page.After = value.New(keys[c.Random.IntN(len(keys))])
	}
	return page
}

// drawRanges returns ranges whose bounds are random, or at or just above the hashes of keys.
func (r *referenceTotals) drawRanges(c scantest.Case) []keyhash.Range {
	start := keyhash.Hash(c.Random.Uint64N(1 << keyhash.Bits))
	bounds := []keyhash.Hash{start, min(start+1<<c.Random.IntN(keyhash.Bits+8), keyhash.All.End)}
	hashes := slices.Sorted(maps.Values(r.hashes))
	for range min(len(hashes), c.Random.IntN(1<<c.Random.IntN(10))) {
		hash := hashes[c.Random.IntN(len(hashes))]
		bounds = append(bounds, hash, hash+1)
	}
	slices.Sort(bounds)
	var ranges []keyhash.Range
	for pair := range slices.Chunk(bounds, 2) {
		if pair[0] < pair[1] {
			ranges = append(ranges, keyhash.Range{Start: pair[0], End: pair[1]})
		}
	}
	return ranges
}

func TestTotalsEqualNaiveGrouping(t *testing.T) {
	weights := []plan.Column{{}, {}, {}, {ID: 4, Type: value.Bigint}, {ID: 6, Type: value.Bigint}}
	scantest.RunCases(t, func(t *testing.T, c scantest.Case) {
		checkTotals(t, c, scantest.DrawColumn(c.Random), weights[c.Random.IntN(len(weights))])
	})
}

func checkTotals(t *testing.T, c scantest.Case, key, weight plan.Column) {
	reference := newReferenceTotals(c, key, weight)
	shareBytes := []int64{1 << 30, 1 << 30, int64(16 * len(c.Rows))}[c.Random.IntN(3)]
	if c.Random.IntN(4) == 0 {
		// Caches get no memory beside this reservation.
		budget := memory.NewBudget(1 << 30)
		c.Input.CacheMemory = budget.NewReservation(memory.Query, "the test")
		require.NoError(t, c.Input.CacheMemory.TryGrow(c.Input.CacheMemory.GetMaxBytes()*2/3))
	}
	totals, err := newTotals(t.Context(), c.Input, key, weight, shareBytes)
	require.NoError(t, err)
	defer totals.Close()
	totals.mergeRangeCodes = 16 << c.Random.IntN(8)
	if len(totals.parts) > 0 && len(c.Rows)%2 == 0 {
		totals.parts[0].query.minSketchedCount = 1
	}

	summary := totals.GetSummary()
	for _, total := range reference.totals {
		require.True(t, total.Valid || summary.MayHaveNullSums)
	}
	summary.RecordCount, summary.Weight, summary.MayHaveNullSums = 0, 0, false
	require.Equal(t, reference.summary, summary)

	var scans sync.WaitGroup
	defer scans.Wait()
	if c.Random.IntN(2) == 0 {
		reference.checkKeys(t, totals, reference.drawRanges(c))
	}
	for _, limit := range []int{1 + c.Random.IntN(10), 1 + c.Random.IntN(500)} {
		residual, ranges := totals.FindResidual(limit, c.Random.IntN(limit+1)), reference.drawRanges(c)
		require.LessOrEqual(t, reference.checkBounds(t, totals, scantest.AllHashes, residual), limit)
		reference.checkKeys(t, totals, ranges)
		reference.checkBounds(t, totals, ranges, residual/2)
		smallWeight, page := c.Random.Uint64N(6), reference.drawPage(c)
		scans.Go(func() { reference.checkBounds(t, totals, ranges, 0) })
		scans.Go(func() { reference.checkBounds(t, totals, scantest.AllHashes, smallWeight) })
		scans.Go(func() { reference.checkPage(t, totals, page) })
		scans.Wait()
	}
	reference.checkKeys(t, totals, scantest.AllHashes)
}

// The columns of generateRequestLog.
var (
	logURL, logClient    = plan.Column{ID: 1, Type: value.Text}, plan.Column{ID: 2, Type: value.Bigint}
	logSize, logCustomer = plan.Column{ID: 3, Type: value.Bigint}, plan.Column{ID: 4, Type: value.Bigint}
	logTime, logStatus   = plan.Column{ID: 5, Type: value.Timestamp}, plan.Column{ID: 6, Type: value.Bigint}
)

// formatURL returns a text that is long enough for trigram filters. Those of one directory are neighbors in a dictionary.
func formatURL(url int64) []byte {
	digits := fmt.Sprint(url)
	return fmt.Appendf(nil, "%c/%s/of/this/test/%s", digits[0], map[bool]string{true: "videos", false: "pictures"}[digits[0] >= '7'], digits)
}

// generateRequestLog returns skewed URLs, some of which customers share, and times of which some are late.
// Each size is drawn by drawSize, and is NULL if that returns false.
func generateRequestLog(random *rand.Rand, rowCount, startTime int, drawSize func(url int64) (int64, bool)) *batch.Batch {
	source := &batch.Batch{RowCount: rowCount}
	for _, column := range []plan.Column{logURL, logClient, logSize, logCustomer, logTime, logStatus} {
		source.Vectors = append(source.Vectors, batch.Vector{Column: column.ID, Type: column.Type})
	}
	for row := range rowCount {
		url, time := int64(math.Pow(20_000, random.Float64())), int64(startTime+row)
		customer := url % 13
		if url%5 == 0 {
			customer = random.Int64N(13)
		}
		if random.IntN(100) == 0 {
			time = random.Int64N(time + 1)
		}
		if url == 50 {
			source.Vectors[0].AppendNull()
		} else {
			source.Vectors[0].AppendText(formatURL(url))
		}
		source.Vectors[1].AppendNumber(int64(keyhash.Mix(int64(math.Pow(50_000, random.Float64())))))
		if size, isValid := drawSize(url); isValid {
			source.Vectors[2].AppendNumber(size)
		} else {
			source.Vectors[2].AppendNull()
		}
		source.Vectors[3].AppendNumber(customer)
		source.Vectors[4].AppendNumber(time)
		// Each status is a quarter as frequent as the last, and the rarest are NULL.
		if status := int64(bits.TrailingZeros32(random.Uint32()) / 2); status < 5 {
			source.Vectors[5].AppendNumber(status)
		} else {
			source.Vectors[5].AppendNull()
		}
	}
	return source
}

// drawRequestLog returns segments that are large enough for directories, in any row order, and a part of their batches.
func drawRequestLog(t *testing.T, random *rand.Rand) (c scantest.Case) {
	c.Random, c.Input.Parallelism = random, random.IntN(3)
	lowSize, nullShare := []int64{0, 0, 0, -300, math.MaxInt64 - 1e6}[random.IntN(5)], []float64{0, 0, 0.3}[random.IntN(3)]
	drawSize := func(url int64) (int64, bool) {
		// Only a column with a long tail is taken for a measure, and gets directories.
		return lowSize + int64(math.Pow(1e5, math.Pow(float64(keyhash.Mix(url)%100)/100, 4))*random.Float64()), random.Float64() >= nullShare
	}
	for index := range 1 + random.IntN(3) {
		batches := []*batch.Batch{
			generateRequestLog(random, 1+random.IntN(20_000), 20_000*index, drawSize), generateRequestLog(random, random.IntN(500), 20_000*index, drawSize),
		}
		order := []schema.RowOrder{schema.KeyOrder, schema.KeyOrder, schema.HybridOrder, schema.TimeOrder}[random.IntN(4)]
		layout := schema.Layout{Order: order, KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}
		endBatch := min(1+random.IntN(4), len(batches))
		options := segment.Options{Layout: layout, Parallelism: random.IntN(5), MinRankedRows: 1 << random.IntN(15)}
		options.IsTransient = options.Parallelism == 1
		built := segmenttest.Build(t, batches, options)
		if random.IntN(2) == 0 {
			built = segmenttest.Merge(t, []segment.Slice{built.SliceAll()}, options)
		}
		c.Input.Slices = append(c.Input.Slices, segment.Slice{Segment: built, EndBatch: endBatch})
		c.Rows = append(c.Rows, segmenttest.ListRows(batches[:endBatch])...)
	}
	return c
}

func drawRequestFilter(random *rand.Rand) *plan.Predicate {
	operands := []plan.Predicate{
		{Operator: plan.InIntervals, Column: logURL, Intervals: []plan.Interval{{Start: "2", End: "5"}}},
		{Operator: plan.Like, Column: logURL, Pattern: "%1%"},
		{Operator: plan.NotLike, Column: logURL, Pattern: "%0"},
		{Operator: plan.Like, Column: logURL, Pattern: "%/videos/%"},
		newIntInterval(logSize, random.Int64N(30), math.MaxInt64),
		newIntInterval(logCustomer, 0, 1+random.Int64N(12)),
		newIntInterval(logTime, random.Int64N(5000), 5000+random.Int64N(60_000)),
	}
	return &plan.Predicate{Operator: plan.And, Children: slices.DeleteFunc(operands, func(plan.Predicate) bool { return random.IntN(4) > 0 })}
}

func TestTotalsOfRequestLogsEqualNaiveGrouping(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			log := drawRequestLog(t, rand.New(rand.NewPCG(seed, 1)))
			for index, key := range []plan.Column{logURL, logURL, logURL, logURL, logClient, logClient} {
				c := log
				c.Input.Filter = drawRequestFilter(c.Random)
				matches := scantest.CompileReference(*c.Input.Filter)
				c.Rows = slices.DeleteFunc(slices.Clone(c.Rows), func(row segmenttest.Row) bool { return !matches(row) })
				checkTotals(t, c, key, []plan.Column{{}, logSize}[index%2])
			}
		})
	}
}

// Few keys repeat, some only across segments, so neither a directory nor a threshold can list them.
func TestFlatKeysEqualNaiveGrouping(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := scantest.Case{Random: rand.New(rand.NewPCG(seed, 2)), Input: scan.Input{Parallelism: int(seed % 3)}}
			layout := schema.Layout{Order: []schema.RowOrder{schema.TimeOrder, schema.KeyOrder, schema.HybridOrder}[seed%3], KeyColumn: logURL.ID}
			for index := range 3 {
				source := generateRequestLog(c.Random, []int{25_000 + 45_000*int(seed%2), 20_000, 300}[index], 25_000*index, func(int64) (int64, bool) { return 1, true })
				source.Vectors[0] = batch.Vector{Column: logURL.ID, Type: logURL.Type}
				for range source.RowCount {
					source.Vectors[0].AppendText(fmt.Appendf(nil, "/objects/%d", c.Random.IntN(2_000_000)))
				}
				c.Input.Slices = append(c.Input.Slices, segmenttest.Build(t, []*batch.Batch{source}, segment.Options{Layout: layout}).SliceAll())
				c.Rows = append(c.Rows, segmenttest.ListRows([]*batch.Batch{source})...)
			}
			operands := []plan.Predicate{
				{Operator: []plan.Operator{plan.Like, plan.NotLike}[seed/4], Column: logURL, Pattern: "%7%"},
				{Operator: plan.InIntervals, Column: logTime, Intervals: []plan.Interval{{Start: value.NewIntKey(5000)}}},
			}
			c.Input.Filter = &plan.Predicate{Operator: plan.And, Children: operands[seed%2 : 1+seed/2%2]}
			matches := scantest.CompileReference(*c.Input.Filter)
			c.Rows = slices.DeleteFunc(c.Rows, func(row segmenttest.Row) bool { return !matches(row) })
			reference := newReferenceTotals(c, logURL, plan.Column{})
			totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
			require.NoError(t, err)
			defer totals.Close()
			totals.mergeRangeCodes, totals.minLargeRowCount = 1000, 1
			require.LessOrEqual(t, reference.checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(5, 1)), 5)
			require.Equal(t, seed%2 == 0, totals.parts[0].head.residual == math.MaxUint64, "only a pattern skips the leaders")
			require.Equal(t, reference.countRepeatedKeys(), reference.checkBounds(t, totals, scantest.AllHashes, 1))
			require.Nil(t, totals.window)
			reference.checkBounds(t, totals, scantest.AllHashes, 0)
			reference.checkKeys(t, totals, reference.drawRanges(c))
		})
	}
}

func TestStoredHashOrderEqualsNaiveGrouping(t *testing.T) {
	const digest = 0xdeadbeef12 << 24
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := scantest.Case{Random: rand.New(rand.NewPCG(seed, 3))}
			c.Input.Hasher.DroppedBits = []uint8{0, 0, 0, 20}[seed]
			key := plan.Column{ID: 1, Type: value.Bigint}
			for _, rowCount := range []int{66_000, 900, 66_000, 40}[:1+seed] {
				// The first two keys have one hash.
				numbers := []int64{keyhash.Unmix(digest), keyhash.Unmix(digest + 1)}
				for len(numbers) < rowCount {
					numbers = append(numbers, int64(keyhash.Mix(c.Random.Int64N(150_000))))
				}
				batches := []*batch.Batch{{RowCount: rowCount, Vectors: []batch.Vector{{Column: key.ID, Type: key.Type, Numbers: numbers}}}}
				c.Input.Slices = append(c.Input.Slices, segmenttest.BuildSegment(t, c.Random, batches).SliceAll())
				c.Rows = append(c.Rows, segmenttest.ListRows(batches)...)
			}
			reference := newReferenceTotals(c, key, plan.Column{})
			totals, err := NewTotals(t.Context(), c.Input, key, plan.Column{})
			require.NoError(t, err)
			defer totals.Close()
			reference.checkBounds(t, totals, scantest.AllHashes, 0)
			require.NotNil(t, totals.ordered)
			for residual := range uint64(4) {
				reference.checkBounds(t, totals, reference.drawRanges(c), residual/2)
			}
			reference.checkBounds(t, totals, []keyhash.Range{{Start: digest >> 24, End: digest>>24 + 1}}, 0)
			require.Nil(t, totals.window)
		})
	}
}

// The heavy keys of a skewed column come from the directories, and their totals from their runs.
func TestLeadersAreFoundWithoutAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	source := generateRequestLog(random, 200_000, 0, func(int64) (int64, bool) { return int64(math.Pow(1e4, math.Pow(random.Float64(), 5))), true })
	built := segmenttest.Build(t, []*batch.Batch{source}, segment.Options{Layout: schema.Layout{KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}})
	window := &plan.Predicate{Operator: plan.InIntervals, Column: logTime, Intervals: []plan.Interval{{Start: value.NewIntKey(100_000)}}}
	for _, weight := range []plan.Column{{}, logSize} {
		totals, err := NewTotals(t.Context(), scan.Input{Slices: []segment.Slice{built.SliceAll()}, Filter: window}, logURL, weight)
		require.NoError(t, err)
		require.InDelta(t, 20, len(scantest.ListKeys(totals, scantest.ListLeaderRanges(totals, 20))), 2)
		require.Nil(t, totals.parts[0].rows.matching)
		require.Nil(t, totals.parts[0].rows.rejected)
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
		RowCount: 3 * rowfilter.BlocksPerCancellationCheck * bitpack.BlockSize,
		Vectors:  []batch.Vector{{Column: 1, Type: key.Type}, {Column: 2, Type: size.Type}},
	}
	for row := range int64(source.RowCount) {
		source.Vectors[0].AppendNumber(row % 3000 * (row % 7))
		source.Vectors[1].AppendNumber(row % 1009)
	}
	// The cluster column is absent, so every block has selected rows.
	built := segmenttest.Build(t, []*batch.Batch{source}, segment.Options{Layout: schema.Layout{Order: schema.TimeOrder, ClusterColumn: 3}})
	filter := &plan.Predicate{Operator: plan.InIntervals, Column: size, Intervals: []plan.Interval{{End: value.NewIntKey(500)}}}
	input := scan.Input{Slices: []segment.Slice{{Segment: built, EndBatch: 1}}, Filter: filter}
	readTotals := func(totals *Totals) (_ []map[value.Key]aggregate.Total, err error) {
		defer segment.RecoverReadError(&err)
		return []map[value.Key]aggregate.Total{scantest.ListKeys(totals, scantest.ListLeaderRanges(totals, 50)), scantest.ListKeys(totals, scantest.AllHashes)}, nil
	}
	pivots := []value.Key{value.NewIntKey(10), value.NewIntKey(5000)}
	for _, shareBytes := range []int64{1 << 30, 1 << 18} {
		var expectedEntries []map[value.Key]aggregate.Total
		var expectedPositions []rank.Position
		for _, checkCount := range []int64{math.MaxInt64, 1, 2, 3, 5, 20, 50} {
			ctx := &cancelingContext{Context: t.Context()}
			totals, err := newTotals(t.Context(), input, key, size, shareBytes)
			require.NoError(t, err)
			values, err := rankscan.NewValues(t.Context(), input, key)
			require.NoError(t, err)
			ctx.remainingChecks.Store(checkCount)
			entries, err := readTotals(totals.WithContext(ctx))
			ctx.remainingChecks.Store(checkCount)
			positions := values.WithContext(ctx).CountAround(pivots)
			if checkCount == math.MaxInt64 {
				expectedEntries, expectedPositions = entries, positions
			} else {
				require.ErrorIs(t, err, context.Canceled)
			}
			entries, err = readTotals(totals)
			require.NoError(t, err)
			require.Equal(t, expectedEntries, entries)
			require.Equal(t, expectedPositions, values.CountAround(pivots))
		}
	}
}

// Random tasks are too small to have keys with the same full-width hash.
func TestTotalsSeparateKeysWithEqualHashes(t *testing.T) {
	const digest = 0xdeadbeef12 << 24
	texts, numbers := []string{"553382", "1387416", "other"}, []int64{keyhash.Unmix(digest), keyhash.Unmix(digest + 1), math.MinInt64}
	require.Equal(t, keyhash.Hasher{}.HashText([]byte(texts[0])), keyhash.Hasher{}.HashText([]byte(texts[1])))
	columns := []plan.Column{{ID: 1, Type: value.Text}, {ID: 2, Type: value.Bigint}, {ID: 3, Type: value.Bigint}}
	for seed := range uint64(100) {
		c := scantest.Case{Random: rand.New(rand.NewPCG(seed, 0))}
		for range 1 + c.Random.IntN(4) {
			source := &batch.Batch{Vectors: []batch.Vector{{Column: 1, Type: value.Text}, {Column: 2, Type: value.Bigint}, {Column: 3, Type: value.Bigint}}}
			for key := range texts {
				for range c.Random.IntN(1 + c.Random.IntN(12)) {
					source.RowCount++
					source.Vectors[0].AppendText([]byte(texts[key]))
					source.Vectors[1].AppendNumber(numbers[key])
					source.Vectors[2].AppendNumber(c.Random.Int64N(8) - 3)
				}
			}
			built := segmenttest.BuildSegment(t, c.Random, []*batch.Batch{source})
			c.Input.Slices = append(c.Input.Slices, segment.Slice{Segment: built, EndBatch: 1})
			c.Rows = append(c.Rows, segmenttest.ListRows([]*batch.Batch{source})...)
		}
		for _, key := range columns[:2] {
			for _, weight := range []plan.Column{{}, columns[2]} {
				totals, err := NewTotals(t.Context(), c.Input, key, weight)
				require.NoError(t, err)
				reference := newReferenceTotals(c, key, weight)
				reference.checkKeys(t, totals, scantest.ListLeaderRanges(totals, 3))
				for residual := range uint64(20) {
					reference.checkBounds(t, totals, scantest.AllHashes, residual)
				}
				reference.checkKeys(t, totals, scantest.AllHashes)
				totals.Close()
			}
		}
	}
}
