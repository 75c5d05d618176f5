package segment

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// strideCountsSection has a page with the ascending codes of the most frequent keys.
// The n-th page after it has the number of rows of each in the first n strides.
const strideCountsSection sectionKind = 74

const (
	// StrideBlocks consecutive blocks of rows are a stride.
	StrideBlocks = 4 * PageBlocks
	// maxStrideKeys is the number of keys that a top-100 visits.
	maxStrideKeys = 1024
)

// StrideCounts counts the most frequent keys of a segment in time order within any range of
// strides. A window is one range of rows there, of which only the two ends then have to be read.
type StrideCounts struct {
	// Codes is ascending. It refers to a page.
	Codes []uint32
	pages section
}

// OpenStrideCounts reads one page. It returns nil if the column has none.
func (c *Column) OpenStrideCounts() *StrideCounts {
	pages := c.openSection(strideCountsSection)
	if pages.isAbsent() {
		return nil
	}
	return &StrideCounts{viewAs[uint32](pages.readPage(0)), pages}
}

// AddCounts adds to counts[i] the rows of Codes[i] in the strides with start <= index < end, all of which have StrideBlocks full blocks.
func (s *StrideCounts) AddCounts(start, end int, counts []uint32) {
	for index, count := range viewAs[uint32](s.pages.readPage(end)) {
		counts[index] += count
	}
	if start > 0 {
		for index, count := range viewAs[uint32](s.pages.readPage(start)) {
			counts[index] -= count
		}
	}
}

// chooseStrideCodes leaves out a column without keys that stand out.
func (b *builder) chooseStrideCodes(column *draftColumn) {
	const minTopShare = 4096
	if !column.isKey || b.order != schema.TimeOrder || !b.hasRankedSize() || int(column.maxCount) < b.rowCount/minTopShare {
		return
	}
	counts := column.counts[:column.distinctCount]
	minCount := chooseMinFrequentCount(counts, b.rowCount, maxStrideKeys)
	for code, count := range counts {
		if count >= minCount {
			column.strideCodes = append(column.strideCodes, uint32(code))
		}
	}
}

func (b *builder) writeStrideCounts(column *draftColumn, codes []uint32) {
	const strideRows = StrideBlocks * bitpack.BlockSize
	if len(column.strideCodes) == 0 || len(codes) < strideRows {
		return
	}
	listed := make(bitpack.Set, bitpack.CountSetWords(int(column.distinctCount)+1))
	for _, code := range column.strideCodes {
		listed.Add(code)
	}
	countsBefore := make([]uint32, len(listed))
	for word, members := range listed {
		countsBefore[word] = uint32(bits.OnesCount64(members))
	}
	convertToOffsets(countsBefore)
	// An unlisted code adds 0 to the count of the next listed one, which may be one past the last.
	counts, pages := make([]uint32, len(column.strideCodes)+1), b.output.AddSection(newTag(column.id, strideCountsSection))
	pages.AddPage(viewBytes(column.strideCodes))
	for stride := range slices.Chunk(codes[:len(codes)/strideRows*strideRows], strideRows) {
		for _, code := range stride {
			members := listed[code/64]
			counts[int(countsBefore[code/64])+bits.OnesCount64(members&(1<<(code%64)-1))] += uint32(members >> (code % 64) & 1)
		}
		pages.AddPage(viewBytes(counts[:len(column.strideCodes)]))
	}
	pages.Flush()
}
