package groupedscan

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// groupBounds is the state of one group in a pass. The codes with code-min < width are collected.
type groupBounds struct {
	min, width, belowCount uint32
	// isThinned states that the pass sees only one in grouped.ThinningStride of the rows.
	isThinned bool
}

func (b *groupBounds) getRange() bitpack.Range {
	return bitpack.Range{Min: b.min, Max: b.min + b.width - 1}
}

// streamPass is one pass of a groupStream. Numbering a row's group takes several times as
// long as a vector comparison of its packed code, so the pass numbers as few rows as it can:
//
//   - The rows outside the range of the groups that are read are skipped by a comparison of their key.
//   - A group with a large share of the rows is selected by a comparison of its key.
//   - Of the other rows, those on one side of all brackets are skipped. The sizes of the groups tell how many lie below.
type streamPass struct {
	*groupStream
	ctx    context.Context
	bounds []groupBounds
	// readGroups has the groups with a bracket.
	readGroups bitpack.Range
	// collected has each collected code, below its group's number.
	collected []uint64

	// If the pass thins any group, it keeps all rows whose key has a code in unthinnedCodes.
	isThinning     bool
	unthinnedCodes []bitpack.Range

	largeGroups []largeGroup
	// numberedCodes has the codes that are not skipped. If it has no smaller ones, belowCount is first the negated number of larger ones.
	numberedCodes bitpack.Range

	current     grouping.BlockRows
	groupBuffer rowfilter.CodeBuffer
}

// largeGroup is a group whose rows are those with some codes of the only key.
type largeGroup struct {
	group    uint32
	keyCodes bitpack.Range
}

// minLargeGroupDivisor bounds the number of large groups, each of which costs a comparison of all rows.
const minLargeGroupDivisor = 8

// maybeGetRangeKey returns the only key, if each group is one range of its codes.
func (p *streamPass) maybeGetRangeKey() *grouping.Key {
	if keys := p.groups.Keys; len(keys) == 1 && !keys[0].IsSparse && (keys[0].Buckets == nil || keys[0].Buckets.FirstDigits == nil) {
		return &keys[0]
	}
	return nil
}

func (p *streamPass) countRows(group uint32) int {
	return int(p.counted.starts[group+1] - p.counted.starts[group])
}

// chooseThinning thins no group unless a few ranges of the key have all the groups that must be read whole, as the buckets of late records are.
func (p *streamPass) chooseThinning() {
	const maxRangeCount = 4
	key, isPossible, isInRange := p.maybeGetRangeKey(), true, false
	for group := range uint32(len(p.bounds)) {
		switch state := &p.bounds[group]; {
		case state.isThinned:
			p.isThinning, isInRange = true, false
		case state.width == 0:
		case key == nil:
			isPossible = false
		case isInRange:
			p.unthinnedCodes[len(p.unthinnedCodes)-1].Max = key.GetDigitCodes(group).Max
		default:
			p.unthinnedCodes, isInRange = append(p.unthinnedCodes, key.GetDigitCodes(group)), true
		}
	}
	if p.isThinning = p.isThinning && isPossible && len(p.unthinnedCodes) <= maxRangeCount; !p.isThinning {
		for group := range p.bounds {
			p.bounds[group].isThinned = false
		}
	}
}

// countWholeRows returns the number of rows of the groups that the pass would collect whole.
func (p *streamPass) countWholeRows() (rowCount int) {
	for group, hull := range p.bounds {
		if hull.min == 0 && hull.width >= p.counted.column.GetNullCode() && !hull.isThinned {
			rowCount += p.countRows(uint32(group))
		}
	}
	return rowCount
}

func (p *streamPass) chooseLargeGroups() {
	for group := range uint32(len(p.bounds)) {
		if key := p.maybeGetRangeKey(); key != nil && p.bounds[group].width > 0 && p.countRows(group)*minLargeGroupDivisor >= p.counted.rows.RowCount {
			p.largeGroups = append(p.largeGroups, largeGroup{group, key.GetDigitCodes(group)})
		}
	}
}

// chooseNumberedCodes skips the larger side, judging by the whole segment.
func (p *streamPass) chooseNumberedCodes() {
	column, hull := p.counted.column, bitpack.Range{Min: bitpack.MaxValue}
	for index := range p.bounds {
		if state := &p.bounds[index]; state.width > 0 {
			hull.Min, hull.Max = min(hull.Min, state.min), max(hull.Max, state.getRange().Max)
		}
	}
	if p.numberedCodes = (bitpack.Range{Max: hull.Max}); countRowsBelow(column, hull.Min) > p.counted.rows.Segment.CountRows()-countRowsBelow(column, hull.Max+1) {
		p.numberedCodes = bitpack.Range{Min: hull.Min, Max: bitpack.MaxValue}
	}
}

