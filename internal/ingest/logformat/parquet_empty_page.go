package logformat

import (
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// pageCursor walks the page headers of one column chunk.
//
// Spark and other users of parquet-java write a version 2 page of NULLs with no
// compressed bytes at all. parquet-go reports that page as corrupt and continues
// after it, so its header must tell how many NULLs it stands for.
type pageCursor struct {
	chunk *io.SectionReader
	// offset is the position of the next header, and valueCount the number of values before it.
	offset, valueCount int64
}

func newPageCursor(file io.ReaderAt, metadata *format.ColumnMetaData) pageCursor {
	start := metadata.DataPageOffset
	if metadata.DictionaryPageOffset > 0 {
		start = min(start, metadata.DictionaryPageOffset)
	}
	return pageCursor{chunk: io.NewSectionReader(file, start, metadata.TotalCompressedSize)}
}

// countEmptyPageNulls returns the number of NULLs in the page that starts at the
// chunk's value firstValue, or 0 if that page has compressed bytes.
func (c *pageCursor) countEmptyPageNulls(firstValue int64) int {
	for c.valueCount <= firstValue {
		var header format.PageHeader
		reader := new(thrift.CompactProtocol).NewReader(io.NewSectionReader(c.chunk, c.offset, c.chunk.Size()-c.offset))
		if thrift.NewDecoder(reader).Decode(&header) != nil || header.CompressedPageSize < 0 {
			return 0
		}
		page, isFirstValue := &header.DataPageHeaderV2.V, c.valueCount == firstValue
		c.offset += int64(reader.BytesRead()) + int64(header.CompressedPageSize)
		c.valueCount += int64(header.DataPageHeader.V.NumValues) + int64(page.NumValues)
		levelBytes := page.DefinitionLevelsByteLength + page.RepetitionLevelsByteLength
		if isFirstValue && page.NumValues > 0 && page.NumNulls == page.NumValues && header.CompressedPageSize == levelBytes {
			return int(page.NumNulls)
		}
	}
	return 0
}
