package rowfilter

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// ClassifyPage implements Matcher.
func (m *PatternMatcher) ClassifyPage(int) Coverage { return matchesSome }

// PrefetchPages implements Matcher.
func (m *PatternMatcher) PrefetchPages(pageIndexes []int) { m.Column.Codes.PrefetchPages(pageIndexes) }

// MatchBlocks implements Matcher.
func (m *PatternMatcher) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	_ = m.matchInterruptibly(context.Background(), firstBlock, masks) // The context never ends.
}

// yieldAfterGroup yields if a group has been evaluated since evaluatedCount was set. The rows of one page can complete every group of a segment.
func (m *PatternMatcher) yieldAfterGroup(ctx context.Context, evaluatedCount *int32) error {
	if m.evaluatedCount.Load() == *evaluatedCount {
		return nil
	}
	*evaluatedCount = m.evaluatedCount.Load()
	return cpu.Yield(ctx)
}

func (m *PatternMatcher) matchInterruptibly(ctx context.Context, firstBlock int, masks []bitpack.Mask) error {
	m.allocateGroups()
	evaluatedCount := m.evaluatedCount.Load()
	page := m.Column.Codes.ReadPage(firstBlock / segment.PageBlocks)
	page.Blocks = page.Blocks[firstBlock%segment.PageBlocks:]
	var buffer [segment.PageBlocks]bitpack.Mask
	undecided := buffer[:len(masks)]
	for index := range masks {
		mask := &masks[index]
		if mask.IsEmpty() {
			continue
		}
		switch outcome, isEvaluated := m.classifyBlock(page.Blocks[index], mask.Count()); {
		case !isEvaluated:
			undecided[index] = *mask
		case outcome == MatchesNone:
			*mask = bitpack.Mask{}
		case outcome == matchesSome:
			page.MatchSet(index, m.Matches, mask)
		}
		if err := m.yieldAfterGroup(ctx, &evaluatedCount); err != nil {
			return err
		}
	}
	if rowCount := bitpack.CountSelected(undecided); rowCount > 0 {
		codes := bufferpool.Get[uint32](rowCount + bitpack.BlockSize)
		defer bufferpool.Put(codes)
		page.ExtractBlocks(bitpack.AllValues, undecided, codes[:cap(codes)])
		if err := m.convertToOutcomes(ctx, codes[:rowCount]); err != nil {
			return err
		}
		removeRejected(masks, undecided, codes[:rowCount])
	}
	return nil
}

// classifyBlock also reports whether Matches is final for all codes of block, of which rowCount rows are selected.
func (m *PatternMatcher) classifyBlock(block bitpack.Block, rowCount int) (outcome Coverage, isEvaluated bool) {
	if m.isIndexed {
		return m.ClassifyCodes(block.Min, block.Max), true
	}
	first, last := block.Min/segment.TextGroupSize, block.Max/segment.TextGroupSize
	if last-first > 1 {
		return matchesSome, m.IsDecided()
	}
	// A block that is mostly selected needs most codes within its bounds. The rows of any other are counted one by one.
	testCount := min(rowCount, int(block.Max-block.Min)+1)
	for _, index := range [...]uint32{first, last} {
		if !m.groups[index].isEvaluated.Load() && (rowCount < bitpack.BlockSize/2 || !m.MaybeEvaluateGroup(index, testCount)) {
			return matchesSome, false
		}
	}
	if m.groups[first].outcome != m.groups[last].outcome || block.Max == m.Column.GetNullCode() {
		return matchesSome, true
	}
	return m.groups[first].outcome, true
}

// convertToOutcomes replaces each of codes by 1 if it matches, and otherwise by 0. It first lists
// the texts that must be read, so that their disk reads and cache misses overlap.
func (m *PatternMatcher) convertToOutcomes(ctx context.Context, codes []uint32) error {
	var singles, positions []uint32
	defer func() {
		bufferpool.Put(singles)
		bufferpool.Put(positions)
	}()
	evaluatedCount := m.evaluatedCount.Load()
	for start, end := 0, 0; start < len(codes); start = end {
		index, testCount := codes[start]/segment.TextGroupSize, 1
		for end = start + 1; end < len(codes) && codes[end]/segment.TextGroupSize == index; end++ {
			testCount += int(min(codes[end]^codes[end-1], 1))
		}
		isEvaluated := m.MaybeEvaluateGroup(index, testCount)
		if err := m.yieldAfterGroup(ctx, &evaluatedCount); err != nil {
			return err
		}
		for position := start; position < end; position++ {
			switch code := codes[position]; {
			case isEvaluated:
				codes[position] = uint32(m.Matches.GetBit(code))
			case code == m.Column.GetNullCode():
				codes[position] = 0
			default:
				singles, positions = append(bufferpool.Grow(singles, 1), code), append(bufferpool.Grow(positions, 1), uint32(position))
			}
		}
	}
	reader, outcome := m.Column.NewTextReader(), uint32(0)
	for index, code := range m.Column.ScanPrefetched(singles) {
		if index == 0 || code != singles[index-1] {
			if outcome = 0; m.testText(&reader, code) {
				outcome = 1
			}
		}
		codes[positions[index]] = outcome
		if (index+1)%maxSingleTests != 0 {
			continue
		}
		if err := cpu.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}

// removeRejected clears the bits of masks that tested selects and whose element of outcomes is 0.
func removeRejected(masks, tested []bitpack.Mask, outcomes []uint32) {
	selected, position := bitpack.ViewSet(masks), 0
	for word, remaining := range bitpack.ViewSet(tested) {
		for ; remaining != 0; remaining, position = remaining&(remaining-1), position+1 {
			selected[word] &^= uint64(outcomes[position]^1) << (bits.TrailingZeros64(remaining) & 63)
		}
	}
}
