package segment

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/huffpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// A compressed section has huffpack pages on the disk. The page cache holds them decoded,
// in the form of any other page, so only a cold read pays for the smaller size.
const (
	// minCompressedRows spares the segments that will soon be merged again.
	minCompressedRows = 1 << 18
	// Decoding takes several times as long as reading a page, so it must save minSavedBits per value and minSavedShare
	// of the size. That leaves out the columns that queries scan most, such as times, sizes and statuses.
	minSavedBits, minSavedShare = 2.5, 0.25
	// trialPageCount pages decide whether a section is compressed.
	trialPageCount = 4
)

// openCompressible opens whichever form of a section the file has.
func (s *Segment) openCompressible(tag pagefile.Tag) section {
	opened := s.openSection(tag)
	if opened.isAbsent() && s.CountRows() >= minCompressedRows {
		opened = s.openSection(tag | compressedFlag)
		opened.isCompressed = true
	}
	return opened
}

var pageBuffers = sync.Pool{New: func() any { return new([PageValues]uint32) }}

// readCompressedPage returns what decode makes of a page of valueCount values. decode
// gets a buffer for them, and also returns the size of its result. It may read other pages.
func readCompressedPage[T any](s section, pageIndex, valueCount int, decode func(data []byte, buffer []uint32) (*T, int, error)) *T {
	page, err := pagefile.ReadDecoded(s.pages, s.access, pageIndex, func(data []byte) (_ *T, _ int, err error) {
		defer RecoverReadError(&err)
		buffer := pageBuffers.Get().(*[PageValues]uint32)
		defer pageBuffers.Put(buffer)
		return decode(data, buffer[:valueCount])
	})
	RaiseReadError(err)
	return page
}

func decodeArrayPage(data []byte, values []uint32) (*bitpack.Array, int, error) {
	if err := huffpack.Decode(data, values); err != nil {
		return nil, 0, err
	}
	return packPage(values)
}

func packPage(values []uint32) (*bitpack.Array, int, error) {
	packed := bitpack.Pack(values)
	return &packed, len(viewBytes(packed.Blocks)) + cap(packed.Data), nil
}

// measurePage returns the bounds of values, and their size if they are bit-packed.
func measurePage(values []uint32) (bounds bitpack.Range, packedBytes int) {
	bounds.Min = bitpack.MaxValue
	for block := range slices.Chunk(values, bitpack.BlockSize) {
		low, high := bitpack.FindBounds(block)
		bounds.Min, bounds.Max = min(bounds.Min, low), max(bounds.Max, high)
		packedBytes += int(unsafe.Sizeof(bitpack.Block{})) + bits.Len32(high-low)*bitpack.BlockSize/8
	}
	return bounds, packedBytes
}

// pageCompressor compresses consecutive pages. It keeps to one transform for as long as that saves enough.
type pageCompressor struct {
	encoder   huffpack.Encoder
	transform huffpack.Transform
	page      []byte
	otherPage []byte
}

// compress returns a page that is valid until the next call. packedBytes is the result of measurePage.
func (c *pageCompressor) compress(values []uint32, packedBytes int) []byte {
	c.page = c.encoder.Append(c.page[:0], values, c.transform)
	if !isWorthDecoding(packedBytes, len(c.page), len(values)) {
		other := huffpack.Identity + huffpack.Delta - c.transform
		if c.otherPage = c.encoder.Append(c.otherPage[:0], values, other); len(c.otherPage) < len(c.page) {
			c.page, c.otherPage, c.transform = c.otherPage, c.page, other
		}
	}
	return c.page
}

func isWorthDecoding(packedBytes, compressedBytes, valueCount int) bool {
	return float64(packedBytes-compressedBytes) >= max(minSavedBits*float64(valueCount)/8, minSavedShare*float64(packedBytes))
}

// writeCompressibleArray is writeArray that compresses the pages if that saves enough.
func (b *builder) writeCompressibleArray(tag pagefile.Tag, values []uint32) {
	if b.options.IsTransient || b.rowCount < minCompressedRows || len(values) < PageValues {
		writeArray(b.output, tag, values)
		return
	}
	compressor, fullPageCount := &pageCompressor{transform: huffpack.Delta}, len(values)/PageValues
	totalPackedBytes, totalCompressedBytes := 0, 0
	for trial := range trialPageCount {
		page := values[(2*trial+1)*fullPageCount/(2*trialPageCount)*PageValues:][:PageValues]
		_, packedBytes := measurePage(page)
		totalPackedBytes, totalCompressedBytes = totalPackedBytes+packedBytes, totalCompressedBytes+len(compressor.compress(page, packedBytes))
	}
	if !isWorthDecoding(totalPackedBytes, totalCompressedBytes, trialPageCount*PageValues) {
		writeArray(b.output, tag, values)
		return
	}
	writePages(b.output, tag, compressedFlag, values, func(page []uint32) ([]byte, bitpack.Range) {
		bounds, packedBytes := measurePage(page)
		return compressor.compress(page, packedBytes), bounds
	})
}
