package scan

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// valuePart is the values of one selection.
type valuePart struct {
	rows       *selection
	column     *segment.Column
	valueCount int
	budget     *memoryBudget

	// mu guards histograms, which later, narrower brackets reuse.
	mu         sync.Mutex
	histograms []*histogram
}

// rankIndex converts between codes and ranks among the selected values.
type rankIndex interface {
	CountRowsBelow(code int) int
	FindCodeAtRank(rank int) int
}

// codeInterval is the codes with start <= code < end. A key's range has one
// code if the column contains the key, and otherwise none.
type codeInterval struct {
	start, end int
}

func newValuePart(rows *selection, column plan.Column, budget *memoryBudget) *valuePart {
	part := &valuePart{rows: rows, column: rows.segment.GetColumn(column.ID), budget: budget}
	part.valueCount = rows.rowCount - rows.countNulls(part.column)
	return part
}

// useIndex calls use with an index that is valid from codes.start to codes.end, inclusive.
// It does not call use if ctx ends first.
func (p *valuePart) useIndex(ctx context.Context, codes codeInterval, use func(rankIndex)) {
	if p.rows.isComplete() {
		use(p.column)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, cached := range p.histograms {
		if cached.codes.start <= codes.start && codes.end <= cached.codes.end {
			use(cached)
			return
		}
	}
	built := newHistogram(ctx, p.rows, p.column, codes)
	if ctx.Err() != nil {
		putBuffer(built.rowsBelow)
		return
	}
	use(built)
	if p.budget.maybeReserve(countBytes(built.rowsBelow)) {
		p.histograms = append(p.histograms, built)
	} else {
		putBuffer(built.rowsBelow)
	}
}

func (p *valuePart) findKey(key value.Key) codeInterval {
	code, found := p.column.FindCode(key)
	if found {
		return codeInterval{code, code + 1}
	}
	return codeInterval{code, code}
}

func getPosition(index rankIndex, key codeInterval) rank.Position {
	below := index.CountRowsBelow(key.start)
	return rank.Position{Below: uint64(below), Equal: uint64(index.CountRowsBelow(key.end) - below)}
}

func (p *valuePart) countAround(ctx context.Context, pivots []value.Key) []rank.Position {
	keys, positions := make([]codeInterval, len(pivots)), make([]rank.Position, len(pivots))
	for index, pivot := range pivots {
		keys[index] = p.findKey(pivot)
	}
	p.useIndex(ctx, codeInterval{keys[0].start, keys[len(keys)-1].end}, func(index rankIndex) {
		for pivot, key := range keys {
			positions[pivot] = getPosition(index, key)
		}
	})
	return positions
}

func (p *valuePart) sampleBetween(
	ctx context.Context, bracket rank.Bracket, stride uint64, random *rand.Rand,
) (low, high rank.Position, samples []rank.Sample) {
	lowKey, highKey := codeInterval{}, codeInterval{p.column.DistinctCount, p.column.DistinctCount}
	if bracket.Low.Valid {
		lowKey = p.findKey(bracket.Low.Key)
	}
	if bracket.High.Valid {
		highKey = p.findKey(bracket.High.Key)
	}
	p.useIndex(ctx, codeInterval{min(lowKey.start, highKey.start), max(lowKey.end, highKey.end)}, func(index rankIndex) {
		low, high = getPosition(index, lowKey), getPosition(index, highKey)
		for next := low.Below + low.Equal + random.Uint64N(stride); next < high.Below; {
			code := index.FindCodeAtRank(int(next))
			// One sample stands for all the strides that fall on equal values.
			weight := ((uint64(index.CountRowsBelow(code+1))-next-1)/stride + 1) * stride
			samples = append(samples, rank.Sample{Key: p.readSampleKey(ctx, uint32(code)), Weight: weight})
			next += weight
		}
	})
	return low, high, samples
}

func (p *valuePart) sampleAll(ctx context.Context, stride uint64, random *rand.Rand) []rank.Sample {
	if p.rows.isComplete() || p.valueCount < p.rows.rowCount/2 {
		_, _, samples := p.sampleBetween(ctx, rank.Bracket{}, stride, random)
		return samples
	}
	rowStride := max(int(stride)/rank.Oversampling, 1)
	codes := p.sampleRows(rowStride, random)
	step := int(stride) / rowStride
	var samples []rank.Sample
	for index := random.IntN(step); index < len(codes); index += step {
		samples = append(samples, rank.Sample{Key: p.readSampleKey(ctx, codes[index]), Weight: uint64(step * rowStride)})
	}
	return samples
}

// readSampleKey reserves the memory for a long key and its copies in the report. The number of samples bounds that of short keys.
func (p *valuePart) readSampleKey(ctx context.Context, code uint32) value.Key {
	const minReservedBytes, copyCount = 256, 3
	key := p.column.GetKey(code)
	if len(key) >= minReservedBytes {
		segment.RaiseReadError(memory.GetReservation(ctx).Grow(ctx, copyCount*int64(len(key))))
	}
	return key
}

// sampleRows returns the ascending codes of one random row among each stride selected rows, without NULLs.
func (p *valuePart) sampleRows(stride int, random *rand.Rand) []uint32 {
	// The rows are listed first and read afterwards, so that their cache misses overlap.
	samples := make([]uint32, 0, p.rows.rowCount/stride+1)
	next, skipped := random.IntN(stride), 0
	for index := range p.rows.spans {
		current := &p.rows.spans[index]
		end := skipped + int(current.endBlock-current.startBlock)*current.mask.Count()
		for ; next < end; next = len(samples)*stride + random.IntN(stride) {
			offset := next - skipped
			if !current.mask.IsFull() {
				offset = current.mask.FindSelected(offset)
			}
			samples = append(samples, uint32(int(current.startBlock)*bitpack.BlockSize+offset))
		}
		skipped = end
	}
	for index, row := range samples {
		samples[index] = p.column.Codes.Get(int(row))
	}
	samples = slices.DeleteFunc(samples, func(code uint32) bool { return code == p.column.GetNullCode() })
	slices.Sort(samples)
	return samples
}

func (p *valuePart) release() {
	p.rows.release()
	for _, cached := range p.histograms {
		putBuffer(cached.rowsBelow)
	}
}
