package scan

import (
	"context"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// lateRowMatcher evaluates a time window that contains either all of a segment's
// punctual rows or none of them. Only the late rows can differ, so it does not read the time column.
type lateRowMatcher struct {
	rows *segment.LateRows
	// exceptions are the codes of the late rows whose outcome differs from that of the punctual rows.
	exceptions      codeRanges
	matchesPunctual bool
}

// newLateRowMatcher returns nil if the window divides the punctual rows, or has many ranges.
func newLateRowMatcher(source *segment.Segment, column *segment.Column, window codeRanges) matcher {
	rows := source.OpenLateRows()
	// The two ends of a window are what a query reads beside a summary. Each range takes a pass over the late rows.
	const maxRangeCount = 4
	if rows == nil || len(window) > maxRangeCount {
		return nil
	}
	punctual := bitpack.Range{Min: rows.EndCode, Max: uint32(column.DistinctCount - 1 + min(column.NullCount, 1))}
	switch match := window.classifyCodes(punctual); {
	case match == matchesNone:
		return &lateRowMatcher{rows: rows, exceptions: window}
	case match == matchesAll && len(window) == 1:
		// The window does not contain all rows, so it starts above code 0.
		return &lateRowMatcher{rows: rows, exceptions: codeRanges{{Max: window[0].Min - 1}}, matchesPunctual: true}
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
	if m.matchesPunctual {
		m.removeExceptions(rows, offset, masks)
		return
	}
	var buffer [segment.PageBlocks]bitpack.Mask
	others := append(buffer[:0], masks...)
	m.removeExceptions(rows, offset, others)
	removeMasks(masks, others)
}

// removeExceptions takes the masks from block offset of a page on, and the late rows within them.
func (m *lateRowMatcher) removeExceptions(rows []segment.LateRow, offset int, masks []bitpack.Mask) {
	selected := bitpack.ViewSet(masks)
	for _, codes := range m.exceptions {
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

// readCodes returns a pooled buffer with the code in column of each matching row. It is for a filter with a small maxRows.
func (f *rowFilter) readCodes(ctx context.Context, column *segment.Column) []uint32 {
	codes, pages := f.maybeScanLateCopy(column)
	if pages == nil {
		codes, pages = &column.Codes, f.scanMasks(ctx, column)
	}
	return extractCodes(codes, pages, f.maxRows)
}

// extractCodes returns a pooled buffer with the values of rows, of which there are at most maxRowCount.
func extractCodes(codes *segment.Array, rows pageScan, maxRowCount int) []uint32 {
	buffer, count := getBuffer[uint32](maxRowCount+bitpack.BlockSize), 0
	for pageIndex, masks := range rows {
		page := codes.ReadPage(pageIndex)
		added, _ := page.ExtractBlocks(bitpack.AllValues, masks, buffer[count:cap(buffer)])
		count += added
	}
	return buffer[:count]
}

// maybeScanLateCopy evaluates the filter on the segment's copy of its late rows, if only late rows can match and
// the copy has every column needed. It returns the copy of column and the matching positions in it, or a nil scan.
// In the columns themselves each late row would cost a cache miss, or a read from the disk.
func (f *rowFilter) maybeScanLateCopy(column *segment.Column) (*segment.Array, pageScan) {
	operands := f.listOperands()
	late := findLateWindow(operands)
	if late == nil {
		return nil, nil
	}
	var copied conjunction
	for _, operand := range operands {
		original, isRange := operand.matcher.(*rangeMatcher)
		if keys, isKeyRange := operand.matcher.(*keyRangeMatcher); isKeyRange {
			original = keys.byCodes
		} else if operand.matcher == matcher(late) {
			original = &rangeMatcher{column: f.segment.GetColumn(f.segment.GetTimeColumn()), ranges: late.exceptions}
		} else if !isRange {
			return nil, nil
		}
		codes := late.rows.OpenCodes(original.column)
		if codes == nil {
			return nil, nil
		}
		copied = append(copied, condition{matcher: &rangeMatcher{column: original.column, codes: codes, ranges: original.ranges}})
	}
	codes := late.rows.OpenCodes(column)
	if codes == nil {
		return nil, nil
	}
	return codes, func(yield func(int, []bitpack.Mask) bool) {
		buffer := make([]bitpack.Mask, 0, segment.PageBlocks)
		for pageIndex := range codes.CountPages() {
			masks := appendMasks(buffer, late.rows.RowCount-pageIndex*segment.PageValues)
			if copied.matchBlocks(pageIndex*segment.PageBlocks, masks); !yield(pageIndex, masks) {
				return
			}
		}
	}
}

// findLateWindow returns an operand that only late rows can satisfy, or nil.
func findLateWindow(operands conjunction) *lateRowMatcher {
	for _, operand := range operands {
		if late, isLate := operand.matcher.(*lateRowMatcher); isLate && !late.matchesPunctual {
			return late
		}
	}
	return nil
}
