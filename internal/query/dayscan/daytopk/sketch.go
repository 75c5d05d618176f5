package daytopk

import (
	"context"
	"math/bits"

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

// prefersSketch is false if the keys of tier need no table, or one that stays in the processor's cache.
func (d *day) prefersSketch(tier int, scans []dayscan.Scan) bool {
	const minKeyCount = 1 << 14
	if d.tierCount == 1 || len(scans) != 1 || d.countMaxKeys(tier, scans[0]) <= minKeyCount>>d.sizeShift {
		return false
	}
	// The codes of the key column mostly ascend with the clusters, unless each hour starts again.
	stored := scans[0].Projection
	return !d.isInKeyOrder(stored) && (d.key.Role != dayfile.KeyRole || stored.Columns[0].Kind == dayfile.TimeSlotKind)
}

func (d *day) countMaxKeys(tier int, cells dayscan.Scan) int {
	return min(cells.Pages.CountCells(), int(d.key.Tiers[tier].KeyCount))
}

// cellBuffer has the columns of some cells, from bufferpool. hashes is nil if the projection has none, and both counts in a ranking by count.
type cellBuffer struct {
	codes                             []uint32
	hashes, sums, counts, valueCounts []int64
}

// bufferedCellBytes allows for columns that grow by doubling.
const bufferedCellBytes = 2 * (4 + 4*8)

func appendColumn[T any](column, added []T) []T {
	return append(bufferpool.Grow(column, len(added)), added...)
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
			if totals = append(totals, keyTotal{cellTotal: total, code: code}); b.hashes != nil {
				totals[len(totals)-1].hash = convertHash(hasher, b.hashes[index])
			}
		}
		if len(totals) == cap(totals) || index == len(b.codes)-1 {
			table.addRuns(totals)
			totals = totals[:0]
		}
	}
}

// scanHeavyTotals is scanTierTotals for a superset of the keys that weigh more than maxWeight. A sketch of all cells excludes the others.
// If the matching cells are too many to be buffered meanwhile, it reads their pages a second time. matched adds up their positive sums.
func (d *day) scanHeavyTotals(ctx context.Context, tier int, cells dayscan.Scan, maxWeight uint64, visit func([]keyTotal)) (matched cellTotal, cellCount int) {
	const maxBufferedCells, memoryDivisor, weightsPerMaxWeight = 1 << 21, 2, 16
	d.ChargeScans(ctx, cells)
	capacity := min(maxBufferedCells>>d.sizeShift, cells.Pages.CountCells(), int(memory.GetReservation(ctx).GetShareBytes()/memoryDivisor/bufferedCellBytes))
	counterCount := weightbound.CountSketchCounters(2 * d.countMaxKeys(tier, cells))
	defer scan.ReserveScratch(ctx, counterCount*weightbound.SketchCounterBytes+capacity*bufferedCellBytes)()
	counters, buffer := bufferpool.GetZeroed[uint16](counterCount), new(cellBuffer)
	defer bufferpool.Put(counters)
	defer buffer.release()
	sketch, codes := weightbound.NewSketch(counters, maxWeight/weightsPerMaxWeight), make([]uint32, intpack.MaxCount)
	measure, _ := dayscan.NewMeasure(d.File, cells.Projection, d.weight)
	keyColumn, hashColumn := cells.Projection.FindColumn(dayfile.CodeKind, d.key.ID), cells.Projection.FindColumn(dayfile.HashKind, d.key.ID)
	cells.Pages.Scan(ctx, func(page *projection.Page) bool {
		codes, counts, sums := codes[:page.CountSelected()], measure.ReadCounts(page), measure.ReadSums(page)
		var pageTotal cellTotal
		for index, code := range page.ReadColumn(keyColumn) {
			codes[index], pageTotal.recordCount, pageTotal.sum = uint32(code), pageTotal.recordCount+counts[index], pageTotal.sum+max(sums[index], 0)
		}
		sketch.AddWeights(codes, sums)
		if matched.add(pageTotal); cellCount+len(codes) <= capacity {
			buffer.codes, buffer.sums = appendColumn(buffer.codes, codes), appendColumn(buffer.sums, sums)
			if hashColumn >= 0 {
				buffer.hashes = appendColumn(buffer.hashes, page.ReadColumn(hashColumn))
			}
			if d.weight != nil {
				buffer.counts, buffer.valueCounts = appendColumn(buffer.counts, counts), appendColumn(buffer.valueCounts, measure.ReadValueCounts(page))
			}
		}
		cellCount += len(codes)
		return true
	})
	heavy := sketch.SelectHeavy(maxWeight)
	if cellCount > capacity {
		cells.Pages = cells.Pages.Restrict(heavyCondition{heavy, keyColumn})
		d.scanTierTotals(ctx, []dayscan.Scan{cells}, visit)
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
