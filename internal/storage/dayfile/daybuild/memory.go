package daybuild

import (
	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A build has stages, of which only one holds memory at a time. journal/day-file-lifecycle.md compares these estimates with the heap.

const (
	// A sort gets between these two amounts. Less needs many merge passes, and more gains nothing.
	minSortBytes, maxSortBytes = 3 << 20, 136 << 20
	// The cursors of a merge of runs take a third of that, up to maxMergeBytes.
	maxMergeBytes = 8 << 20
	// mergeInputBytes covers the pages of one segment in the merge of dictionaries, apart from a few texts, and its page of new codes.
	mergeInputBytes = 96 << 10
)

// memoryDemand is what the stages of a build need.
type memoryDemand struct {
	rowCount int64
	// Every stage needs commonBytes: the opened segments, and the pages and buffers of each column with a role.
	commonBytes int64
	// dictionaryBytes merges the dictionaries, and translationBytes holds the codes and the numbers of one segment.
	dictionaryBytes, translationBytes int64
	// A family needs familyBytes for its tiers, leaders and scans, and then either a sort or hotKeyBytes.
	familyBytes, hotKeyBytes int64
}

// EstimateMemory returns the least Options.MemoryBytes that a build of input stays within, and the most that makes it faster.
// It samples the segments, to choose the roles that the build will.
func EstimateMemory(input Input, options Options) (minBytes, preferredBytes int64, err error) {
	defer segment.RecoverReadError(&err)
	d := newMemoryDemand(input.Segments, newPlan(input, 0, options).Sources, options)
	minBytes = d.commonBytes + max(d.dictionaryBytes, d.translationBytes, d.familyBytes+max(minSortBytes, d.hotKeyBytes))
	return minBytes, max(minBytes, d.commonBytes+d.familyBytes+min(maxRecordBytes*d.rowCount+maxMergeBytes, maxSortBytes)), nil
}

func newMemoryDemand(segments []*segment.Segment, sources []dayfile.Source, options Options) memoryDemand {
	const fixedBytes, columnBytes = 2 << 20, 256 << 10
	d := memoryDemand{commonBytes: fixedBytes}
	for _, each := range segments {
		d.rowCount += int64(each.CountRows())
		d.commonBytes += each.EstimateOpenedBytes(len(sources))
	}
	for index := range sources {
		if sources[index].Role != dayfile.UnusedRole {
			d.commonBytes += columnBytes
			d.addSource(segments, &sources[index], options)
		}
	}
	// These are the batches that scans read, the leaders of the clusters, and the lists of pages.
	d.familyBytes += min(64*d.rowCount, 4<<20) + min(d.rowCount, 6<<20) + d.rowCount/24
	return d
}

// addSource sets familyBytes to the size of the largest tiers.
func (d *memoryDemand) addSource(segments []*segment.Segment, source *dayfile.Source, options Options) {
	// The sum over the segments bounds the values of the day's dictionary.
	var valueCount, maxValueCount, textBytes, inputBytes int64
	for _, each := range segments {
		column := each.GetColumn(source.ID)
		count, keyBytes := int64(column.DistinctCount), int64(column.GetMeanKeyBytes())
		valueCount, maxValueCount, inputBytes = valueCount+count, max(maxValueCount, count), inputBytes+mergeInputBytes+3*textpack.BucketSize*keyBytes
		if column.IsText() {
			textBytes += count * keyBytes
		}
	}
	if !source.Role.IsCoded() {
		d.translationBytes += 8 * maxValueCount
		return
	}
	d.translationBytes += 4 * maxValueCount
	// A chunk holds its numbers in a growing slice, or the runs of its terms. The zones have up to maxZoneCount codes at each depth.
	chunkLength, writerBytes := min(valueCount, int64(options.DictionaryChunkSize)), min(3*textBytes, textpack.MaxWriterBytes)
	chunkBytes := 16 * chunkLength
	if textBytes > 0 {
		chunkBytes = 3*chunkLength + 5*maxZoneDepth*min(valueCount, maxZoneCount)
	}
	d.dictionaryBytes = max(d.dictionaryBytes, inputBytes+writerBytes+chunkBytes)
	if source.Role == dayfile.KeyRole || source.Role == dayfile.IdentifierRole {
		// A tier takes half a byte.
		d.familyBytes, d.hotKeyBytes = max(d.familyBytes, valueCount/2), max(d.hotKeyBytes, writerBytes)
	}
}

// divideSortMemory returns the memory of the records of one sort, and that of the cursors that merge its runs.
func (b *builder) divideSortMemory() (recordBytes, cursorBytes int) {
	available := int(min(max(b.options.MemoryBytes-b.demand.commonBytes-b.demand.familyBytes, minSortBytes), maxSortBytes))
	cursorBytes = min(available/3, maxMergeBytes)
	return available - cursorBytes, cursorBytes
}
