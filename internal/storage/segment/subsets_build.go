package segment

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// minRankedRows spares the segments that are quick to scan, and will soon be merged again.
	minRankedRows = 1 << 19
	// The filtered columns are the cluster column and those with the fewest values.
	maxFilteredColumns, maxFilteredValues = 4, 32
	maxSubsetsPerColumn                   = 8
	// A subset has at least one of this many rows. The rows of a cluster are adjacent, so only a large one is slow to scan.
	minSubsetShare, minClusterShare = 512, 16

	// A directory has one entry per this many rows of the segment. That by count lists all keys of a rare value, and
	// those that repeat in a value with a few percent of the rows, which is the depth of a top-1,000 on many workers.
	rowsPerSubsetCount, rowsPerSubsetSum = 192, 1024
	// rowsPerClusterEntry counts the rows of the cluster instead.
	rowsPerClusterEntry = 24
	// distinctKeysDivisor shortens the directories of a segment that is large because most of its rows have a key of their own.
	distinctKeysDivisor = 8
	// minLongKeyRows is the number of rows from which a key is in every directory, because reading its runs would be slow.
	minLongKeyRows = 64
)

// hasRankedSize reports whether the segment is large enough for subsets, levels and stride counts.
func (b *builder) hasRankedSize() bool {
	return b.rowCount >= cmp.Or(b.options.MinRankedRows, minRankedRows)
}

// chooseFilteredColumns follows chooseLayout.
func (b *builder) chooseFilteredColumns() (columns []*draftColumn) {
	if !b.hasRankedSize() || b.header.keyColumn == 0 || b.order == schema.TimeOrder {
		return nil
	}
	for _, column := range b.columns {
		isUsed := column.id == b.header.keyColumn || column.id == b.header.timeColumn || slices.Contains(b.measures, column)
		hasFewValues := column.sampleDistinctCount > 1 && column.sampleDistinctCount <= maxFilteredValues && column.valueType != value.Double
		if !isUsed && (hasFewValues || column.id == b.header.clusterColumn) {
			columns = append(columns, column)
		}
	}
	getRank := func(column *draftColumn) int {
		if column.id == b.header.clusterColumn {
			return 0
		}
		return column.sampleDistinctCount
	}
	slices.SortStableFunc(columns, func(a, b *draftColumn) int { return cmp.Compare(getRank(a), getRank(b)) })
	return columns[:min(len(columns), maxFilteredColumns)]
}

// subsetDraft is a Subset that is being built.
type subsetDraft struct {
	code     uint32
	rowCount int
	// count and sum are the weights of the current key.
	count, sum     uint64
	byCount, bySum directoryDraft
}

// chooseSubsets sets the subsets of a filtered column to its most frequent values, in ascending order.
func (b *builder) chooseSubsets(column *draftColumn) {
	if !slices.Contains(b.filteredColumns, column) {
		return
	}
	minCount := b.rowCount / minSubsetShare
	if column.id == b.header.clusterColumn {
		minCount = b.rowCount / minClusterShare
	}
	var subsets []*subsetDraft
	for code, count := range column.counts[:column.distinctCount] {
		if int(count) >= minCount && int(count) < b.rowCount {
			subsets = append(subsets, &subsetDraft{code: uint32(code), rowCount: int(count)})
		}
	}
	slices.SortStableFunc(subsets, func(a, b *subsetDraft) int { return cmp.Compare(b.rowCount, a.rowCount) })
	column.subsets = subsets[:min(len(subsets), maxSubsetsPerColumn)]
	slices.SortFunc(column.subsets, func(a, b *subsetDraft) int { return cmp.Compare(a.code, b.code) })
}

// writeSubsets writes the key column's directories for the subsets of all filtered columns.
func (b *builder) writeSubsets(key *draftColumn) {
	if !key.isKey {
		return
	}
	// The rows outside all subsets of a column have the index 0.
	subsets := []*subsetDraft{nil}
	for _, column := range b.filteredColumns {
		for _, subset := range column.subsets {
			b.limitDirectories(key, column, subset)
			subsets = append(subsets, subset)
		}
	}
	if len(subsets) == 1 {
		return
	}
	measure := new(draftColumn)
	if len(b.measures) > 0 {
		measure = b.measures[0]
	}
	addKeys(subsets, key.counts[:key.distinctCount], b.groupRowsByKey(key, measure), measure.numbers)
	for _, column := range b.filteredColumns {
		b.writeColumnSubsets(key, column)
	}
}

func (b *builder) limitDirectories(key, column *draftColumn, subset *subsetDraft) {
	countLimit, sumLimit := b.rowCount/rowsPerSubsetCount, b.rowCount/rowsPerSubsetSum
	if column.id == b.header.clusterColumn {
		countLimit = min(countLimit, subset.rowCount/rowsPerClusterEntry)
		sumLimit = min(sumLimit, countLimit/2)
	} else if subset.rowCount > b.rowCount/4 {
		countLimit = sumLimit
	}
	if !b.hasSharedKeys(key) {
		countLimit, sumLimit = countLimit/distinctKeysDivisor, sumLimit/distinctKeysDivisor
	}
	subset.byCount, subset.bySum = directoryDraft{limit: countLimit, largest: cutoff.New(countLimit)}, directoryDraft{limit: sumLimit, largest: cutoff.New(sumLimit)}
	// The keys outside a cluster have no row in it, and would be most of its list.
	if column.id != b.header.clusterColumn && b.hasSharedKeys(key) {
		subset.byCount.hasLongKeys, subset.bySum.hasLongKeys = true, true
	}
}

