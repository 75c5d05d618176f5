package segment

import (
	"github.com/shardstat/shardstat/internal/base/bitpack"
)

func (s *Segment) openBatchIndexes() Array {
	return s.openArray(newTag(0, batchIndexesSection), s.CountRows())
}

// AppendBatchIndexes appends the index of the batch of each row of one page of rows.
func (s *Segment) AppendBatchIndexes(buffer []uint32, pageIndex int) []uint32 {
	indexes := s.openBatchIndexes()
	return indexes.AppendPage(buffer, pageIndex)
}

// CountPages returns the number of pages of each Array that has a value per row.
func (s *Segment) CountPages() int { return (s.CountRows() + PageValues - 1) / PageValues }

// MatchRows clears the bits of the rows that are not in the slice. masks has one element for each block of one page of rows.
func (s Slice) MatchRows(pageIndex int, masks []bitpack.Mask) {
	if s.CountRecords() == 0 {
		clear(masks)
		return
	}
	indexes := s.Segment.openBatchIndexes()
	page, bounds := indexes.ReadPage(pageIndex), bitpack.Range{Min: uint32(s.StartBatch), Max: uint32(s.EndBatch - 1)}
	for block := range masks {
		if !masks[block].IsEmpty() {
			page.Match(block, bounds, &masks[block])
		}
	}
}

// writeBatchIndexes writes the batch of each row, given in stored order.
func (b *builder) writeBatchIndexes(indexes []uint32) {
	writeArray(b.output, newTag(0, batchIndexesSection), indexes)
}
