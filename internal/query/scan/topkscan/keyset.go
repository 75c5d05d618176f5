package topkscan

import (
	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
)

// keySet is some keys whose rows a scan looks for.
type keySet struct {
	// keys is in ascending order of code.
	keys   []keyTotal
	codes  bitpack.Set
	bounds bitpack.Range
	// filter, if not nil, is a faster test that lets a few other codes pass.
	filter *bitpack.Filter
}

func (p *totalsPart) newKeySet(keys []keyTotal) *keySet {
	subset := &keySet{
		keys:   keys,
		codes:  bufferpool.GetZeroed[uint64](bitpack.CountSetWords(p.key.DistinctCount + 1)),
		bounds: bitpack.Range{Min: keys[0].getCode(), Max: keys[len(keys)-1].getCode()},
	}
	// With more keys than this, a filter lets a sixth of the others pass.
	const maxFilterKeys = 800
	if len(keys) <= maxFilterKeys && bitpack.HasVectorizedFilter() {
		subset.filter = new(bitpack.Filter)
	}
	for index := range keys {
		if subset.codes.Add(keys[index].getCode()); subset.filter != nil {
			subset.filter.Add(keys[index].getCode())
		}
	}
	return subset
}

// extractMembers returns, in reader.keys, the selected keys of a block that lie in bounds and in the subset.
// A scalar test of the set is faster than the gathers of a vector one.
func (s *keySet) extractMembers(reader *blockReader, block int, bounds bitpack.Range, mask *bitpack.Mask) []uint32 {
	var count int
	if s.filter != nil {
		count = reader.keyPage.ExtractFiltered(block, bounds, s.filter, mask, reader.keys[:])
	} else {
		count, _ = reader.keyPage.Extract(block, bounds, mask, reader.keys[:])
	}
	members, set := uint64(0), s.codes
	for _, code := range reader.keys[:count] {
		reader.keys[members%bitpack.BlockSize] = code
		members += set.GetBit(code)
	}
	return reader.keys[:members]
}
