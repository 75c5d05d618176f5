package segment

import (
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// A slim segment has the texts of one column in an external DictionaryFile, under the column's ID, which it shares with the other segments of its
// extent. In their place it has the external code of each of its own codes. Both ascend, so that map is stored as the
// dictionary of a number column, in about 5 bits per text. The codes, and so all other sections that it keeps, are those of the original.
const externalCodesSection sectionKind = 27

// DictionaryLoader returns the external dictionary of a slim segment. It is called when a view first reads one of its texts.
type DictionaryLoader func(*pagecache.Access) (*DictionaryFile, error)

// externalTexts replaces the textDictionary of a column in one view.
type externalTexts struct {
	// codes has only a dictionary of numbers.
	codes *Column
	load  func() (*Dictionary, error)
}

// openExternalTexts returns nil unless the texts of c are in an external dictionary.
func (c *Column) openExternalTexts() *externalTexts {
	s := c.segment
	numbers := s.openSection(newTag(c.header.id, externalCodesSection) | compressedFlag)
	if numbers.isCompressed = true; numbers.isAbsent() {
		return nil
	}
	return &externalTexts{
		codes: &Column{DistinctCount: c.DistinctCount, numbers: numbers, scale: numberScale{step: 1}},
		load: sync.OnceValues(func() (*Dictionary, error) {
			file, err := s.loadDictionary(s.access)
			if err != nil {
				return nil, err
			}
			return file.OpenDictionary(uint32(c.header.id), s.access), nil
		}),
	}
}

func (m *metadata) isSlim() bool {
	return slices.ContainsFunc(m.columnHeaders, func(stored columnHeader) bool {
		return m.file.FindSection(newTag(stored.id, externalCodesSection)|compressedFlag) != nil
	})
}

// IsSlim reports whether the texts of c are in an external dictionary.
func (c *Column) IsSlim() bool { return c.external != nil }

// GetExternalDictionary returns the dictionary of a slim column.
func (c *Column) GetExternalDictionary() *Dictionary { return c.external.getDictionary() }

// ReadExternalCodes sets codes to the ascending codes that the texts of a slim column from firstCode
// on have in its external dictionary. firstCode is a multiple of bitpack.SortedBlockSize.
func (c *Column) ReadExternalCodes(firstCode int, codes []int64) {
	c.external.codes.DecodeNumbers(firstCode, codes)
}

// GetExternalCode is ReadExternalCodes for any one non-NULL code.
func (c *Column) GetExternalCode(code int) int { return int(c.external.codes.GetNumber(uint32(code))) }

func (e *externalTexts) getDictionary() *Dictionary {
	dictionary, err := e.load()
	RaiseReadError(err)
	return dictionary
}

// prefetchPages loads the pages with the texts of codes, or with some of them unless they ascend.
func (e *externalTexts) prefetchPages(codes []uint32) {
	cursor, dictionary := e.codes.NewNumberCursor(), e.getDictionary()
	var chunkCodes []uint32
	for len(codes) > 0 {
		chunk := dictionary.FindChunk(int(cursor.GetNumber(codes[0])))
		for chunkCodes = chunkCodes[:0]; len(codes) > 0; codes = codes[1:] {
			chunkCode := int(cursor.GetNumber(codes[0])) - chunk.FirstCode
			if (chunkCode < 0 || chunkCode >= chunk.Column.DistinctCount) && len(chunkCodes) > 0 {
				break
			}
			chunkCodes = append(chunkCodes, uint32(chunkCode))
		}
		chunk.Column.PrefetchTextPages(chunkCodes)
	}
}

// externalReader is the state of a TextReader of a slim column.
type externalReader struct {
	*externalTexts
	cursor NumberCursor
	// texts reads the chunk of the dictionary that has the external codes in [firstCode, endCode).
	texts              TextReader
	firstCode, endCode int
}

func (e *externalTexts) newReader() *externalReader {
	return &externalReader{externalTexts: e, cursor: e.codes.NewNumberCursor()}
}

func (r *externalReader) readText(code uint32) []byte {
	externalCode := int(r.cursor.GetNumber(code))
	if externalCode < r.firstCode || externalCode >= r.endCode {
		chunk := r.getDictionary().FindChunk(externalCode)
		r.texts, r.firstCode, r.endCode = chunk.Column.NewTextReader(), chunk.FirstCode, chunk.FirstCode+chunk.Column.DistinctCount
	}
	return r.texts.ReadText(uint32(externalCode - r.firstCode))
}

// fillBlock sets the texts of block, whose FirstCode and number of Ends are given.
func (r *externalReader) fillBlock(block *TextBlock) {
	block.Bytes = block.Bytes[:0]
	for index := range block.Ends {
		block.Bytes = append(block.Bytes, r.readText(uint32(block.FirstCode+index))...)
		block.Ends[index] = uint32(len(block.Bytes))
	}
}

// scanBlocks is Column.ScanTextBlocks.
func (e *externalTexts) scanBlocks(startCode, endCode int, buffer *textBlockBuffer, yield func(TextBlock) bool) {
	// The texts of one block are on a few neighboring pages, which its every sampleStride-th code finds.
	const prefetchedCodeCount, sampleStride = 16 * TextBlockSize, 16
	var samples []uint32
	for code, reader := startCode, e.newReader(); code < endCode; code += TextBlockSize {
		if (code-startCode)%prefetchedCodeCount == 0 {
			samples = samples[:0]
			for sample := code; sample < min(code+prefetchedCodeCount, endCode); sample += sampleStride {
				samples = append(samples, uint32(sample))
			}
			e.prefetchPages(samples)
		}
		block := TextBlock{FirstCode: code, Bytes: buffer.bytes, Ends: buffer.ends[:min(TextBlockSize, endCode-code)]}
		reader.fillBlock(&block)
		if buffer.bytes = block.Bytes; !yield(block) {
			return
		}
	}
}
