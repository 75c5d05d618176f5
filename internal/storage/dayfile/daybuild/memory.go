package daybuild

import (
	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// fixedBytes covers the pages that the stages of one computation hold, the batches of its scans, and the zones.
	fixedBytes = 16<<20 + maxMergeBytes
	// maxMergeBytes covers the cursors of a merge of runs.
	maxMergeBytes = 8 << 20
	// Shorter runs than those of minSortBytes need several merge passes, and longer ones than those of maxSortBytes gain nothing.
	minSortBytes, maxSortBytes = 4 << 20, 128 << 20
	// mergeInputBytes covers the pages of one segment in the merge of dictionaries, apart from a few texts, and its page of new codes.
	mergeInputBytes = 96 << 10
)

// EstimateMemory returns the least Options.MemoryBytes that a build of input stays within, and the most that makes it faster.
// It reads no page, and so assumes the roles that need most.
func EstimateMemory(input Input) (minBytes, preferredBytes int64) {
	var rowCount, translationBytes, mergeBytes, openedBytes int64
	valueCounts, textBytes := map[schema.ColumnID]int64{}, map[schema.ColumnID]int64{}
	for _, each := range input.Segments {
		columns, segmentBytes, maxKeyBytes := each.ListColumns(), int64(0), 0
		for _, column := range columns {
			if isHidden(column.GetID()) || column.GetMaxCount() == 1 && column.IsText() && column.GetID() != each.GetKeyColumn() {
				continue
			}
			valueBytes := int64(8)
			if column.GetType() == value.Text {
				valueBytes = 4
			}
			segmentBytes, maxKeyBytes = segmentBytes+valueBytes*int64(column.DistinctCount), max(maxKeyBytes, column.GetMeanKeyBytes())
			valueCounts[column.GetID()] += int64(column.DistinctCount)
			textBytes[column.GetID()] += int64(column.DistinctCount) * int64(column.GetMeanKeyBytes())
		}
		rowCount, translationBytes = rowCount+int64(each.CountRows()), max(translationBytes, segmentBytes)
		mergeBytes += mergeInputBytes + 3*textpack.BucketSize*int64(maxKeyBytes)
		openedBytes += each.EstimateOpenedBytes(len(columns))
	}
	var maxValueCount, maxTextBytes int64
	for id, valueCount := range valueCounts {
		maxValueCount, maxTextBytes = max(maxValueCount, valueCount), max(maxTextBytes, textBytes[id])
	}
	// A chunk of a dictionary holds its numbers in a growing slice, or the runs of its terms.
	mergeBytes += min(3*maxTextBytes, textpack.MaxWriterBytes) + 16*min(maxValueCount, int64(DefaultOptions.DictionaryChunkSize))
	// A tier takes half a byte, and one identifier has tiers at a time.
	tierBytes := maxValueCount / 2
	minBytes = fixedBytes + openedBytes + max(translationBytes, mergeBytes, tierBytes+minSortBytes)
	return minBytes, max(minBytes, fixedBytes+openedBytes+tierBytes+min(maxRecordBytes*rowCount, maxSortBytes))
}

// getSortBytes returns the memory of one sort.
func (b *builder) getSortBytes() int {
	available := b.options.MemoryBytes - fixedBytes - int64(len(b.tiers.packed))
	for _, each := range b.input.Segments {
		available -= each.EstimateOpenedBytes(len(b.Sources))
	}
	return int(min(max(available, minSortBytes), maxSortBytes))
}
