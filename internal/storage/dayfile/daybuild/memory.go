package daybuild

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/segment"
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

// columnDemand is the memory that the stages of a build need for one column, if it gets a role.
type columnDemand struct {
	// translationBytes holds the codes or the numbers of one segment.
	translationBytes int64
	// valueCount and textBytes bound the size of the day's dictionary. They leave out unique values, which make no identifier.
	valueCount, textBytes int64
}

// EstimateMemory returns the least Options.MemoryBytes that a build of input stays within, and the most that makes it faster.
// It samples no column, and so assumes the roles that need most.
func EstimateMemory(input Input) (minBytes, preferredBytes int64) {
	var rowCount, mergeBytes, openedBytes int64
	demands, included := map[schema.ColumnID]columnDemand{}, listIncludedColumns(input.Segments)
	for _, each := range input.Segments {
		columns, maxKeyBytes := each.ListColumns(), 0
		for _, column := range columns {
			id, demand, valueBytes := column.GetID(), demands[column.GetID()], int64(8)
			mayBeCoded := column.GetMaxCount() > 1 || id == each.GetKeyColumn() || id == each.GetClusterColumn() || slices.Contains(included, id)
			if !id.IsTableColumn() || column.IsText() && !mayBeCoded {
				continue
			}
			if column.IsText() {
				valueBytes, maxKeyBytes = 4, max(maxKeyBytes, column.GetMeanKeyBytes())
			}
			if demand.translationBytes = max(demand.translationBytes, valueBytes*int64(column.DistinctCount)); mayBeCoded {
				demand.valueCount += int64(column.DistinctCount)
				demand.textBytes += int64(column.DistinctCount) * int64(column.GetMeanKeyBytes())
			}
			demands[id] = demand
		}
		rowCount += int64(each.CountRows())
		mergeBytes += mergeInputBytes + 3*textpack.BucketSize*int64(maxKeyBytes)
		openedBytes += each.EstimateOpenedBytes(len(columns))
	}
	var translationBytes, maxValueCount, maxTextBytes int64
	for rank, demand := range slices.SortedFunc(maps.Values(demands), func(a, b columnDemand) int { return cmp.Compare(b.translationBytes, a.translationBytes) }) {
		if rank < maxLargeColumns+len(included) {
			translationBytes += demand.translationBytes
		} else if rank < maxLargeColumns+len(included)+maxSmallColumns {
			translationBytes += min(demand.translationBytes, 4*maxAttributeValues)
		}
		maxValueCount, maxTextBytes = max(maxValueCount, demand.valueCount), max(maxTextBytes, demand.textBytes)
	}
	// A chunk of a dictionary holds its numbers in a growing slice, or the runs of its terms.
	mergeBytes += min(3*maxTextBytes, textpack.MaxWriterBytes) + 16*min(maxValueCount, int64(DefaultOptions.DictionaryChunkSize))
	// A tier takes half a byte, and one identifier has tiers at a time.
	tierBytes := maxValueCount / 2
	minBytes = fixedBytes + openedBytes + max(translationBytes, mergeBytes, tierBytes+minSortBytes)
	return minBytes, max(minBytes, fixedBytes+openedBytes+tierBytes+min(maxRecordBytes*rowCount, maxSortBytes))
}

// listIncludedColumns returns nothing if a read fails. The build then fails too, before it allocates.
func listIncludedColumns(segments []*segment.Segment) []schema.ColumnID {
	var err error
	defer segment.RecoverReadError(&err)
	declared := readProjectionColumns(segments)
	return slices.DeleteFunc(declared.Included[:], func(id schema.ColumnID) bool { return id == 0 })
}

// getSortBytes returns the memory of one sort.
func (b *builder) getSortBytes() int {
	available := b.options.MemoryBytes - fixedBytes - int64(len(b.tiers.packed))
	for _, each := range b.input.Segments {
		available -= each.EstimateOpenedBytes(len(b.Sources))
	}
	return int(min(max(available, minSortBytes), maxSortBytes))
}
