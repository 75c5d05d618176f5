package rowfilter

import (
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyRangeMatcher matches one range of non-NULL keys, such as the prefix of one customer's URLs, by its rows if they are adjacent.
// The bounds of the key's pages would exclude few of them, because a key that all customers share is in every page.
type keyRangeMatcher struct {
	byCodes  *RangeMatcher
	runs     *segment.Runs
	rowCount int
	// chosen is set when the first row is tested, because the choice reads pages that a scan of the late rows does not need.
	chosen atomic.Pointer[Matcher]
}

func (m *keyRangeMatcher) chooseMatcher() Matcher {
	if chosen := m.chosen.Load(); chosen != nil {
		return *chosen
	}
	chosen := Matcher(m.byCodes)
	// The rows between two runs of one cluster have the keys in between. If they are rowCount many, no other row has.
	if rows, isInOneCluster := m.runs.FindRowsBetween(m.byCodes.Ranges[0]); isInOneCluster && int(rows.End-rows.Start) == m.rowCount {
		chosen = rowRangeMatcher{int(rows.Start), int(rows.End)}
	}
	m.chosen.Store(&chosen)
	return chosen
}

func (m *keyRangeMatcher) ClassifyPage(pageIndex int) Coverage {
	return m.chooseMatcher().ClassifyPage(pageIndex)
}

func (m *keyRangeMatcher) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	m.chooseMatcher().MatchBlocks(firstBlock, masks)
}

func (m *keyRangeMatcher) PrefetchPages(pageIndexes []int) {
	m.chooseMatcher().PrefetchPages(pageIndexes)
}

// rowRangeMatcher matches adjacent rows, and reads no page.
type rowRangeMatcher struct{ startRow, endRow int }

func (m rowRangeMatcher) classifyRows(startRow, endRow int) Coverage {
	switch {
	case endRow <= m.startRow || m.endRow <= startRow:
		return MatchesNone
	case m.startRow <= startRow && endRow <= m.endRow:
		return MatchesAll
	}
	return matchesSome
}

func (m rowRangeMatcher) ClassifyPage(pageIndex int) Coverage {
	return m.classifyRows(pageIndex*segment.PageValues, (pageIndex+1)*segment.PageValues)
}

func (m rowRangeMatcher) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	for index := range masks {
		switch firstRow := (firstBlock + index) * bitpack.BlockSize; m.classifyRows(firstRow, firstRow+bitpack.BlockSize) {
		case MatchesNone:
			masks[index] = bitpack.Mask{}
		case matchesSome:
			before, after, throughEnd := bitpack.NewMask(max(m.startRow-firstRow, 0)), masks[index], bitpack.NewMask(m.endRow-firstRow)
			after.Remove(&throughEnd)
			masks[index].Remove(&before)
			masks[index].Remove(&after)
		}
	}
}

func (rowRangeMatcher) PrefetchPages([]int) {}
