package segment

import "github.com/shardstat/shardstat/internal/base/bitpack"

// RankCursor is a Column whose CountRowsBelow keeps its last page, for calls with neighboring codes.
// It is for one goroutine, and must not outlive a round.
type RankCursor struct {
	*Column
	// page is the page of duplicatesBelow at pageIndex, which is -1 before the first read.
	page      bitpack.Array
	pageIndex int
}

// NewRankCursor reads no page.
func (c *Column) NewRankCursor() *RankCursor { return &RankCursor{Column: c, pageIndex: -1} }

// CountRowsBelow is Column.CountRowsBelow.
func (r *RankCursor) CountRowsBelow(code int) int {
	if code == 0 || code == r.DistinctCount {
		return r.Column.CountRowsBelow(code)
	}
	if pageIndex := code / PageValues; pageIndex != r.pageIndex {
		r.page, r.pageIndex = r.duplicatesBelow.ReadPage(pageIndex), pageIndex
	}
	return code + int(r.page.Get(code%PageValues))
}
