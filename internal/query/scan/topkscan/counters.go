package topkscan

import (
	"context"
	"math"
	"math/bits"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// counters has a cell for each of a range of codes. All cells are zero between uses, and a bitmap
// tells which ones a use has changed. So its cost follows the rows, not the size of the dictionary.
type counters struct {
	codes        bitpack.Range
	kind         cellKind
	isInKeyOrder bool
	// touched is the codes that have a row, less codes.Min.
	touched bitpack.Set
	counts  []uint32
	// A sum has 96 bits, because a segment has at most segment.MaxRows rows.
	lows      []uint64
	highs     []int32
	hasValues []bool
	// totals is the buffer of drain.
	totals [chunkCodes + 64]keyTotal
}

// chunkCodes is about the number of totals that are passed on at a time.
const chunkCodes = 512

// cellKind is the size of a cell, in bytes.
type cellKind int

const (
	countCell cellKind = 4
	// A narrowCell is lows alone, for a column without NULLs whose sums all lie in [0, 1<<64).
	narrowCell cellKind = 8
	wideCell   cellKind = 13
)

var counterPool = sync.Pool{New: func() any { return new(counters) }}

func (p *totalsPart) getCellKind() cellKind {
	if p.weight == nil {
		return countCell
	}
	if minNumber, _ := p.weight.GetNumberBounds(); minNumber >= 0 && p.weight.Sum.High == 0 && p.weight.NullCount == 0 {
		return narrowCell
	}
	return wideCell
}

// countRows adds up the rows whose key is in codes. It calls use with the counters
// of consecutive ranges, which are as long as memory allows. use must zero them, by drain or clearCounts.
func (p *totalsPart) countRows(ctx context.Context, rows rowSet, codes bitpack.Range, use func(*counters)) {
	kind, scratch := p.getCellKind(), memory.NewAllowance(ctx)
	defer scratch.Release()
	maxCodeCount := uint32(min(max(p.query.maxCounterBytes/int64(kind)/bitpack.BlockSize, 1)*bitpack.BlockSize, int64(codes.Max-codes.Min)+1))
	segment.RaiseReadError(scratch.Cover(int64(maxCodeCount) * int64(kind)))
	cells := counterPool.Get().(*counters)
	cells.isInKeyOrder = p.isInKeyOrder()
	for start := codes.Min; start <= codes.Max; start += maxCodeCount {
		cells.setRange(bitpack.Range{Min: start, Max: min(start+maxCodeCount-1, codes.Max)}, kind)
		cells.addRows(ctx, p, rows)
		segment.RaiseReadError(ctx.Err())
		use(cells)
	}
	counterPool.Put(cells) // This is not deferred: after a failure, the cells may not be zero.
}

func (c *counters) setRange(codes bitpack.Range, kind cellKind) {
	count := int(codes.Max-codes.Min) + 1
	c.codes, c.kind, c.touched = codes, kind, resizeZeros(c.touched, (count+63)/64)
	switch kind {
	case countCell:
		c.counts = resizeZeros(c.counts, count)
	case narrowCell:
		c.lows = resizeZeros(c.lows, count)
	default:
		c.lows, c.highs, c.hasValues = resizeZeros(c.lows, count), resizeZeros(c.highs, count), resizeZeros(c.hasValues, count)
	}
}

// resizeZeros returns length zeros, in the memory of zeros if that is enough. It leaves room for a slightly larger segment.
func resizeZeros[T any](zeros []T, length int) []T {
	if length > cap(zeros) {
		zeros = make([]T, length+length/8)
		memory.PreferHugePages(zeros)
	}
	return zeros[:length]
}

func (c *counters) addRows(ctx context.Context, p *totalsPart, rows rowSet) {
	reader, hasAllCodes := p.newBlockReader(rows), p.key.NullCount == 0 && c.codes == p.getAllCodes()
	for blockInPage, selected := range reader.scanBlocks(ctx, rows) {
		mask := *selected
		if len(p.patterns) > 0 && p.isExcluded(reader.keyPage.Blocks[blockInPage]) {
			continue
		}
		if !hasAllCodes {
			reader.keyPage.Match(blockInPage, c.codes, &mask)
		}
		if !mask.IsEmpty() {
			c.addBlock(reader, blockInPage, &mask, p.weight)
		}
	}
}

// addBlock adds rows whose keys all have a cell.
func (c *counters) addBlock(reader *blockReader, block int, mask *bitpack.Mask, weight *segment.Column) {
	if bounds := reader.keyPage.Blocks[block]; c.kind == countCell && bounds.Min == bounds.Max {
		c.counts[bounds.Min-c.codes.Min] += uint32(mask.Count())
		c.touched.Add(bounds.Min - c.codes.Min)
		return
	}
	keys := reader.extractKeys(block, mask)
	if c.prefetchCells(keys); c.kind == countCell {
		c.addCounts(keys)
		return
	}
	c.addWeights(keys, reader, block, mask, weight)
}

// addWeights adds the weight of each row that mask selects to the cell of that element of keys.
func (c *counters) addWeights(keys []uint32, reader *blockReader, block int, mask *bitpack.Mask, weight *segment.Column) {
	reader.weightPage.Extract(block, bitpack.AllValues, mask, reader.weightCodes[:])
	c.addSums(keys, reader.weights.ReadNumbers(reader.weightCodes[:len(keys)]), &reader.weightCodes, weight.GetNullCode())
}

// prefetchCells overlaps the cache misses of keys, unless they are many and close to each other.
func (c *counters) prefetchCells(keys []uint32) {
	const minDistance = 1 << 17
	switch {
	case c.codes.Max-c.codes.Min < minDistance || c.isInKeyOrder && len(keys) > bitpack.BlockSize/4:
	case c.kind == countCell:
		prefetch.LoadElements(c.counts, keys, c.codes.Min)
	default:
		prefetch.LoadElements(c.lows, keys, c.codes.Min)
	}
}

//go:noinline
func (c *counters) addCounts(keys []uint32) {
	counts, touched, first := c.counts, c.touched, c.codes.Min
	for _, code := range keys {
		counts[code-first]++
		touched.Add(code - first)
	}
}

func (c *counters) addSums(keys []uint32, weights []int64, weightCodes *rowfilter.CodeBuffer, nullCode uint32) {
	lows, touched, first := c.lows, c.touched, c.codes.Min
	if weights = weights[:len(keys)]; c.kind == narrowCell {
		for index, code := range keys {
			lows[code-first] += uint64(weights[index])
			touched.Add(code - first)
		}
		return
	}
	for index, code := range keys {
		cell := code - first
		low, carry := bits.Add64(lows[cell], uint64(weights[index]), 0)
		lows[cell], c.highs[cell] = low, c.highs[cell]+int32(weights[index]>>63)+int32(carry)
		c.hasValues[cell] = c.hasValues[cell] || weightCodes[index] != nullCode
		touched.Add(cell)
	}
}

// drain zeroes the cells. It passes those that reach *minWeight to visit, in ascending chunks, which visit may change.
// visit may also raise *minWeight.
func (c *counters) drain(minWeight *uint64, visit func([]keyTotal)) {
	count := 0
	for word, remaining := range c.touched {
		if remaining == 0 {
			continue
		}
		switch c.touched[word] = 0; c.kind {
		case countCell:
			count = drainWord(c, c.counts, word, remaining, *minWeight, count)
		case narrowCell:
			count = drainWord(c, c.lows, word, remaining, *minWeight, count)
		default:
			count = c.drainWideWord(word, remaining, *minWeight, count)
		}
		if count >= chunkCodes {
			visit(c.totals[:count])
			count = 0
		}
	}
	if count > 0 {
		visit(c.totals[:count])
	}
}

// drainWord moves the cells of one word of c.touched to c.totals[count:], and returns the new count.
func drainWord[T uint32 | uint64](c *counters, cells []T, word int, remaining, minWeight uint64, count int) int {
	for ; remaining != 0; remaining &= remaining - 1 {
		cell := word*64 + bits.TrailingZeros64(remaining)
		if weight := uint64(cells[cell]); weight >= minWeight {
			c.totals[count] = keyTotal{value.Int128{Low: weight}, segment.Digest(c.codes.Min + uint32(cell))}
			count++
		}
		cells[cell] = 0
	}
	return count
}

func (c *counters) drainWideWord(word int, remaining, minWeight uint64, count int) int {
	for ; remaining != 0; remaining &= remaining - 1 {
		cell := word*64 + bits.TrailingZeros64(remaining)
		total := keyTotal{nullSum, segment.Digest(c.codes.Min + uint32(cell))}
		if c.hasValues[cell] {
			total.sum = value.Int128{High: int64(c.highs[cell]), Low: c.lows[cell]}
		}
		if total.getWeight() >= minWeight {
			c.totals[count] = total
			count++
		}
		c.lows[cell], c.highs[cell], c.hasValues[cell] = 0, 0, false
	}
	return count
}

// clearCells zeroes the cells of a caller that has read them directly.
func (c *counters) clearCells() { c.drain(new(uint64(math.MaxUint64)), func([]keyTotal) {}) }

// subtractFrom takes keys in c.codes, whose totals are counts. Most have no row here, and the bitmap says so without a cache miss.
func (c *counters) subtractFrom(keys []keyTotal) {
	for index := range keys {
		if cell := keys[index].getCode() - c.codes.Min; c.touched.GetBit(cell) != 0 {
			keys[index].sum.Low -= uint64(c.counts[cell])
		}
	}
}
