package topkscan

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// In key order, the selected rows of most keys are neighbors. A scan for the heaviest keys then needs no counters, and drops a light
// key by its number of rows and its largest code in the summed column, before it has read any number.

const (
	// streamChunkRows rows are grouped at a time, within the second-level cache.
	streamChunkRows = 1 << 12
	// minRunStreamRows pays for finding the keys with several runs.
	minRunStreamRows = 1 << 11
	// At most one row in minRowsPerExtraRun starts a further run of a key, because such runs wait in memory.
	minRowsPerExtraRun = 16
	// maxDroppedRows is the length of the longest group that can be dropped before it is summed.
	maxDroppedRows = 256
)

// runStream groups the selected rows of a part into keys. It must not outlive a round.
type runStream struct {
	*totalsPart
	minWeight *uint64
	visit     func([]keyTotal)
	// sharedKeys is the codes that have several runs. matches is nil, or has all codes that satisfy the patterns.
	sharedKeys, matches bitpack.Set
	reader              *blockReader
	*rowChunk
	// limitedWeight is the value of *minWeight from which minCodes were computed.
	limitedWeight uint64
	// partials has the totals of the groups that may not be all rows of their keys.
	totals, partials []keyTotal
}

// chunkCapacity has room for a block beyond streamChunkRows. It is a power of two, so that a remainder replaces a bounds check.
const chunkCapacity = 2 * streamChunkRows

// rowChunk is consecutive selected rows. Its arrays are in one allocation, which leaves the registers to the loop over them.
type rowChunk struct {
	rowCount int
	// weightCodes are all 0 if totals are counts.
	keys, weightCodes [chunkCapacity]uint32
	groups            [chunkCapacity]rowGroup
	// minCodes[n-1] is the weight code that a group of n rows needs in one of them.
	minCodes [maxDroppedRows + 1]uint32
}

var rowChunks = sync.Pool{New: func() any { return new(rowChunk) }}

// rowGroup is neighboring rows of a chunk with one key.
type rowGroup struct{ start, end uint32 }

func (p *totalsPart) countExtraRuns() int { return p.runs.CountRuns() - p.key.DistinctCount }

// canStreamRuns reports whether streamRuns is possible, and faster than scanTotals.
func (p *totalsPart) canStreamRuns() bool {
	if !p.isInKeyOrder() || p.prefersSubtraction() {
		return false
	}
	return p.rows.maxCount >= minRunStreamRows && p.countExtraRuns() <= p.rows.segment.CountRows()/minRowsPerExtraRun
}

// streamRuns is scanTotals for all codes, but its chunks are in no order. The keys within each ascend.
func (p *totalsPart) streamRuns(ctx context.Context, minWeight *uint64, visit func([]keyTotal)) {
	const partialBytes = 3 * 24
	rows, scratch := p.listMatchingRows(ctx), memory.NewAllowance(ctx)
	defer scratch.Release()
	segment.RaiseReadError(scratch.Cover(int64(min(rows.maxCount, 2*p.countExtraRuns())*partialBytes + p.key.DistinctCount/8)))
	s := &runStream{
		totalsPart: p, minWeight: minWeight, visit: visit, reader: p.newBlockReader(rowSet{}), rowChunk: rowChunks.Get().(*rowChunk),
		sharedKeys: bufferpool.GetZeroed[uint64](bitpack.CountSetWords(p.key.DistinctCount + 1)), totals: bufferpool.Get[keyTotal](chunkCapacity),
	}
	clear(s.weightCodes[:])
	clear(s.minCodes[:])
	p.runs.AddSharedKeys(s.sharedKeys)
	if len(p.patterns) > 0 && p.patterns[0].IsDecided() {
		s.matches = p.patterns[0].Matches
	}
	s.addRows(ctx, rows)
	s.visitPartials()
	bufferpool.Put(s.sharedKeys)
	rowChunks.Put(s.rowChunk) // This is not deferred: after a failure, it may still have rows.
	bufferpool.Put(s.totals)
	bufferpool.Put(s.partials)
}

func (s *runStream) addRows(ctx context.Context, rows rowSet) {
	rows.prefetchPages()
	for block, mask := range s.reader.scanBlocks(ctx, rows) {
		if len(s.patterns) > 0 && s.isExcluded(s.reader.keyPage.Blocks[block]) {
			continue
		}
		if s.weight != nil {
			s.reader.weightPage.Extract(block, bitpack.AllValues, mask, s.weightCodes[s.rowCount:])
		}
		count, _ := s.reader.keyPage.Extract(block, bitpack.AllValues, mask, s.keys[s.rowCount:])
		if s.rowCount += count; s.rowCount >= streamChunkRows {
			s.flushChunk()
		}
	}
	s.flushChunk()
}

