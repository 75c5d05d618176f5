package segment

import (
	"math"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/calendar"
)

const (
	lateRowsSection sectionKind = 96
	// lateCodesSection is an Array of a column's codes in the late rows.
	lateCodesSection sectionKind = 99
)

const (
	lateOffsetBits = 14
	// maxLateCodes is the number of time codes that fit in a LateRow.
	maxLateCodes = 1 << (32 - lateOffsetBits)
	// At most one row in maxLateDivisor is late.
	maxLateDivisor = 32
)

// LateRow is a row's time code, above its offset in its page of rows.
type LateRow uint32

// GetOffset returns the row's index within its page.
func (r LateRow) GetOffset() uint32 { return uint32(r) % PageValues }

// GetCode returns the row's code in the time column.
func (r LateRow) GetCode() uint32 { return uint32(r) >> lateOffsetBits }

// LateRows lists the rows that are much older than the rest of their segment. Key order scatters
// them over all pages, so without the list every earlier time window would scan the whole time column.
type LateRows struct {
	// EndCode is above the time code of every late row, and at most that of every other row.
	EndCode  uint32
	RowCount int

	segment *Segment
	// rows has a page with the index of each page's first late row and EndCode, then a page for each lateGroupPages pages of rows.
	rows section
}

// lateGroupPages pages of rows share a page of late rows, which is then worth a read.
const lateGroupPages = 32

// OpenLateRows returns nil if the segment has no such list.
func (s *Segment) OpenLateRows() *LateRows {
	rows := s.openSection(newTag(0, lateRowsSection))
	if rows.isAbsent() {
		return nil
	}
	starts := viewAs[uint32](rows.readPage(0))
	return &LateRows{EndCode: starts[s.CountPages()+1], RowCount: int(starts[s.CountPages()]), segment: s, rows: rows}
}

// OpenCodes returns a copy of the codes of column in the late rows, in row order, or nil if the segment has none.
func (l *LateRows) OpenCodes(column *Column) *Array {
	if column.segment.metadata != l.segment.metadata {
		return nil // A computed column has a file of its own.
	}
	codes := l.segment.openArray(newTag(column.header.id, lateCodesSection), l.RowCount)
	if codes.pages.isAbsent() {
		return nil
	}
	return &codes
}

// ReadPage returns the late rows of one page of rows, in row order.
func (l *LateRows) ReadPage(pageIndex int) []LateRow {
	starts, group := viewAs[uint32](l.rows.readPage(0)), pageIndex/lateGroupPages
	if starts[pageIndex] == starts[pageIndex+1] {
		return nil
	}
	first := starts[group*lateGroupPages]
	return viewAs[LateRow](l.rows.readPage(1 + group))[starts[pageIndex]-first : starts[pageIndex+1]-first]
}

// PrefetchPages reads the late rows of the ascending pageIndexes, in parallel.
func (l *LateRows) PrefetchPages(pageIndexes []int) {
	groups := make([]int, len(pageIndexes))
	for position, pageIndex := range pageIndexes {
		groups[position] = 1 + pageIndex/lateGroupPages
	}
	l.rows.prefetchPages(slices.Compact(groups))
}

// chooseLateCodes extrapolates the rate of the segment's middle rows to the time at which its punctual rows begin.
func (b *builder) chooseLateCodes(column *draftColumn) {
	if column.id != b.header.timeColumn || column.distinctCount == 0 {
		return
	}
	tailCount := uint32(b.rowCount-int(column.nullCount)) / maxLateDivisor
	low, high := 0, len(column.numbers)-1
	for count := column.counts[low]; count <= tailCount; count += column.counts[low] {
		low++
	}
	for count := column.counts[high]; count <= tailCount; count += column.counts[high] {
		high--
	}
	first, last := float64(column.numbers[low]), float64(column.numbers[high])
	// An extent starts at midnight. If one row of the day before counted as punctual, a window of whole days would read all times.
	start := max(first-(last-first)/(maxLateDivisor-2), math.Floor(first/float64(calendar.Day))*float64(calendar.Day))
	b.lateCodeCount = uint32(min(sort.Search(low, func(code int) bool { return float64(column.numbers[code]) >= start }), maxLateCodes))
}

// writeLateRows sets lateRows. It writes nothing in time order, where the late rows are in the first pages.
func (b *builder) writeLateRows() {
	if b.lateCodeCount == 0 || b.header.runRowCount == 0 {
		return
	}
	// A set of source rows fits in the processor's cache, unlike their codes.
	codes, isLate := &b.findColumn(b.header.timeColumn).packedCodes, make([]bitpack.Mask, bitpack.CountBlocks(b.rowCount))
	for block := range isLate {
		isLate[block] = bitpack.NewMask(bitpack.BlockSize)
		codes.Match(block, bitpack.Range{Max: b.lateCodeCount - 1}, &isLate[block])
	}
	var rows []LateRow
	starts, lateSourceRows := []uint32{0}, bitpack.ViewSet(isLate)
	for page := range slices.Chunk(b.sourceRows, PageValues) {
		for offset, sourceRow := range page {
			if lateSourceRows.GetBit(sourceRow) != 0 {
				rows = append(rows, LateRow(codes.Get(int(sourceRow))<<lateOffsetBits|uint32(offset)))
				b.lateRows = append(b.lateRows, uint32((len(starts)-1)*PageValues+offset))
			}
		}
		starts = append(starts, uint32(len(rows)))
	}
	pages, pageCount := b.output.AddSection(newTag(0, lateRowsSection)), len(starts)-1
	pages.AddPage(viewBytes(append(starts, b.lateCodeCount)))
	for first := 0; first < pageCount; first += lateGroupPages {
		pages.AddPage(viewBytes(rows[starts[first]:starts[min(first+lateGroupPages, pageCount)]]))
	}
	pages.Flush()
}

// writeLateCodes leaves out the identifiers, which are wide and are not summed or ranked by value.
func (b *builder) writeLateCodes(column *draftColumn, codes []uint32) {
	if len(b.lateRows) > 0 && (!column.isIdentifier || column.id == b.header.keyColumn || column.distinctCount <= PageValues) {
		writeArray(b.output, newTag(column.id, lateCodesSection), gather(make([]uint32, len(b.lateRows)), codes, b.lateRows))
	}
}
