package segment

import (
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

const (
	// PageBlocks is the number of blocks in every page of an Array but the last.
	PageBlocks = 64
	// PageValues is the number of values in those blocks.
	PageValues = PageBlocks * bitpack.BlockSize
)

// Array is a paged bitpack.Array. A page holds its block headers and then their bits. An array of
// several pages also has a section with the bounds of each, so that a filter can skip a page unread.
//
// The methods that take a block look its page up at each call. A tight loop calls ReadPage instead.
type Array struct {
	// pages is absent if all values are 0.
	pages, bounds section
	valueCount    int
}

var zeroPage = bitpack.NewZeros(PageValues)

func (s *Segment) openArray(tag pagefile.Tag, valueCount int) Array {
	opened := Array{pages: s.openCompressible(tag), valueCount: valueCount}
	if valueCount > PageValues {
		opened.bounds = s.openSection(tag | pageBoundsFlag)
	}
	return opened
}

// CountPages returns the number of pages.
func (a *Array) CountPages() int { return (a.valueCount + PageValues - 1) / PageValues }

// ReadPage returns the blocks from pageIndex*PageBlocks on. The caller must not keep them beyond its current round.
func (a *Array) ReadPage(pageIndex int) bitpack.Array {
	blockCount := min(bitpack.CountBlocks(a.valueCount)-pageIndex*PageBlocks, PageBlocks)
	if a.pages.isAbsent() {
		return bitpack.Array{Blocks: zeroPage.Blocks[:blockCount], Data: zeroPage.Data}
	}
	if a.pages.isCompressed {
		return *readCompressedPage(a.pages, pageIndex, min(a.valueCount-pageIndex*PageValues, PageValues), decodeArrayPage)
	}
	data := a.pages.readPage(pageIndex)
	return bitpack.Array{
		Data:   data[blockCount*int(unsafe.Sizeof(bitpack.Block{})):],
		Blocks: unsafe.Slice((*bitpack.Block)(unsafe.Pointer(&data[0])), blockCount),
	}
}

// GetPageBounds returns a range that contains all values of a page, without reading the page.
func (a *Array) GetPageBounds(pageIndex int) bitpack.Range {
	if a.bounds.isAbsent() {
		return bitpack.AllValues
	}
	return viewAs[bitpack.Range](a.bounds.readPage(0))[pageIndex]
}

// PrefetchPages reads those of the ascending pageIndexes that are not cached, in parallel.
func (a *Array) PrefetchPages(pageIndexes []int) { a.pages.prefetchPages(pageIndexes) }

// prefetchValues is PrefetchPages for the pages of the ascending indexes of values.
func (a *Array) prefetchValues(indexes []uint32) {
	var pageIndexes []int
	for _, index := range indexes {
		if pageIndex := int(index / PageValues); len(pageIndexes) == 0 || pageIndex != pageIndexes[len(pageIndexes)-1] {
			pageIndexes = append(pageIndexes, pageIndex)
		}
	}
	a.PrefetchPages(pageIndexes)
}

// Get returns the value at index.
func (a *Array) Get(index int) uint32 {
	page := a.ReadPage(int(uint(index) / PageValues))
	return page.Get(int(uint(index) % PageValues))
}

// Gather replaces each of indexes, which may be in any order, with its value.
func (a *Array) Gather(indexes []uint32) {
	pages := make([]bitpack.Array, a.CountPages())
	for _, index := range indexes {
		if page := &pages[index/PageValues]; page.Data == nil {
			*page = a.ReadPage(int(index / PageValues))
		}
	}
	// This loop has no branch that depends on the data, so its cache misses overlap.
	for position, index := range indexes {
		indexes[position] = pages[index/PageValues].Get(int(index % PageValues))
	}
}

// getPair returns the values at index and index+1, which are usually on one page.
func (a *Array) getPair(index int) (first, second uint32) {
	page, offset := a.ReadPage(int(uint(index)/PageValues)), int(uint(index)%PageValues)
	if offset == PageValues-1 {
		return page.Get(offset), a.Get(index + 1)
	}
	return page.Get(offset), page.Get(offset + 1)
}

func (a *Array) locateBlock(block int) (page bitpack.Array, blockInPage int) {
	return a.ReadPage(int(uint(block) / PageBlocks)), int(uint(block) % PageBlocks)
}

// GetBlock returns the bounds of one block.
func (a *Array) GetBlock(block int) bitpack.Block {
	page, block := a.locateBlock(block)
	return page.Blocks[block]
}

// Match is bitpack.Array.Match.
func (a *Array) Match(block int, bounds bitpack.Range, mask *bitpack.Mask) {
	page, block := a.locateBlock(block)
	page.Match(block, bounds, mask)
}

// MatchSet is bitpack.Array.MatchSet.
func (a *Array) MatchSet(block int, set bitpack.Set, mask *bitpack.Mask) {
	page, block := a.locateBlock(block)
	page.MatchSet(block, set, mask)
}

// Extract is bitpack.Array.Extract.
func (a *Array) Extract(block int, bounds bitpack.Range, mask *bitpack.Mask, output []uint32) (count, belowCount int) {
	page, block := a.locateBlock(block)
	return page.Extract(block, bounds, mask, output)
}

// ExtractFiltered is bitpack.Array.ExtractFiltered.
func (a *Array) ExtractFiltered(block int, bounds bitpack.Range, filter *bitpack.Filter, mask *bitpack.Mask, output []uint32) (count int) {
	page, block := a.locateBlock(block)
	return page.ExtractFiltered(block, bounds, filter, mask, output)
}

// Unpack is bitpack.Array.Unpack.
func (a *Array) Unpack(block int, output []uint32) {
	page, block := a.locateBlock(block)
	page.Unpack(block, output)
}

// AppendPage appends the values of one page to buffer.
func (a *Array) AppendPage(buffer []uint32, pageIndex int) []uint32 {
	page := a.ReadPage(pageIndex)
	return page.AppendAll(buffer, min(a.valueCount-pageIndex*PageValues, PageValues))
}

// AppendAll appends all values to buffer.
func (a *Array) AppendAll(buffer []uint32) []uint32 {
	buffer = slices.Grow(buffer, a.valueCount+bitpack.BlockSize)
	for pageIndex := range a.CountPages() {
		buffer = a.AppendPage(buffer, pageIndex)
	}
	return buffer
}

// writeArray writes values, which are at most bitpack.MaxValue.
func writeArray(output *pagefile.Writer, tag pagefile.Tag, values []uint32) {
	if !slices.ContainsFunc(values, func(value uint32) bool { return value != 0 }) {
		return
	}
	var packed bitpack.Array
	var page []byte
	writePages(output, tag, 0, values, func(chunk []uint32) ([]byte, bitpack.Range) {
		packed.Repack(chunk)
		bounds := bitpack.Range{Min: bitpack.MaxValue}
		for _, block := range packed.Blocks {
			bounds.Min, bounds.Max = min(bounds.Min, block.Min), max(bounds.Max, block.Max)
		}
		page = append(append(page[:0], viewBytes(packed.Blocks)...), packed.Data...)
		return page, bounds
	})
}

// writePages writes the two sections of an Array. flags apply to that of the pages.
func writePages(output *pagefile.Writer, tag, flags pagefile.Tag, values []uint32, encodePage func([]uint32) ([]byte, bitpack.Range)) {
	pages := output.AddSection(tag | flags)
	var pageBounds []bitpack.Range
	for chunk := range slices.Chunk(values, PageValues) {
		page, bounds := encodePage(chunk)
		pages.AddPage(page)
		pageBounds = append(pageBounds, bounds)
	}
	if pages.Flush(); len(pageBounds) > 1 {
		output.WriteSection(tag|pageBoundsFlag, viewBytes(pageBounds))
	}
}
