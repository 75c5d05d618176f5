package rowfilter

import (
	"context"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// LateRowMatcher evaluates a time window that contains either all of a segment's
// punctual rows or none of them. Only the late rows can differ, so it does not read the time column.
type LateRowMatcher struct {
	Rows *segment.LateRows
	// Exceptions are the codes of the late rows whose outcome differs from that of the punctual rows.
	Exceptions      CodeRanges
	MatchesPunctual bool
}

// newLateRowMatcher returns nil if the window divides the punctual rows, or has many ranges.
func newLateRowMatcher(source *segment.Segment, column *segment.Column, window CodeRanges) Matcher {
	rows := source.OpenLateRows()
	// The two ends of a window are what a query reads beside a summary. Each range takes a pass over the late rows.
	const maxRangeCount = 4
	if rows == nil || len(window) > maxRangeCount {
		return nil
	}
	punctual := bitpack.Range{Min: rows.EndCode, Max: uint32(column.DistinctCount - 1 + min(column.NullCount, 1))}
	switch match := window.classifyCodes(punctual); {
	case match == MatchesNone:
		return &LateRowMatcher{Rows: rows, Exceptions: window}
	case match == MatchesAll && len(window) == 1:
		// The window does not contain all rows, so it starts above code 0.
		return &LateRowMatcher{Rows: rows, Exceptions: CodeRanges{{Max: window[0].Min - 1}}, MatchesPunctual: true}
	}
	return nil
}

// ClassifyPage implements Matcher.
func (m *LateRowMatcher) ClassifyPage(int) Coverage { return matchesSome }

// PrefetchPages implements Matcher.
func (m *LateRowMatcher) PrefetchPages(pageIndexes []int) { m.Rows.PrefetchPages(pageIndexes) }

// MatchBlocks implements Matcher.
func (m *LateRowMatcher) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	rows, offset := m.Rows.ReadPage(firstBlock/segment.PageBlocks), firstBlock%segment.PageBlocks
	if len(masks) < segment.PageBlocks {
		countRowsBefore := func(block int) int {
			return sort.Search(len(rows), func(index int) bool { return int(rows[index].GetOffset()) >= block*bitpack.BlockSize })
		}
		rows = rows[countRowsBefore(offset):countRowsBefore(offset+len(masks))]
	}
	if m.MatchesPunctual {
		m.removeExceptions(rows, offset, masks)
		return
	}
	var buffer [segment.PageBlocks]bitpack.Mask
	others := append(buffer[:0], masks...)
	m.removeExceptions(rows, offset, others)
	removeMasks(masks, others)
}

// removeExceptions takes the masks from block offset of a page on, and the late rows within them.
func (m *LateRowMatcher) removeExceptions(rows []segment.LateRow, offset int, masks []bitpack.Mask) {
	selected := bitpack.ViewSet(masks)
	for _, codes := range m.Exceptions {
		for _, row := range rows {
			var bit uint64
			if row.GetCode()-codes.Min <= codes.Max-codes.Min {
				bit = 1
			}
			position := row.GetOffset() - uint32(offset*bitpack.BlockSize)
			selected[position/64] &^= bit << (position % 64)
		}
	}
}

// ReadCodes returns a pooled buffer with the code in column of each matching row. It is for a filter with a small MaxRows.
func (f *Filter) ReadCodes(ctx context.Context, column *segment.Column) []uint32 {
	codes, pages := f.MaybeScanLateCopy(column)
	if pages == nil {
		codes, pages = &column.Codes, f.ScanMasks(ctx, column)
	}
	return ExtractCodes(codes, pages, f.MaxRows)
}

// ExtractCodes returns a pooled buffer with the values of rows, of which there are at most maxRowCount.
func ExtractCodes(codes *segment.Array, rows PageScan, maxRowCount int) []uint32 {
	buffer, count := bufferpool.Get[uint32](maxRowCount+bitpack.BlockSize), 0
	for pageIndex, masks := range rows {
		page := codes.ReadPage(pageIndex)
		added, _ := page.ExtractBlocks(bitpack.AllValues, masks, buffer[count:cap(buffer)])
		count += added
	}
	return buffer[:count]
}

// MaybeScanLateCopy evaluates the filter on the segment's copy of its late rows, if only late rows can match and
// the copy has every column needed. It returns the copy of column and the matching positions in it, or a nil scan.
// In the columns themselves each late row would cost a cache miss, or a read from the disk.
func (f *Filter) MaybeScanLateCopy(column *segment.Column) (*segment.Array, PageScan) {
	operands := f.ListOperands()
	late := FindLateWindow(operands)
	if late == nil {
		return nil, nil
	}
	var copied Conjunction
	for _, operand := range operands {
		original, isRange := operand.Matcher.(*RangeMatcher)
		if keys, isKeyRange := operand.Matcher.(*keyRangeMatcher); isKeyRange {
			original = keys.byCodes
		} else if operand.Matcher == Matcher(late) {
			original = &RangeMatcher{Column: f.Segment.GetColumn(f.Segment.GetTimeColumn()), Ranges: late.Exceptions}
		} else if !isRange {
			return nil, nil
		}
		codes := late.Rows.OpenCodes(original.Column)
		if codes == nil {
			return nil, nil
		}
		copied = append(copied, Condition{Matcher: &RangeMatcher{Column: original.Column, Codes: codes, Ranges: original.Ranges}})
	}
	codes := late.Rows.OpenCodes(column)
	if codes == nil {
		return nil, nil
	}
	return codes, func(yield func(int, []bitpack.Mask) bool) {
		buffer := make([]bitpack.Mask, 0, segment.PageBlocks)
		for pageIndex := range codes.CountPages() {
			masks := AppendMasks(buffer, late.Rows.RowCount-pageIndex*segment.PageValues)
			if copied.MatchBlocks(pageIndex*segment.PageBlocks, masks); !yield(pageIndex, masks) {
				return
			}
		}
	}
}

// FindLateWindow returns an operand that only late rows can satisfy, or nil.
func FindLateWindow(operands Conjunction) *LateRowMatcher {
	for _, operand := range operands {
		if late, isLate := operand.Matcher.(*LateRowMatcher); isLate && !late.MatchesPunctual {
			return late
		}
	}
	return nil
}
