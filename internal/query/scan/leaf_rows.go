package scan

import (
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyRangeMatcher matches one range of non-NULL keys, such as the prefix of one customer's URLs, by its rows if they are adjacent.
// The bounds of the key's pages would exclude few of them, because a key that all customers share is in every page.
type keyRangeMatcher struct {
	byCodes  *rangeMatcher
	runs     *segment.Runs
	rowCount int
	// chosen is set when the first row is tested, because the choice reads pages that a scan of the late rows does not need.
	chosen atomic.Pointer[matcher]
}

func (m *keyRangeMatcher) chooseMatcher() matcher {
	if chosen := m.chosen.Load(); chosen != nil {
		return *chosen
	}
	chosen := matcher(m.byCodes)
	// The rows between two runs of one cluster have the keys in between. If they are rowCount many, no other row has.
	if rows, isInOneCluster := m.runs.FindRowsBetween(m.byCodes.ranges[0]); isInOneCluster && int(rows.End-rows.Start) == m.rowCount {
		chosen = rowRangeMatcher{int(rows.Start), int(rows.End)}
	}
	m.chosen.Store(&chosen)
	return chosen
}

func (m *keyRangeMatcher) classifyPage(pageIndex int) coverage {
	return m.chooseMatcher().classifyPage(pageIndex)
}

func (m *keyRangeMatcher) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	m.chooseMatcher().matchBlocks(firstBlock, masks)
}

func (m *keyRangeMatcher) prefetchPages(pageIndexes []int) {
	m.chooseMatcher().prefetchPages(pageIndexes)
}

// rowRangeMatcher matches adjacent rows, and reads no page.
type rowRangeMatcher struct{ startRow, endRow int }

func (m rowRangeMatcher) classifyRows(startRow, endRow int) coverage {
	switch {
	case endRow <= m.startRow || m.endRow <= startRow:
		return matchesNone
	case m.startRow <= startRow && endRow <= m.endRow:
		return matchesAll
	}
	return matchesSome
}

func (m rowRangeMatcher) classifyPage(pageIndex int) coverage {
	return m.classifyRows(pageIndex*segment.PageValues, (pageIndex+1)*segment.PageValues)
}

func (m rowRangeMatcher) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	for index := range masks {
		switch firstRow := (firstBlock + index) * bitpack.BlockSize; m.classifyRows(firstRow, firstRow+bitpack.BlockSize) {
		case matchesNone:
			masks[index] = bitpack.Mask{}
		case matchesSome:
			before, after, throughEnd := bitpack.NewMask(max(m.startRow-firstRow, 0)), masks[index], bitpack.NewMask(m.endRow-firstRow)
			after.Remove(&throughEnd)
			masks[index].Remove(&before)
			masks[index].Remove(&after)
		}
	}
}

func (rowRangeMatcher) prefetchPages([]int) {}
