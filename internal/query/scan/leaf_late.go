package scan

import (
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// lateRowMatcher evaluates a time window that contains either all of a segment's
// punctual rows or none of them. Only the late rows can differ, so it does not read the time column.
type lateRowMatcher struct {
	rows *segment.LateRows
	// exceptions are the codes of the late rows whose outcome differs from that of the punctual rows.
	exceptions bitpack.Range
}

// newLateRowMatcher returns nil if the window divides the punctual rows, or has several ranges.
func newLateRowMatcher(source *segment.Segment, column *segment.Column, window codeRanges) matcher {
	rows := source.OpenLateRows()
	if rows == nil || len(window) > 1 {
		return nil
	}
	switch punctual := (bitpack.Range{Min: rows.EndCode, Max: uint32(column.DistinctCount - 1 + min(column.NullCount, 1))}); window.classifyCodes(punctual) {
	case matchesNone:
		return &lateRowMatcher{rows, window[0]}
	case matchesAll:
		// The window does not contain all rows, so it starts above code 0.
		return negation{&lateRowMatcher{rows, bitpack.Range{Max: window[0].Min - 1}}}
	}
	return nil
}

func (m *lateRowMatcher) classifyPage(int) coverage { return matchesSome }

func (m *lateRowMatcher) prefetchPages(pageIndexes []int) { m.rows.PrefetchPages(pageIndexes) }

func (m *lateRowMatcher) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	rows, offset := m.rows.ReadPage(firstBlock/segment.PageBlocks), firstBlock%segment.PageBlocks
	if len(masks) < segment.PageBlocks {
		countRowsBefore := func(block int) int {
			return sort.Search(len(rows), func(index int) bool { return int(rows[index].GetOffset()) >= block*bitpack.BlockSize })
		}
		rows = rows[countRowsBefore(offset):countRowsBefore(offset+len(masks))]
	}
	var matches [segment.PageBlocks]bitpack.Mask
	first, span := m.exceptions.Min, m.exceptions.Max-m.exceptions.Min
	for _, row := range rows {
		var bit uint64
		if row.GetCode()-first <= span {
			bit = 1
		}
		position := row.GetOffset()
		matches[position/bitpack.BlockSize][position%bitpack.BlockSize/64] |= bit << (position % 64)
	}
	for index := range masks {
		masks[index].Intersect(&matches[offset+index])
	}
}
