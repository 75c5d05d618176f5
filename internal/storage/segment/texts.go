package segment

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// textDictionary is the ascending distinct texts of a column, as textpack chunks.
type textDictionary struct {
	// chunks has one page, of textChunk. tables has a page per chunk, or is absent if no chunk is compressed.
	chunks, tables, pages section
}

type textChunk struct {
	firstCode, firstPage, pageShift uint32
}

// textPage is the texts with firstCode <= code < endCode.
type textPage struct {
	textpack.Page
	firstCode, endCode int
}

// locateText returns the indexes of the chunk and the page of a code, and the page without its content.
func (c *Column) locateText(code int) (chunkIndex, pageIndex int, page textPage) {
	chunks, endCode := viewAs[textChunk](c.texts.chunks.readPage(0)), c.DistinctCount
	for size := len(chunks); size > 1; size -= size / 2 {
		if int(chunks[chunkIndex+size/2].firstCode) <= code {
			chunkIndex += size / 2
		}
	}
	if chunkIndex+1 < len(chunks) {
		endCode = int(chunks[chunkIndex+1].firstCode)
	}
	chunk := chunks[chunkIndex]
	pageInChunk := (code - int(chunk.firstCode)) >> chunk.pageShift
	page.firstCode = int(chunk.firstCode) + pageInChunk<<chunk.pageShift
	page.endCode = min(page.firstCode+1<<chunk.pageShift, endCode)
	return chunkIndex, int(chunk.firstPage) + pageInChunk, page
}

func (c *Column) readTextPage(code int) textPage {
	chunkIndex, pageIndex, page := c.locateText(code)
	page.Table, page.Data = c.readTextTable(chunkIndex), c.texts.pages.readPage(pageIndex)
	return page
}

// readTextTable returns nil for a chunk that is not compressed.
func (c *Column) readTextTable(chunkIndex int) *textpack.Table {
	if c.texts.tables.isAbsent() {
		return nil
	}
	return textpack.OpenTable(c.texts.tables.readPage(chunkIndex))
}

// ScanPrefetched yields the ascending non-NULL codes, and loads their texts ahead of them: from
// the disk in parallel, and from the memory in groups, so that reading each takes no chain of cache misses.
func (c *Column) ScanPrefetched(codes []uint32) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		const pageGroupSize, memoryGroupSize = 512, 16
		for index, code := range codes {
			if c.IsText() && index%pageGroupSize == 0 {
				c.PrefetchTextPages(codes[index:min(index+pageGroupSize, len(codes))])
			}
			if c.IsText() && c.external == nil && index%memoryGroupSize == 0 {
				var pages [memoryGroupSize]textPage
				c.prefetchTexts(codes[index:min(index+memoryGroupSize, len(codes))], pages[:])
			}
			if !yield(index, code) {
				return
			}
		}
	}
}

// PrefetchTextPages loads the pages with the texts of the ascending non-NULL codes, in parallel.
func (c *Column) PrefetchTextPages(codes []uint32) {
	if c.external != nil {
		c.external.prefetchPages(codes)
		return
	}
	var chunkIndexes, pageIndexes []int
	endCode := 0
	for _, code := range codes {
		if int(code) >= endCode {
			chunkIndex, pageIndex, page := c.locateText(int(code))
			chunkIndexes, pageIndexes, endCode = append(chunkIndexes, chunkIndex), append(pageIndexes, pageIndex), page.endCode
		}
	}
	c.texts.tables.prefetchPages(slices.Compact(chunkIndexes))
	c.texts.pages.prefetchPages(pageIndexes)
}

func (c *Column) prefetchTexts(codes []uint32, pages []textPage) {
	var page textPage
	for index, code := range codes {
		if int(code) < page.firstCode || int(code) >= page.endCode {
			page = c.readTextPage(int(code))
		}
		page.PrefetchOffset(int(code) - page.firstCode)
		pages[index] = page
	}
	for index, code := range codes {
		pages[index].PrefetchTexts(int(code) - pages[index].firstCode)
	}
}

