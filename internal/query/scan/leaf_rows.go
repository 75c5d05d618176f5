package scan

import (
	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rowRangeMatcher matches adjacent rows, and reads no page.
//
// It replaces a range of keys, such as the prefix of one customer's URLs. The bounds of the key's pages would
// exclude few of them, because a key that all customers share is in every page.
type rowRangeMatcher struct{ startRow, endRow int }

// newRowRangeMatcher returns nil unless the rowCount rows of column with a code in ranges are known to be adjacent.
func newRowRangeMatcher(source *segment.Segment, column *segment.Column, ranges codeRanges, rowCount int) matcher {
	runs := source.OpenRuns()
	if runs == nil || len(ranges) > 1 || ranges[0].Max == column.GetNullCode() {
		return nil
	}
	// The rows between two runs of one cluster have the keys in between. If they are rowCount many, no other row has.
	if rows, isInOneCluster := runs.FindRowsBetween(ranges[0]); isInOneCluster && int(rows.End-rows.Start) == rowCount {
		return rowRangeMatcher{int(rows.Start), int(rows.End)}
	}
	return nil
}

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
