package segment

import (
	"cmp"
	"maps"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// The estimates bound the live heap of a build, without its input and its output. TestEstimatesBoundTheHeap checks them.
const (
	// retainedRowBytes covers the row order, and the packed codes of the measures and of the columns that define the order.
	retainedRowBytes = 4 + 3*(3+maxMeasures)/2 + 4
	// orderingRowBytes covers the buffers of orderRows, which runs while no column is being encoded.
	orderingRowBytes = 24
	// A column in a merge has its codes, in two orders, and per value of an input a new code, a hash or number, and a count.
	mergedRowBytes, mergedValueBytes = 8, 14
	// A column in a build also has the memory for sorting all of its rows, and the spare buffer of the numberSorter.
	builtRowBytes = 96
	// columnBytes covers the buffers of a column's sections, and inputBytes the pages that it holds of one input.
	columnBytes, inputBytes = 1 << 20, 64 << 10
	// writtenColumnBytes covers what a build keeps of each column until it ends: its header, and the descriptors of its sections.
	writtenColumnBytes = 2 << 10
)

// EstimateOpenedBytes returns the memory that a view keeps alive once it has read columnCount columns, apart from pages.
// It grows with the columns, not with the rows, so it is most of the memory for merging small segments of a wide table.
func (s *Segment) EstimateOpenedBytes(columnCount int) int64 {
	// A section has a descriptor and a list of pages.
	const sectionBytes, headerBytes, batchBytes = 256, 128, 4
	return int64(sectionBytes*s.file.CountSections() + headerBytes*len(s.columnHeaders) + batchBytes*len(s.batchStarts) +
		int(unsafe.Sizeof(Column{}))*min(columnCount, len(s.columnHeaders)))
}

// CountDescriptorBytes returns the memory that all views of s share, before any page is read.
func (s *Segment) CountDescriptorBytes() int64 {
	const columnBytes = int(unsafe.Sizeof(columnHeader{}) + unsafe.Sizeof(s.columnCaches[0]))
	const sectionBytes = int(unsafe.Sizeof(pagefile.Section{}) + unsafe.Sizeof(pagefile.Tag(0)))
	return int64(sectionBytes*s.file.CountSections() + columnBytes*len(s.columnHeaders) + 4*len(s.batchStarts))
}

// EstimateBuildMemory returns the memory that Build needs beside batches.
func EstimateBuildMemory(batches []*batch.Batch, options Options) int64 {
	rowCount, textBytes := int64(batchSource(batches).countRows()), map[schema.ColumnID]int64{}
	for _, source := range batches {
		for index := range source.Vectors {
			textBytes[source.Vectors[index].Column] += int64(len(source.Vectors[index].TextBytes))
		}
	}
	for id, size := range textBytes {
		textBytes[id] = builtRowBytes*rowCount + estimateWriterMemory(size, rowCount)
	}
	return sumMemory(rowCount, textBytes, options)
}

// EstimateMergeMemory returns the memory that Merge needs. The estimate for several inputs is at most the sum of those for each.
func EstimateMergeMemory(inputs []Slice, options Options) int64 {
	rowCount, textBytes, valueCounts := int64(0), map[schema.ColumnID]int64{}, map[schema.ColumnID]int64{}
	openedBytes := int64(0)
	for _, input := range inputs {
		openedBytes += input.Segment.EstimateOpenedBytes(len(input.Segment.columnHeaders))
		rowCount += int64(input.CountRecords())
		for _, stored := range input.Segment.columnHeaders {
			textBytes[stored.id] += stored.textBytes
			valueCounts[stored.id] += int64(stored.distinctCount)
		}
	}
	for id, size := range textBytes {
		// A page has at least one bucket of texts, however long they are, and a cursor holds one decoded.
		pageBytes := min(int64(len(inputs))*(inputBytes+3*textpack.BucketSize*size/max(valueCounts[id], 1)), 8*valueCounts[id]+3*size)
		textBytes[id] = mergedRowBytes*rowCount + mergedValueBytes*valueCounts[id] + pageBytes + estimateWriterMemory(size, valueCounts[id])
	}
	return openedBytes + sumMemory(rowCount, textBytes, options)
}

func estimateWriterMemory(textBytes, valueCount int64) int64 {
	return min(3*textBytes, textpack.MaxWriterBytes) + min(64*valueCount, columnBytes)
}

// sumMemory assumes that the largest columns are encoded at the same time.
func sumMemory(rowCount int64, bytesByColumn map[schema.ColumnID]int64, options Options) int64 {
	sizes := slices.SortedFunc(maps.Values(bytesByColumn), func(a, b int64) int { return cmp.Compare(b, a) })
	total := int64(0)
	for _, size := range sizes[:min(len(sizes), max(options.Parallelism, 1))] {
		total += size
	}
	return writtenColumnBytes*int64(len(sizes)) + retainedRowBytes*rowCount + max(total, orderingRowBytes*rowCount)
}