func (c *Column) appendText(buffer []byte, code int) []byte {
	if c.external != nil {
		externalCode := int(c.external.codes.GetNumber(uint32(code)))
		chunk := c.external.getDictionary().FindChunk(externalCode)
		c, code = chunk.Column, externalCode-chunk.FirstCode
	}
	page := c.readTextPage(code)
	buffer, _ = page.AppendText(buffer, code-page.firstCode)
	return buffer
}

// findText is FindCode for a column that has a text.
func (c *Column) findText(target string) (code int, found bool) {
	var buffer [256]byte
	reader := TextReader{column: c, text: buffer[:0]}
	low, high := c.narrowByHotKeys(target)
	first := low / textpack.BucketSize
	bucket := first + sort.Search(high/textpack.BucketSize-first, func(offset int) bool {
		return string(reader.ReadText(uint32(first+offset+1)*textpack.BucketSize)) > target
	})
	end := min((bucket+1)*textpack.BucketSize, c.DistinctCount)
	for code = bucket * textpack.BucketSize; code < end; code++ {
		if text := reader.ReadText(uint32(code)); string(text) >= target {
			return code, string(text) == target
		}
	}
	return end, false
}

// TextReader reads the texts of one column. It is fastest for ascending codes, because a
// text is stored as a change to its predecessor. It holds a page, so it must not outlive a round.
type TextReader struct {
	column *Column
	page   textPage
	// text is the text whose code is nextCode-1, and nextOffset locates its successor in page.
	text                 []byte
	nextCode, nextOffset int
	// external replaces the other fields from the first read of a slim column on.
	external *externalReader
}

// NewTextReader returns a reader of a text column.
func (c *Column) NewTextReader() TextReader { return TextReader{column: c} }

// ReadText returns the text of a non-NULL code. It is valid until the next call.
func (r *TextReader) ReadText(code uint32) []byte {
	target := int(code)
	if target < r.page.firstCode || target >= r.page.endCode {
		if r.column.external != nil {
			return r.getExternalReader().readText(code)
		}
		r.page, r.nextCode = r.column.readTextPage(target), -1
	}
	// Decoding starts at the current text or at the first of the bucket, whichever is nearer.
	if steps := target + 1 - r.nextCode; r.nextCode >= 0 && 0 <= steps && steps <= target%textpack.BucketSize+1 {
		r.text, r.nextOffset = r.page.Advance(r.text, r.nextOffset, steps)
	} else {
		r.text, r.nextOffset = r.page.AppendText(r.text[:0], target-r.page.firstCode)
	}
	r.nextCode = target + 1
	return r.text
}

func (r *TextReader) getExternalReader() *externalReader {
	if r.external == nil {
		r.external = r.column.external.newReader()
	}
	return r.external
}

// TextBlockSize is the largest number of texts in a TextBlock.
const TextBlockSize = 256

// TextBlock is the texts of consecutive codes, back to back.
type TextBlock struct {
	FirstCode int
	// The text of FirstCode+i ends at Bytes[Ends[i]], where the next one starts. The first starts at 0.
	Bytes []byte
	Ends  []uint32
}

// GetText returns the text of FirstCode+index.
func (b *TextBlock) GetText(index int) []byte {
	if index == 0 {
		return b.Bytes[:b.Ends[0]]
	}
	return b.Bytes[b.Ends[index-1]:b.Ends[index]]
}

// textBlockBuffer is the memory of a TextBlock.
type textBlockBuffer struct {
	bytes []byte
	ends  [TextBlockSize]uint32
}

var textBlockBuffers = sync.Pool{New: func() any { return new(textBlockBuffer) }}

