package projection

import (
	"cmp"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// defaultChunkPages keeps a chunk's page index and its directory at about 4 KiB each.
const defaultChunkPages = 256

// Format describes the pages that a Writer writes. A Reader needs only ColumnCount.
type Format struct {
	ColumnCount int
	// IsDouble marks the columns that hold doubles in their order-preserving encoding. It may be shorter than ColumnCount.
	IsDouble []bool
	// PageCells and ChunkPages are at most MaxPageCells. 0 selects the defaults.
	PageCells, ChunkPages int
	// A page ends early where one of the first PartitionColumnCount columns changes, unless it would be nearly
	// empty. The bounds of the later sort columns then exclude it, which they could not across the change.
	PartitionColumnCount int
	// FavorsSpeed is that of intpack.Encoder.
	FavorsSpeed bool
}

// Writer streams one projection to a file. Its memory is a few pages.
type Writer struct {
	// OnPage, if set, receives each page as a scan would. It lets the caller check what was really encoded.
	OnPage func(*Page)

	output  *pagefile.Writer
	id      int
	format  Format
	encoder intpack.Encoder
	encoded []byte
	// cells is the next page, pages the directory of the current chunk, and chunks the root.
	cells, pages, chunks pendingPage
	chunk, directories   *pagefile.SectionWriter
	cellCount, byteCount int
}

// pendingPage is the cells of a page that has not been encoded.
type pendingPage struct {
	columns   []*intpack.Buffer
	cellCount int
}

func newPendingPage(columnCount int) pendingPage {
	return pendingPage{columns: intpack.TakeBuffers(columnCount)}
}

func (p *pendingPage) findBounds(column int) (bounds Range) {
	bounds.Min, bounds.Max = intpack.FindBounds(p.columns[column], p.cellCount)
	return bounds
}

// addEntry adds a cell to a directory.
func (p *pendingPage) addEntry(bounds []Range, cellCount int) {
	for column, each := range bounds {
		p.columns[2*column][p.cellCount], p.columns[2*column+1][p.cellCount] = each.Min, each.Max
	}
	p.columns[2*len(bounds)][p.cellCount] = int64(cellCount)
	p.cellCount++
}

// NewWriter starts the projection with the given ID, which is at most MaxID and unique within output.
func NewWriter(output *pagefile.Writer, id int, format Format) *Writer {
	format.PageCells, format.ChunkPages = cmp.Or(format.PageCells, MaxPageCells), cmp.Or(format.ChunkPages, defaultChunkPages)
	return &Writer{
		output: output, id: id, format: format, encoder: intpack.Encoder{FavorsSpeed: format.FavorsSpeed}, directories: output.AddSection(getDirectoryTag(id)),
		cells: newPendingPage(format.ColumnCount), pages: newPendingPage(2*format.ColumnCount + 1), chunks: newPendingPage(2*format.ColumnCount + 1),
	}
}

// Append adds cells. columns has one slice of the same length for each column. Any order is correct, but
// HasPrefix needs sorted cells, and other conditions skip pages only as far as neighbors have similar values.
func (w *Writer) Append(columns [][]int64) {
	for start, cellCount := 0, len(columns[0]); start < cellCount; {
		count := min(cellCount-start, w.format.PageCells-w.cells.cellCount)
		for index, values := range columns {
			copy(w.cells.columns[index][w.cells.cellCount:], values[start:start+count])
		}
		if start, w.cells.cellCount = start+count, w.cells.cellCount+count; w.cells.cellCount == w.format.PageCells {
			w.writePage(w.findPartitionEnd())
		}
	}
}

// findPartitionEnd returns the number of pending cells that the next page takes.
func (w *Writer) findPartitionEnd() int {
	const minFillDivisor = 8
	first, end := w.format.PageCells/minFillDivisor, w.cells.cellCount
	for _, values := range w.cells.columns[:w.format.PartitionColumnCount] {
		for index := first + 1; index < end; index++ {
			if values[index] != values[first] {
				end = index
			}
		}
	}
	return end
}

// writePage writes the first cellCount pending cells.
func (w *Writer) writePage(cellCount int) {
	if w.chunk == nil {
		w.chunk = w.output.AddSection(getChunkTag(w.id, w.chunks.cellCount))
	}
	page, bounds := pendingPage{w.cells.columns, cellCount}, make([]Range, w.format.ColumnCount)
	for column := range bounds {
		bounds[column] = page.findBounds(column)
	}
	w.addPage(w.chunk, page, w.format.IsDouble)
	if w.OnPage != nil {
		written := takePage()
		written.load(w.encoded, w.format.ColumnCount, bounds)
		w.OnPage(written)
		written.release()
	}
	for _, values := range w.cells.columns {
		copy(values[:], values[cellCount:w.cells.cellCount])
	}
	w.cells.cellCount, w.cellCount = w.cells.cellCount-cellCount, w.cellCount+cellCount
	if w.pages.addEntry(bounds, cellCount); w.pages.cellCount == w.format.ChunkPages {
		w.finishChunk()
	}
}

func (w *Writer) addPage(section *pagefile.SectionWriter, page pendingPage, isDouble []bool) {
	w.encoded = encodePage(w.encoded, &w.encoder, page.columns, page.cellCount, isDouble)
	w.byteCount += len(w.encoded)
	section.AddPage(w.encoded)
}

func (w *Writer) finishChunk() {
	w.chunk.Flush()
	w.addPage(w.directories, w.pages, nil)
	bounds, cellCount := make([]Range, w.format.ColumnCount), 0
	for column := range bounds {
		bounds[column] = Range{w.pages.findBounds(2 * column).Min, w.pages.findBounds(2*column + 1).Max}
	}
	for _, count := range w.pages.columns[2*len(bounds)][:w.pages.cellCount] {
		cellCount += int(count)
	}
	w.chunks.addEntry(bounds, cellCount)
	w.chunk, w.pages.cellCount = nil, 0
	// The root is one page, so the chunks of a projection that would overflow it grow.
	if w.chunks.cellCount >= MaxPageCells/2 {
		w.format.ChunkPages, w.format.PageCells = MaxPageCells, MaxPageCells
	}
}

// Finish writes the remaining cells and the directories. It returns the number of cells, and the size of all pages.
func (w *Writer) Finish() (cellCount, byteCount int) {
	for w.cells.cellCount > 0 {
		w.writePage(w.findPartitionEnd())
	}
	if w.chunk != nil {
		w.finishChunk()
	}
	w.addPage(w.directories, w.chunks, nil)
	w.directories.Flush()
	for _, page := range []*pendingPage{&w.cells, &w.pages, &w.chunks} {
		intpack.ReleaseBuffers(page.columns...)
		page.columns = nil
	}
	return w.cellCount, w.byteCount
}