func (s *runStream) flushChunk() {
	if s.rowCount == 0 {
		return
	}
	s.raiseMinCodes()
	groups := s.findHeavyGroups(s.sharedKeys)
	if s.matches != nil {
		groups = slices.DeleteFunc(groups, func(group rowGroup) bool { return s.matches.GetBit(s.keys[group.start]) == 0 })
	}
	totals := s.totals[:0]
	s.partials = bufferpool.Grow(s.partials, len(groups))
	for index, total := range s.sumGroups(groups) {
		switch group := groups[index]; {
		case total.getCode() == s.key.GetNullCode():
		case group.start == 0 || int(group.end) == s.rowCount || s.sharedKeys.GetBit(total.getCode()) != 0:
			s.partials = append(s.partials, total)
		case total.getWeight() >= *s.minWeight:
			totals = append(totals, total)
		}
	}
	if s.rowCount = 0; len(totals) > 0 {
		s.visit(sortByCode(totals))
	}
}

// findHeavyGroups returns the groups of the chunk, without those that are all rows of a key that is too light.
// Its loop has no branch that depends on the data: it writes each group, and then either keeps or overwrites it.
func (c *rowChunk) findHeavyGroups(sharedKeys bitpack.Set) []rowGroup {
	// The first and the last group are kept in any case, because they may continue in other chunks.
	row := uint32(1)
	for int(row) < c.rowCount && c.keys[row] == c.keys[0] {
		row++
	}
	c.groups[0] = rowGroup{0, row}
	var count, earlierRowCount, maxCode uint32
	for isKept := uint32(1); int(row) < c.rowCount; row++ {
		key := c.keys[row%chunkCapacity]
		// continues has all bits set if the row belongs to the last group.
		continues := -convertToBit(key == c.keys[(row-1)%chunkCapacity])
		count += isKept &^ continues
		earlierRowCount, maxCode = (earlierRowCount+1)&continues, max(maxCode&continues, c.weightCodes[row%chunkCapacity])
		c.groups[count%chunkCapacity] = rowGroup{row - earlierRowCount, row + 1}
		isKept = convertToBit(maxCode >= c.minCodes[min(earlierRowCount, maxDroppedRows)]) | uint32(sharedKeys.GetBit(key))
	}
	return c.groups[:count+1]
}

func convertToBit(flag bool) uint32 {
	if flag {
		return 1
	}
	return 0
}

// raiseMinCodes follows *minWeight in steps, because each searches the dictionary.
func (s *runStream) raiseMinCodes() {
	const stepDivisor = 4
	if *s.minWeight-s.limitedWeight <= s.limitedWeight/stepDivisor {
		return
	}
	if s.limitedWeight = *s.minWeight; s.weight == nil {
		for index := range min(s.limitedWeight-1, maxDroppedRows) {
			s.minCodes[index] = 1
		}
		return
	}
	for index, maxRowCount := 0, 1; maxRowCount <= maxDroppedRows; maxRowCount *= 2 {
		code, _ := s.weight.FindCode(value.NewIntKey(int64(min(s.limitedWeight/uint64(maxRowCount), math.MaxInt64))))
		for ; index < maxRowCount; index++ {
			s.minCodes[index] = uint32(code)
		}
	}
}

// sumGroups returns the totals of groups in s.totals. It overwrites weightCodes.
func (s *runStream) sumGroups(groups []rowGroup) []keyTotal {
	totals, codes := s.totals[:len(groups)], s.weightCodes[:0]
	for index, group := range groups {
		totals[index] = keyTotal{value.Int128{Low: uint64(group.end - group.start)}, segment.Digest(s.keys[group.start])}
		if s.weight != nil {
			totals[index].sum, codes = nullSum, append(codes, s.weightCodes[group.start:group.end]...)
		}
	}
	index, remaining := -1, uint32(0)
	for chunk := range slices.Chunk(codes, bitpack.BlockSize) {
		for position, number := range s.reader.weights.ReadNumbers(chunk) {
			if remaining == 0 {
				index++
				remaining = groups[index].end - groups[index].start
			}
			if remaining--; chunk[position] != s.weight.GetNullCode() {
				totals[index].addSum(value.NewInt128(number))
			}
		}
	}
	return totals
}

// visitPartials adds up the groups of each key that may have several.
func (s *runStream) visitPartials() {
	partials, totals := sortByCode(s.partials), s.partials[:0]
	for start, end := 0, 0; start < len(partials); start = end {
		total := partials[start]
		for end++; end < len(partials) && partials[end].getCode() == total.getCode(); end++ {
			if partials[end].sum != nullSum {
				total.addSum(partials[end].sum)
			}
		}
		if total.getWeight() >= *s.minWeight {
			totals = append(totals, total)
		}
	}
	if len(totals) > 0 {
		s.visit(totals)
	}
}
