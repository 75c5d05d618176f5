package scan

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/batch"
	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/plan"
	"github.com/shardstat/shardstat/internal/segment"
	"github.com/shardstat/shardstat/internal/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/topk"
	"github.com/shardstat/shardstat/internal/value"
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
	for range min(len(hashes), c.random.IntN(30)) {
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
		key, weight := drawColumn(c.random), weights[c.random.IntN(len(weights))]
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
	})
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