// findReadKeyCodes returns the codes of the only key that cover readGroups, if they leave out most rows.
func (p *streamPass) findReadKeyCodes() (_ bitpack.Range, isRestricted bool) {
	key, rowCount := p.maybeGetRangeKey(), int(p.counted.starts[p.readGroups.Max+1]-p.counted.starts[p.readGroups.Min])
	if key == nil || 2*rowCount > p.counted.rows.RowCount {
		return bitpack.Range{}, false
	}
	return bitpack.Range{Min: key.GetDigitCodes(p.readGroups.Min).Min, Max: key.GetDigitCodes(p.readGroups.Max).Max}, true
}

// run stops once it has collected more than maxCount codes.
func (p *streamPass) run(maxCount int) {
	rows := p.counted.rows
	if p.numberedCodes = bitpack.AllValues; !p.isThinning {
		p.chooseLargeGroups()
		p.chooseNumberedCodes()
	}
	var remaining bitpack.Mask
	keyCodes, isRestricted := p.findReadKeyCodes()
	p.current = grouping.BlockRows{SegmentRowCount: rows.Segment.CountRows(), Mask: &remaining}
	for block, mask := range rows.ScanBlocksUntilDone(p.ctx) {
		if p.current.Block, remaining = block, *mask; p.isThinning {
			remaining = thinMask(mask, block)
			for _, codes := range p.unthinnedCodes {
				unthinned := *mask
				p.groups.Keys[0].Column.Codes.Match(block, codes, &unthinned)
				remaining.Add(&unthinned)
			}
		}
		if isRestricted {
			p.groups.Keys[0].Column.Codes.Match(block, keyCodes, &remaining)
		}
		p.collectLargeGroups()
		p.collectNumberedRows()
		if len(p.collected) > maxCount {
			return
		}
	}
	if p.numberedCodes.Min > 0 {
		p.addSkippedRows()
	}
}

// collectLargeGroups removes the rows of the large groups from the current mask.
func (p *streamPass) collectLargeGroups() {
	for _, large := range p.largeGroups {
		mask, state := *p.current.Mask, &p.bounds[large.group]
		if p.groups.Keys[0].Column.Codes.Match(p.current.Block, large.keyCodes, &mask); mask.IsEmpty() {
			continue
		}
		count, belowCount := p.counted.column.Codes.Extract(p.current.Block, state.getRange(), &mask, p.groupBuffer[:])
		for _, code := range p.groupBuffer[:count] {
			p.collected = append(p.collected, uint64(large.group)<<32|uint64(code))
		}
		if state.belowCount += uint32(belowCount); p.numberedCodes.Min > 0 {
			state.belowCount -= uint32(mask.Count())
		}
		p.current.Mask.Remove(&mask)
	}
}

func (p *streamPass) collectNumberedRows() {
	if !p.current.Mask.IsEmpty() {
		p.counted.column.Codes.Match(p.current.Block, p.numberedCodes, p.current.Mask)
	}
	if p.current.Mask.IsEmpty() {
		return
	}
	rowGroups, isUniform := p.groups.NumberRows(&p.current, &p.groupBuffer)
	codes := p.current.ReadCodes(p.counted.column)
	if isUniform {
		rowGroups = p.groupBuffer[:len(codes)]
		grouping.FillGroups(rowGroups, rowGroups[0])
	}
	count := collectCodes(p.collected[len(p.collected):cap(p.collected)], p.bounds, rowGroups, codes, min(p.numberedCodes.Min, 1))
	p.collected = p.collected[:len(p.collected)+count]
}

// addSkippedRows adds the size of each group to its belowCount, from which the pass has subtracted the rows that it saw and that are not below.
func (p *streamPass) addSkippedRows() {
	for group := range p.bounds {
		p.bounds[group].belowCount += uint32(p.countRows(uint32(group)))
	}
}

// thinMask keeps every grouped.ThinningStride-th row of each word of mask, from offsets that differ between blocks.
func thinMask(mask *bitpack.Mask, block int) (thinned bitpack.Mask) {
	const pattern = (1<<64 - 1) / (1<<grouped.ThinningStride - 1)
	offsets := keyhash.Mix(int64(block))
	for word := range thinned {
		thinned[word] = mask[word] & bits.RotateLeft64(pattern, int(offsets>>(8*word)))
	}
	return thinned
}

// collectCodes subtracts rowDecrement from belowCount for each row. It has no branch, because whether a code is below a bracket is unpredictable.
func collectCodes(output []uint64, bounds []groupBounds, groups, codes []uint32, rowDecrement uint32) (count int) {
	for index, code := range codes[:len(groups)] {
		group := groups[index]
		state := &bounds[group]
		offset := code - state.min
		output[count] = uint64(group)<<32 | uint64(code)
		count += int((uint64(offset) - uint64(state.width)) >> 63)
		state.belowCount += offset>>31 - rowDecrement
	}
	return count
}