// subsetRow has a row's code in the measure in its low half, and above that a byte per filtered column with the index of its subset.
type subsetRow uint64

// getWeight returns 0 for NULL and for a negative number.
func (r subsetRow) getWeight(numbers []int64) uint64 {
	if int(uint32(r)) >= len(numbers) {
		return 0
	}
	return uint64(max(numbers[uint32(r)], 0))
}

// groupRowsByKey returns the rows in ascending order of their codes in key. measure is the zero column if there is none.
func (b *builder) groupRowsByKey(key, measure *draftColumn) []subsetRow {
	offsets, rows := slices.Clone(key.counts), make([]subsetRow, b.rowCount)
	convertToOffsets(offsets)
	indexesByCode, subsetCount := make([][]uint8, len(b.filteredColumns)), uint8(0)
	for position, column := range b.filteredColumns {
		indexesByCode[position] = make([]uint8, column.distinctCount+1)
		for _, subset := range column.subsets {
			subsetCount++
			indexesByCode[position][subset.code] = subsetCount
		}
	}
	var codes, measureCodes, indexes [bitpack.BlockSize]uint32
	for block := range bitpack.CountBlocks(b.rowCount) {
		if clear(indexes[:]); measure.isPacked() {
			measure.packedCodes.Unpack(block, measureCodes[:])
		}
		for position, column := range b.filteredColumns {
			column.packedCodes.Unpack(block, codes[:])
			for row, code := range &codes {
				indexes[row] = indexes[row]<<8 | uint32(indexesByCode[position][code])
			}
		}
		// Two loops let the cache misses of each overlap.
		keys := key.codes[block*bitpack.BlockSize : min((block+1)*bitpack.BlockSize, b.rowCount)]
		for row, code := range keys {
			codes[row] = offsets[code]
			offsets[code]++
		}
		for row, target := range codes[:len(keys)] {
			rows[target] = subsetRow(indexes[row])<<32 | subsetRow(measureCodes[row])
		}
	}
	return rows
}

// addKeys offers each key to the directories of the subsets in which it has rows. The key with code has keyCounts[code] of rows.
func addKeys(subsets []*subsetDraft, keyCounts []uint32, rows []subsetRow, numbers []int64) {
	var touched []*subsetDraft
	for code, count := range keyCounts {
		if count == 1 {
			addSingleRow(subsets, uint32(code), rows[0], numbers)
			rows = rows[1:]
			continue
		}
		for _, row := range rows[:count] {
			weight := row.getWeight(numbers)
			for indexes := row >> 32; indexes != 0; indexes >>= 8 {
				if subset := subsets[uint8(indexes)]; subset != nil {
					if subset.count == 0 {
						touched = append(touched, subset)
					}
					subset.count, subset.sum = subset.count+1, saturating.Add(subset.sum, weight)
				}
			}
		}
		isLong := count >= minLongKeyRows
		if rows = rows[count:]; isLong {
			touched = append(touched[:0], subsets[1:]...)
		}
		for _, subset := range touched {
			subset.byCount.addKey(uint32(code), subset.count, isLong)
			subset.bySum.addKey(uint32(code), subset.sum, isLong && subset.sum > 0)
			subset.count, subset.sum = 0, 0
		}
		touched = touched[:0]
	}
}

// addSingleRow is addKeys for a key with one row, as most keys are.
func addSingleRow(subsets []*subsetDraft, code uint32, row subsetRow, numbers []int64) {
	weight := row.getWeight(numbers)
	for indexes := row >> 32; indexes != 0; indexes >>= 8 {
		if subset := subsets[uint8(indexes)]; subset != nil {
			subset.byCount.addKey(code, 1, false)
			subset.bySum.addKey(code, weight, false)
		}
	}
}

func (b *builder) writeColumnSubsets(key, column *draftColumn) {
	if len(column.subsets) == 0 {
		return
	}
	words := []uint32{0}
	if len(b.measures) > 0 {
		words[0] = uint32(b.measures[0].id)
	}
	for _, subset := range column.subsets {
		words = append(words, subset.code)
	}
	pages := b.output.AddSection(newVariantTag(key.id, subsetsSection, uint32(column.id)))
	pages.AddPage(viewBytes(words))
	for _, subset := range column.subsets {
		byCount, bySum := subset.byCount.finish(key), subset.bySum.finish(key)
		byCount.convertToCounts()
		pages.AddPage(byCount.encode())
		pages.AddPage(bySum.encode())
	}
	pages.Flush()
	column.subsets = nil
}
