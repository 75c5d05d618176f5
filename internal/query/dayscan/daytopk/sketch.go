package daytopk

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/weightbound"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// prefersSketch is false if a table of the keys of tier stays in the cache. So does that of the key column, whose codes mostly ascend with the clusters.
func (d *day) prefersSketch(tier int, scans []dayscan.Scan) bool {
	const minKeyCount = 1 << 17
	return d.key.Role != dayfile.KeyRole && d.tierCount > 1 &&
		min(countCells(scans), int(d.key.Tiers[tier].KeyCount)) > minKeyCount>>d.sizeShift && !d.isInKeyOrder(scans[0].Projection)
}

// cellBuffer has the columns of some cells, from bufferpool. counts and valueCounts are nil in a ranking by count.
type cellBuffer struct {
	codes                             []uint32
	hashes, sums, counts, valueCounts []int64
}

const bufferedCellBytes = 4 + 4*8

func newCellBuffer(capacity int, isWeighted bool) *cellBuffer {
	b := &cellBuffer{codes: bufferpool.Get[uint32](capacity), hashes: bufferpool.Get[int64](capacity), sums: bufferpool.Get[int64](capacity)}
	if isWeighted {
		b.counts, b.valueCounts = bufferpool.Get[int64](capacity), bufferpool.Get[int64](capacity)
	}
	return b
}

func (b *cellBuffer) release() {
	bufferpool.Put(b.codes)
	for _, column := range [...][]int64{b.hashes, b.sums, b.counts, b.valueCounts} {
		bufferpool.Put(column)
	}
}

// addHeavyCells adds the cells that have one of codes to table.
func (b *cellBuffer) addHeavyCells(table *keyTable, codes weightbound.HeavyCodes, hasher keyhash.Hasher) {
	totals := make([]keyTotal, 0, intpack.MaxCount)
	for index, code := range b.codes {
		if codes.Contains(code) {
			total := cellTotal{b.sums[index], b.sums[index], b.sums[index]}
			if b.counts != nil {
				total.recordCount, total.valueCount = b.counts[index], b.valueCounts[index]
			}
			totals = append(totals, keyTotal{cellTotal: total, hash: convertHash(hasher, b.hashes[index]), code: code})
		}
		if len(totals) == cap(totals) || index == len(b.codes)-1 {
			table.addRuns(totals)
			totals = totals[:0]
		}
	}
}

// scanHeavyTotals is scanTierTotals for a superset of the keys that weigh more than maxWeight. A sketch of all cells excludes the others.
// If the matching cells are too many to be buffered meanwhile, it reads their pages a second time. matched adds up their positive sums.
func (d *day) scanHeavyTotals(ctx context.Context, scans []dayscan.Scan, maxWeight uint64, visit func([]keyTotal)) (matched cellTotal, cellCount int) {
	const maxBufferedCells, memoryDivisor, weightsPerMaxWeight = 1 << 21, 4, 16
	capacity := min(maxBufferedCells>>d.sizeShift, countCells(scans), int(memory.GetReservation(ctx).GetShareBytes()/memoryDivisor/bufferedCellBytes))
	counterCount := weightbound.CountSketchCounters(countCells(scans))
	defer scan.ReserveScratch(ctx, counterCount*weightbound.SketchCounterBytes+capacity*bufferedCellBytes)()
	counters, buffer := bufferpool.GetZeroed[uint16](counterCount), newCellBuffer(capacity, d.weight != nil)
	defer bufferpool.Put(counters)
	defer buffer.release()
	sketch, codes := weightbound.NewSketch(counters, maxWeight/weightsPerMaxWeight), make([]uint32, intpack.MaxCount)
	for _, each := range scans {
		measure, _ := dayscan.NewMeasure(d.File, each.Projection, d.weight)
		keyColumn, hashColumn := each.Projection.FindColumn(dayfile.CodeKind, d.key.ID), each.Projection.FindColumn(dayfile.HashKind, d.key.ID)
		each.Pages.Scan(ctx, func(page *projection.Page) bool {
			codes, counts, sums := codes[:page.CountSelected()], measure.ReadCounts(page), measure.ReadSums(page)
			var pageTotal cellTotal
			for index, code := range page.ReadColumn(keyColumn) {
				codes[index], pageTotal.recordCount, pageTotal.sum = uint32(code), pageTotal.recordCount+counts[index], pageTotal.sum+max(sums[index], 0)
			}
			sketch.AddWeights(codes, sums)
			if matched.add(pageTotal); cellCount+len(codes) <= capacity {
				buffer.codes, buffer.sums, buffer.hashes = append(buffer.codes, codes...), append(buffer.sums, sums...), append(buffer.hashes, readOrZeros(page, hashColumn)...)
				if buffer.counts != nil {
					buffer.counts, buffer.valueCounts = append(buffer.counts, counts...), append(buffer.valueCounts, measure.ReadValueCounts(page)...)
				}
			}
			cellCount += len(codes)
			return true
		})
	}
	heavy := sketch.SelectHeavy(maxWeight)
	if cellCount > capacity {
		scans = slices.Clone(scans)
		for index, each := range scans {
			scans[index].Pages = each.Pages.Restrict(heavyCondition{heavy, each.Projection.FindColumn(dayfile.CodeKind, d.key.ID)})
		}
		d.scanTierTotals(ctx, scans, visit)
		return matched, cellCount
	}
	table := newKeyTable(ctx)
	defer table.release()
	buffer.addHeavyCells(table, heavy, d.hasher)
	visit(table.totals)
	return matched, cellCount
}

// heavyCondition selects the cells whose code in column is one of codes.
type heavyCondition struct {
	codes  weightbound.HeavyCodes
	column int
}

func (heavyCondition) Classify([]projection.Range) projection.Verdict { return projection.SomeCells }

func (c heavyCondition) Filter(page *projection.Page, selection *intpack.Bitmap) {
	filterCells(page.DecodeColumn(c.column), selection, func(code int64) bool { return c.codes.Contains(uint32(code)) })
}

// filterCells clears the bits of the cells whose values fail isKept.
func filterCells(values *intpack.Buffer, selection *intpack.Bitmap, isKept func(int64) bool) {
	for wordIndex, word := range selection {
		for ; word != 0; word &= word - 1 {
			if bit := bits.TrailingZeros64(word); !isKept(values[64*wordIndex+bit]) {
				selection[wordIndex] &^= 1 << bit
			}
		}
	}
}