// ScanTextBlocks yields the texts of the codes in [startCode, endCode). A block is valid only during the iteration step.
func (c *Column) ScanTextBlocks(startCode, endCode int) iter.Seq[TextBlock] {
	return func(yield func(TextBlock) bool) {
		buffer := textBlockBuffers.Get().(*textBlockBuffer)
		defer textBlockBuffers.Put(buffer)
		if c.external != nil {
			c.external.scanBlocks(startCode, endCode, buffer, yield)
			return
		}
		for code := startCode; code < endCode; {
			page := c.readTextPage(code)
			if !page.scanBlocks(code, endCode, buffer, yield) {
				return
			}
			code = page.endCode
		}
	}
}

// scanBlocks yields those codes in [startCode, endCode) that the page has. It returns false once yield does.
func (p *textPage) scanBlocks(startCode, endCode int, buffer *textBlockBuffer, yield func(TextBlock) bool) bool {
	endCode = min(endCode, p.endCode)
	for code := max(startCode, p.firstCode); code < endCode; {
		first := code &^ (textpack.BucketSize - 1)
		ends := buffer.ends[:min(TextBlockSize, endCode-first)]
		buffer.bytes = p.AppendTexts(buffer.bytes[:0], (first-p.firstCode)/textpack.BucketSize, ends)
		block := TextBlock{FirstCode: code, Bytes: buffer.bytes, Ends: ends[code-first:]}
		if code > first {
			skipped := ends[code-first-1]
			block.Bytes = block.Bytes[skipped:]
			for index := range block.Ends {
				block.Ends[index] -= skipped
			}
		}
		if code += len(block.Ends); !yield(block) {
			return false
		}
	}
	return true
}

// ScanTexts yields each code in [startCode, endCode) with its text, which is valid only during the iteration step.
func (c *Column) ScanTexts(startCode, endCode int) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for block := range c.ScanTextBlocks(startCode, endCode) {
			start := uint32(0)
			for index, end := range block.Ends {
				if !yield(block.FirstCode+index, block.Bytes[start:end:end]) {
					return
				}
				start = end
			}
		}
	}
}

// textWriter streams a textDictionary to a file.
type textWriter struct {
	*textpack.Writer
	output *pagefile.Writer
	// The sections have these two in their tags.
	column  schema.ColumnID
	variant uint32
	chunks  []textChunk
	// tables is nil until a chunk is compressed.
	tables, pages        *pagefile.SectionWriter
	textCount, pageCount int
}

// maxPlainTextBytes of a segment with few rows that is only in memory stay uncompressed, because a merge will soon rewrite them.
const maxPlainTextBytes = 8 << 20

func newTextWriter(output *pagefile.Writer, column schema.ColumnID, variant uint32, isShortLived bool) *textWriter {
	w := &textWriter{output: output, column: column, variant: variant, pages: output.AddSection(newVariantTag(column, textPagesSection, variant))}
	if w.Writer = textpack.NewWriter(w.writeChunk); isShortLived {
		w.SkipCompression(maxPlainTextBytes)
	}
	return w
}

func (w *textWriter) writeChunk(chunk textpack.Chunk) {
	if w.tables == nil && len(chunk.Table) > 0 {
		w.tables = w.output.AddSection(newVariantTag(w.column, textTablesSection, w.variant))
		for range w.chunks {
			w.tables.AddPage(nil)
		}
	}
	if w.tables != nil {
		w.tables.AddPage(chunk.Table)
	}
	for _, page := range chunk.Pages {
		w.pages.AddPage(page)
	}
	w.chunks = append(w.chunks, textChunk{uint32(w.textCount), uint32(w.pageCount), uint32(chunk.PageShift)})
	w.textCount, w.pageCount = w.textCount+chunk.TextCount, w.pageCount+len(chunk.Pages)
}

func (w *textWriter) finish() {
	w.Close()
	if w.pages.Flush(); w.tables != nil {
		w.tables.Flush()
	}
	w.output.WriteSection(newVariantTag(w.column, textChunksSection, w.variant), viewBytes(w.chunks))
}
