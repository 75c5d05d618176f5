package projection

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/shardstat/shardstat/internal/base/intpack"
)

// Page is the current page of a scan, with the cells that its condition selects. It and the slices
// that its methods return are read-only, and valid until the scan continues.
type Page struct {
	ctx                      context.Context
	data                     []byte
	cellCount, selectedCount int
	laterPageCount           int
	// selection has no cell outside [selectedStart, selectedEnd).
	selection                  intpack.Bitmap
	selectedStart, selectedEnd int
	bounds                     []Range
	columns                    []pageColumn
	decoder                    intpack.Decoder
	// spareBitmaps saves the operands of conditions from allocating their selections.
	spareBitmaps []*intpack.Bitmap
}

// pageColumn keeps its buffers from page to page.
type pageColumn struct {
	decoded, selected *intpack.Buffer
	// decoded has the values of the cells in [start, end).
	start, end int
	isSelected bool
}

var pagePool = sync.Pool{New: func() any { return new(Page) }}

func takePage() *Page { return pagePool.Get().(*Page) }

func (p *Page) release() {
	p.ctx, p.data, p.bounds = nil, nil, nil
	pagePool.Put(p)
}

// load selects all cells of a new page.
func (p *Page) load(data []byte, columnCount int, bounds []Range) {
	p.data, p.bounds, p.cellCount = data, bounds, int(binary.LittleEndian.Uint16(data))
	p.selectedCount, p.selectedStart, p.selectedEnd, p.columns = p.cellCount, 0, p.cellCount, p.columns[:cap(p.columns)]
	for len(p.columns) < columnCount {
		p.columns = append(p.columns, pageColumn{})
	}
	p.columns = p.columns[:columnCount]
	for index := range p.columns {
		p.columns[index].start, p.columns[index].end, p.columns[index].isSelected = 0, 0, false
	}
}

// GetContext returns the context of the scan, so that a Condition with much work to do can yield.
func (p *Page) GetContext() context.Context { return p.ctx }

// CountLaterPages returns the number of pages that follow in the scan.
func (p *Page) CountLaterPages() int { return p.laterPageCount }

// CountCells returns the number of cells, selected or not.
func (p *Page) CountCells() int { return p.cellCount }

// CountSelected returns the number of selected cells.
func (p *Page) CountSelected() int { return p.selectedCount }

// GetBounds returns the minimum and the maximum of a column over all cells, selected or not. It decodes nothing.
func (p *Page) GetBounds(column int) Range { return p.bounds[column] }

// CountColumnBytes returns the encoded size of a column.
func (p *Page) CountColumnBytes(column int) int {
	return len(getColumnData(p.data, column, len(p.columns)))
}

// DecodeColumn returns a buffer that starts with the values of all cells, selected or not. It is for Condition.Filter.
func (p *Page) DecodeColumn(column int) *intpack.Buffer { return p.decodeRange(column, 0, p.cellCount) }

// decodeRange is DecodeColumn for the cells in [start, end). A condition on a sort column leaves only a short range of the others to decode.
func (p *Page) decodeRange(column, start, end int) *intpack.Buffer {
	state := &p.columns[column]
	if state.decoded == nil {
		state.decoded = new(intpack.Buffer)
	}
	if start < state.start || end > state.end {
		if state.start < state.end { // Earlier results stay valid, and a third call decodes nothing.
			start, end = 0, p.cellCount
		}
		p.decoder.DecodeRange(getColumnData(p.data, column, len(p.columns)), p.cellCount, start, end, state.decoded)
		state.start, state.end = start, end
	}
	return state.decoded
}

// decodeSelection is DecodeColumn for the cells of selection.
func (p *Page) decodeSelection(column int, selection *intpack.Bitmap) *intpack.Buffer {
	start, end := selection.FindRange()
	return p.decodeRange(column, start, end)
}

// ReadColumn returns the values of the selected cells.
func (p *Page) ReadColumn(column int) []int64 {
	values, state := p.decodeRange(column, p.selectedStart, p.selectedEnd), &p.columns[column]
	if p.selectedCount == p.selectedEnd-p.selectedStart {
		return values[p.selectedStart:p.selectedEnd]
	}
	if !state.isSelected {
		if state.isSelected = true; state.selected == nil {
			state.selected = new(intpack.Buffer)
		}
		intpack.Compress(&p.selection, values, p.cellCount, state.selected)
	}
	return state.selected[:p.selectedCount]
}

// filter selects the cells that satisfy condition.
func (p *Page) filter(condition Condition) {
	p.selection.SetFirst(p.cellCount)
	condition.Filter(p, &p.selection)
	p.selectedCount = p.selection.Count()
	p.selectedStart, p.selectedEnd = p.selection.FindRange()
}

// copyBitmap returns a copy of source, which the caller passes to releaseBitmap.
func (p *Page) copyBitmap(source *intpack.Bitmap) *intpack.Bitmap {
	if len(p.spareBitmaps) == 0 {
		p.releaseBitmap(new(intpack.Bitmap))
	}
	last := len(p.spareBitmaps) - 1
	copied := p.spareBitmaps[last]
	*copied, p.spareBitmaps = *source, p.spareBitmaps[:last]
	return copied
}

func (p *Page) releaseBitmap(bitmap *intpack.Bitmap) { p.spareBitmaps = append(p.spareBitmaps, bitmap) }
