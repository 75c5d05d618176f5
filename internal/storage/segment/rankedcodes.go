package segment

import (
	"bytes"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/huffpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// The variant of both sections is the ID of the measure.
const (
	rankedCodesSection sectionKind = 100
	// rankedCountsSection is a Vector with DistinctCount+2 elements for each page and for the end: the number
	// of rows in earlier pages whose code is below 0, below 1, and so on.
	rankedCountsSection sectionKind = 101
)

// maxRankedCodes keeps the copy to columns such as a status, which take under a bit per row on the disk.
const maxRankedCodes = 8

// RankedCodes is a copy of a column's codes in which position i belongs to the row of rank i in a measure. Ties are in the
// same order for every column. A filter on the copy thus selects ranks, so a percentile under it needs no code of the measure.
type RankedCodes struct {
	Array
	counts        Vector[uint32]
	countsPerPage int
}

// OpenRankedCodes returns nil if the segment has no such copy of c.
func (c *Column) OpenRankedCodes(measure *Column) *RankedCodes {
	counts := Vector[uint32]{c.segment.openSection(newVariantTag(c.header.id, rankedCountsSection, uint32(measure.header.id)))}
	// A computed column has a file of its own.
	if counts.isAbsent() || measure.segment.metadata != c.segment.metadata {
		return nil
	}
	codes := c.segment.openArray(newVariantTag(c.header.id, rankedCodesSection, uint32(measure.header.id)), c.segment.CountRows())
	return &RankedCodes{codes, counts, c.DistinctCount + 2}
}

// CountRowsBefore returns the number of positions before a page whose code is in codes. pageIndex is in [0, CountPages()].
func (r *RankedCodes) CountRowsBefore(pageIndex int, codes bitpack.Range) int {
	first := pageIndex * r.countsPerPage
	return int(r.counts.Get(first+int(codes.Max)+1) - r.counts.Get(first+int(codes.Min)))
}

// writeRankedCodes sorts the codes of a column with few values by the likeliest measure, with a stable counting sort.
func (b *builder) writeRankedCodes(column *draftColumn) {
	hasFewValues := column.distinctCount > 1 && column.distinctCount <= maxRankedCodes
	if !hasFewValues || b.rowCount < PageValues || len(b.measures) == 0 || slices.Contains(b.measures, column) || column.id == b.header.clusterColumn {
		return
	}
	measure := b.measures[0]
	ranks := measure.packedCodes.AppendAll(nil, b.rowCount)
	nextRanks, rowCount := countCodes(ranks, int(measure.distinctCount)+1), uint32(0)
	for code, count := range nextRanks {
		nextRanks[code], rowCount = rowCount, rowCount+count
	}
	// Separate loops let the cache misses of each overlap.
	for row, code := range ranks {
		ranks[row] = nextRanks[code]
		nextRanks[code]++
	}
	sorted := make([]uint8, b.rowCount)
	for row, rank := range ranks {
		sorted[rank] = uint8(column.codes[row])
	}
	codes := ranks
	for rank, code := range sorted {
		codes[rank] = uint32(code)
	}
	b.writeSkewedArray(newVariantTag(column.id, rankedCodesSection, uint32(measure.id)), codes)
	writeVector(b.output, newVariantTag(column.id, rankedCountsSection, uint32(measure.id)), countCodesBeforePages(sorted, int(column.distinctCount)+1))
}

// countCodesBeforePages returns the content of rankedCountsSection.
func countCodesBeforePages(codes []uint8, codeCount int) []uint32 {
	counts, totals := make([]uint32, codeCount+1), make([]uint32, codeCount)
	for page := range slices.Chunk(codes, PageValues) {
		counts = append(counts, 0)
		for code := range totals {
			totals[code] += uint32(bytes.Count(page, []byte{uint8(code)}))
			counts = append(counts, counts[len(counts)-1]+totals[code])
		}
	}
	return counts
}

// writeSkewedArray compresses the pages of a large segment however little that saves. It is for an array of which a query reads few pages.
func (b *builder) writeSkewedArray(tag pagefile.Tag, values []uint32) {
	if b.rowCount < minCompressedRows {
		writeArray(b.output, tag, values)
		return
	}
	var encoder huffpack.Encoder
	var buffer []byte
	writePages(b.output, tag, compressedFlag, values, func(page []uint32) ([]byte, bitpack.Range) {
		bounds, _ := measurePage(page)
		buffer = encoder.Append(buffer[:0], page, huffpack.Identity)
		return buffer, bounds
	})
}
