package topkscan

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// selectedCounts is the counts of a part, in a form that is small if most of them are 1.
type selectedCounts struct {
	// codes is nil if the part hasStoredCounts.
	codes bitpack.Set
	// repeats has the counts above 1, in ascending order of code.
	repeats []codeCount
}

type codeCount struct{ code, count uint32 }

// estimateCountsBytes returns the memory of the result of maybeListCounts.
func (p *totalsPart) estimateCountsBytes() int64 {
	if p.hasStoredCounts() {
		return 0
	}
	const repeatBytes = 8
	return int64(p.key.DistinctCount/8 + min(p.estimate.rowCount/2, p.rows.segment.CountRows()-p.key.DistinctCount)*repeatBytes)
}

// maybeListCounts returns nil if the part hasStoredCounts.
func (p *totalsPart) maybeListCounts(ctx context.Context) *selectedCounts {
	if p.hasStoredCounts() {
		return nil
	}
	counts := &selectedCounts{codes: make(bitpack.Set, bitpack.CountSetWords(p.key.DistinctCount+1))}
	if p.key.GetMaxCount() == 1 {
		p.addSelectedCodes(ctx, counts.codes)
		return counts
	}
	p.scanTotals(ctx, p.getAllCodes(), new(uint64), func(totals []keyTotal) {
		for index := range totals {
			code, count := totals[index].getCode(), uint32(totals[index].sum.Low)
			if counts.codes.Add(code); count > 1 {
				counts.repeats = append(counts.repeats, codeCount{code, count})
			}
		}
	})
	return counts
}

// addSelectedCodes adds the code of each row that satisfies the row filter, which may be that of NULL.
func (p *totalsPart) addSelectedCodes(ctx context.Context, codes bitpack.Set) {
	reader := new(blockReader)
	for block, mask := range reader.scanBlocks(ctx, p.listMatchingRows(ctx).withoutWeights()) {
		for _, code := range reader.extractKeys(block, mask) {
			codes.Add(code)
		}
	}
}

// scanTotals is totalsPart.scanTotals without a minimum.
func (c *selectedCounts) scanTotals(codes bitpack.Range, visit func([]keyTotal)) {
	totals := bufferpool.Get[keyTotal](chunkCodes + 64)
	defer bufferpool.Put(totals)
	next := c.findRepeat(codes.Min)
	for word := codes.Min / 64; word <= codes.Max/64; word++ {
		for remaining := c.codes[word]; remaining != 0; remaining &= remaining - 1 {
			code, count := word*64+uint32(bits.TrailingZeros64(remaining)), uint32(1)
			if code < codes.Min || code > codes.Max {
				continue
			}
			if next < len(c.repeats) && c.repeats[next].code == code {
				count, next = c.repeats[next].count, next+1
			}
			totals = append(totals, keyTotal{value.Int128{Low: uint64(count)}, segment.Digest(code)})
		}
		if len(totals) >= chunkCodes || word == codes.Max/64 && len(totals) > 0 {
			visit(totals)
			totals = totals[:0]
		}
	}
}

// findRepeat returns the index of the first repeat from code on.
func (c *selectedCounts) findRepeat(code uint32) int {
	index, _ := slices.BinarySearchFunc(c.repeats, code, func(repeat codeCount, code uint32) int { return cmp.Compare(repeat.code, code) })
	return index
}

// selectDigests removes those of digests that are not selected, and returns the counts of the others in the memory of counts. Their codes ascend.
func (c *selectedCounts) selectDigests(digests []segment.Digest, counts []uint32) ([]segment.Digest, []uint32) {
	if c.codes != nil {
		length := 0
		for _, digest := range digests {
			digests[length] = digest
			length += int(c.codes.GetBit(digest.GetCode()))
		}
		digests = digests[:length]
	}
	if counts = slices.Grow(counts[:0], len(digests))[:len(digests)]; len(digests) == 0 {
		return digests, counts
	}
	repeats := c.repeats[c.findRepeat(digests[0].GetCode()):]
	for index, digest := range digests {
		code, count := digest.GetCode(), uint32(1)
		for ; len(repeats) > 0 && repeats[0].code <= code; repeats = repeats[1:] {
			if repeats[0].code == code {
				count = repeats[0].count
			}
		}
		counts[index] = count
	}
	return digests, counts
}
