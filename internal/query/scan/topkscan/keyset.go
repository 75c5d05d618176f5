package topkscan

import (
	"context"
	"math/bits"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keySet is some keys whose rows a scan looks for. It numbers them in ascending order of code, so that their counters fit the cache.
type keySet struct {
	codes  bitpack.Set
	bounds bitpack.Range
	// firstIndexes has the number of the first key in each word of codes. It is arbitrary for a word without keys.
	firstIndexes []uint32
	// filter, if not nil, is a faster test that lets a few other codes pass.
	filter *bitpack.Filter
}

// keySetPool holds empty sets.
var keySetPool = sync.Pool{New: func() any { return new(keySet) }}

// sumListedRows adds up those of rows that belong to the ascending keys, of which there is at least one. It calls visit with
// the index and the sum of each key that has such a row, in ascending order.
func (p *totalsPart) sumListedRows(ctx context.Context, rows rowSet, keys []keyTotal, visit func(index uint32, sum value.Int128)) {
	kind, scratch := p.getCellKind(), memory.NewAllowance(ctx)
	defer scratch.Release()
	segment.RaiseReadError(scratch.Cover(int64(len(keys)*int(kind) + p.key.DistinctCount/4)))
	listed, cells := p.newKeySet(keys), counterPool.Get().(*counters)
	cells.setRange(bitpack.Range{Max: uint32(len(keys) - 1)}, kind)
	reader := p.newBlockReader(rows)
	for blockInPage, selected := range reader.scanBlocks(ctx, rows) {
		mask := *selected
		if kind == countCell {
			cells.addCounts(listed.convertToIndexes(listed.extractMembers(reader, blockInPage, &mask)))
			continue
		}
		// Sums also need the rows of the keys, which only the slower test tells.
		if listed.filter != nil && len(listed.extractMembers(reader, blockInPage, &mask)) == 0 {
			continue
		}
		if reader.keyPage.MatchSet(blockInPage, listed.codes, &mask); !mask.IsEmpty() {
			cells.addWeights(listed.convertToIndexes(reader.extractKeys(blockInPage, &mask)), reader, blockInPage, &mask, p.weight)
		}
	}
	segment.RaiseReadError(ctx.Err())
	cells.drain(new(uint64), func(totals []keyTotal) {
		for index := range totals {
			visit(totals[index].getCode(), totals[index].sum)
		}
	})
	// These are not deferred: after a failure, the cells may not be zero.
	counterPool.Put(cells)
	listed.release(keys)
}

func (p *totalsPart) newKeySet(keys []keyTotal) *keySet {
	wordCount := bitpack.CountSetWords(p.key.DistinctCount + 1)
	s := keySetPool.Get().(*keySet)
	s.codes, s.firstIndexes = resizeZeros(s.codes, wordCount), resizeZeros(s.firstIndexes, wordCount)
	s.bounds, s.filter = bitpack.Range{Min: keys[0].getCode(), Max: keys[len(keys)-1].getCode()}, nil
	// With more keys than this, a filter lets a sixth of the others pass.
	const maxFilterKeys = 800
	if len(keys) <= maxFilterKeys && bitpack.HasVectorizedFilter() {
		s.filter = new(bitpack.Filter)
	}
	for index := len(keys) - 1; index >= 0; index-- {
		code := keys[index].getCode()
		s.codes.Add(code)
		if s.firstIndexes[code/64] = uint32(index); s.filter != nil {
			s.filter.Add(code)
		}
	}
	return s
}

// release takes the keys of the set. Clearing only their words is faster than clearing a bit for each key of the segment.
func (s *keySet) release(keys []keyTotal) {
	for index := range keys {
		s.codes[keys[index].getCode()/64] = 0
	}
	keySetPool.Put(s)
}

// extractMembers returns, in reader.keys, the selected keys of a block that are in the set.
// A scalar test of the set is faster than the gathers of a vector one.
func (s *keySet) extractMembers(reader *blockReader, block int, mask *bitpack.Mask) []uint32 {
	var count int
	if s.filter != nil {
		count = reader.keyPage.ExtractFiltered(block, s.bounds, s.filter, mask, reader.keys[:])
	} else {
		count, _ = reader.keyPage.Extract(block, s.bounds, mask, reader.keys[:])
	}
	members, set := uint64(0), s.codes
	for _, code := range reader.keys[:count] {
		reader.keys[members%bitpack.BlockSize] = code
		members += set.GetBit(code)
	}
	return reader.keys[:members]
}

// convertToIndexes replaces each of members by its number.
func (s *keySet) convertToIndexes(members []uint32) []uint32 {
	codes, firstIndexes := s.codes, s.firstIndexes
	for position, code := range members {
		members[position] = firstIndexes[code/64] + uint32(bits.OnesCount64(codes[code/64]&(1<<(code%64)-1)))
	}
	return members
}
