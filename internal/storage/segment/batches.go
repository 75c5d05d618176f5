package segment

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/huffpack"
)

// Key order scatters every batch over the whole segment, so a row's batch would take up to 12 bits.
// But a batch is a short span of time. A large segment therefore stores the usual batch of each slot
// of time codes, and for each row the compressed difference from that, which is 0 unless the record was late.
const batchSlotBits = 12

func getBatchSlotShift(timeColumn *columnHeader) int {
	return max(bits.Len32(timeColumn.distinctCount)-batchSlotBits, 0)
}

// CountPages returns the number of pages of each Array that has a value per row.
func (s *Segment) CountPages() int { return (s.CountRows() + PageValues - 1) / PageValues }

// readBatchIndexes returns the index of the batch of each row of one page.
func (s *Segment) readBatchIndexes(pageIndex int) bitpack.Array {
	differences := s.openSection(newTag(0, batchDifferencesSection))
	if differences.isAbsent() {
		indexes := s.openArray(newTag(0, batchIndexesSection), s.CountRows())
		return indexes.ReadPage(pageIndex)
	}
	return *readCompressedPage(differences, pageIndex, s.countPageRows(pageIndex), func(data []byte, indexes []uint32) (*bitpack.Array, int, error) {
		if err := huffpack.Decode(data, indexes); err != nil {
			return nil, 0, err
		}
		timeColumn, batchCount := s.getStoredColumn(s.header.timeColumn), uint32(s.CountBatches())
		slots, shift := s.openArray(newTag(0, usualBatchesSection), 1<<batchSlotBits), getBatchSlotShift(timeColumn.header)&31
		var usualBatches [1<<batchSlotBits + bitpack.BlockSize]uint32
		var codes [bitpack.BlockSize]uint32
		slots.AppendAll(usualBatches[:0])
		times := timeColumn.Codes.ReadPage(pageIndex)
		for block := range times.Blocks {
			times.Unpack(block, codes[:])
			blockIndexes := indexes[block*bitpack.BlockSize : min((block+1)*bitpack.BlockSize, len(indexes))]
			for row, code := range codes[:len(blockIndexes)] {
				blockIndexes[row] += usualBatches[code>>shift%(1<<batchSlotBits)] - batchCount
			}
		}
		return packPage(indexes)
	})
}

// PrefetchBatchIndexes reads in parallel what Slice.MatchRows needs for the ascending pageIndexes.
func (s *Segment) PrefetchBatchIndexes(pageIndexes []int) {
	differences := s.openSection(newTag(0, batchDifferencesSection))
	if differences.isCompressed = true; differences.isAbsent() {
		indexes := s.openArray(newTag(0, batchIndexesSection), s.CountRows())
		indexes.PrefetchPages(pageIndexes)
		return
	}
	pageIndexes = slices.DeleteFunc(slices.Clone(pageIndexes), func(pageIndex int) bool { return differences.pages.IsAnyFormCached(s.access, pageIndex) })
	differences.prefetchPages(pageIndexes)
	s.getStoredColumn(s.header.timeColumn).Codes.PrefetchPages(pageIndexes)
}

func (s *Segment) countPageRows(pageIndex int) int {
	return min(s.CountRows()-pageIndex*PageValues, PageValues)
}

// AppendBatchIndexes appends the index of the batch of each row of one page of rows.
func (s *Segment) AppendBatchIndexes(buffer []uint32, pageIndex int) []uint32 {
	page := s.readBatchIndexes(pageIndex)
	return page.AppendAll(buffer, s.countPageRows(pageIndex))
}

// MatchRows clears the bits of the rows that are not in the slice. masks has one element for each block of one page of rows.
func (s Slice) MatchRows(pageIndex int, masks []bitpack.Mask) {
	if s.CountRecords() == 0 {
		clear(masks)
		return
	}
	page, bounds := s.Segment.readBatchIndexes(pageIndex), bitpack.Range{Min: uint32(s.StartBatch), Max: uint32(s.EndBatch - 1)}
	for block := range masks {
		if !masks[block].IsEmpty() {
			page.Match(block, bounds, &masks[block])
		}
		if s.subset != nil && !masks[block].IsEmpty() {
			page.MatchSet(block, s.subset.batches, &masks[block])
		}
	}
}

func (b *builder) writeBatchIndexes() {
	timeColumn, batchCount := b.findColumn(b.header.timeColumn), uint32(len(b.batchStarts)-1)
	if batchCount == 1 {
		return // An absent array is all zeros.
	}
	indexes := b.source.readBatchIndexes()
	if b.rowCount < minCompressedRows || timeColumn == nil {
		writeArray(b.output, newTag(0, batchIndexesSection), b.reorderRows(indexes))
		return
	}
	codes, shift := timeColumn.unpackCodes(b.rowCount), getBatchSlotShift(timeColumn.columnHeader)
	// Boyer and Moore's vote finds the batch that most rows of a slot have, if there is one.
	usualBatches, votes := make([]uint32, 1<<batchSlotBits), make([]int32, 1<<batchSlotBits)
	for row, code := range codes {
		switch slot := code >> shift; {
		case usualBatches[slot] == indexes[row]:
			votes[slot]++
		case votes[slot] > 0:
			votes[slot]--
		default:
			usualBatches[slot] = indexes[row]
		}
	}
	for row, code := range codes {
		indexes[row] += batchCount - usualBatches[code>>shift]
	}
	writeArray(b.output, newTag(0, usualBatchesSection), usualBatches)
	pages, encoder := b.output.AddSection(newTag(0, batchDifferencesSection)), new(huffpack.Encoder)
	var page []byte
	for differences := range slices.Chunk(gather(codes, indexes, b.sourceRows), PageValues) {
		page = encoder.Append(page[:0], differences, huffpack.Identity)
		pages.AddPage(page)
	}
	pages.Flush()
}
