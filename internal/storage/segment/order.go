package segment

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/schema"
)

const (
	// minHybridKeyCount is Runs.MinKeyCount in hybrid order.
	minHybridKeyCount = 4
	// partitionRows is the number of rows outside runs, consecutive in time, that are clustered together.
	// A time window scans two partitions, and a filter on the cluster column reads one range of rows in each.
	partitionRows = 32768
	// Each partition that is sorted by counting visits all codes, which only a declared cluster column has more of than this.
	maxCountedClusters = 64 * partitionRows
)

// orderRows sets sourceRows to the order that Runs describes, and writes the index of the runs.
// It sorts by the least significant column first, and every sort is stable.
func (b *builder) orderRows(ctx context.Context) error {
	timeColumn, key, cluster := b.findColumn(b.header.timeColumn), b.findColumn(b.header.keyColumn), b.findColumn(b.header.clusterColumn)
	if cmp.Or(timeColumn, key, cluster) == nil {
		return nil
	}
	rows, buffer, codes := make([]uint32, b.rowCount), make([]uint32, b.rowCount), []uint32(nil)
	for row := range rows {
		rows[row] = uint32(row)
	}
	if timeColumn != nil {
		codes = timeColumn.packedCodes.AppendAll(codes, b.rowCount)
		sortByCounting(buffer, rows, codes, countCodes(codes, int(timeColumn.distinctCount)+1))
		rows, buffer = buffer, rows
	}
	if err := cpu.Yield(ctx); err != nil {
		return err
	}
	runRowCount, keyCounts := 0, []uint32(nil)
	if key != nil && b.order != schema.TimeOrder {
		codes = key.packedCodes.AppendAll(codes[:0], b.rowCount)
		keyCounts = countCodes(codes, int(key.distinctCount)+1)
		runRowCount = b.sortByKey(buffer, rows, codes, keyCounts)
		rows, buffer = buffer, rows
	}
	if err := cpu.Yield(ctx); err != nil {
		return err
	}
	clusterCodeCount := 1
	if codes = slices.Grow(codes[:0], b.rowCount)[:b.rowCount]; cluster == nil {
		clear(codes)
	} else {
		codes, clusterCodeCount = cluster.packedCodes.AppendAll(codes[:0], b.rowCount), int(cluster.distinctCount)+1
		sortByCluster(buffer, rows, codes, clusterCodeCount, runRowCount)
		rows, buffer = buffer, rows
	}
	if b.sourceRows = rows; runRowCount > 0 {
		clusters := gather(buffer[:runRowCount], codes, rows[:runRowCount])
		keys := gather(make([]uint32, runRowCount), key.packedCodes.AppendAll(codes[:0], b.rowCount), rows[:runRowCount])
		b.writeRuns(keys, clusters, keyCounts[:key.distinctCount], clusterCodeCount)
	}
	return cpu.Yield(ctx)
}

// sortByKey writes to target the rows of the keys that get runs, by key, and then the others. It returns the number of the former.
// keyCounts ends with the count of NULL.
func (b *builder) sortByKey(target, rows, keys, keyCounts []uint32) (runRowCount int) {
	const outsideRuns = math.MaxUint32
	if b.header.minRunKeyCount = 1; b.order == schema.HybridOrder {
		b.header.minRunKeyCount = minHybridKeyCount
	}
	offsets := make([]uint32, len(keyCounts))
	for key, count := range keyCounts {
		if offsets[key] = outsideRuns; count >= b.header.minRunKeyCount && key < len(keyCounts)-1 {
			offsets[key], runRowCount = uint32(runRowCount), runRowCount+int(count)
		}
	}
	nextOther := uint32(runRowCount)
	for _, row := range rows {
		offset := &offsets[keys[row]]
		if *offset == outsideRuns {
			offset = &nextOther
		}
		target[*offset] = row
		*offset++
	}
	return runRowCount
}

// sortByCluster writes rows to target. It sorts the first runRowCount as a whole, and the others within partitions.
func sortByCluster(target, rows, clusters []uint32, codeCount, runRowCount int) {
	counts := make([]uint32, codeCount)
	sortRange(target, rows[:runRowCount], clusters, counts)
	for start := runRowCount; start < len(rows); start += partitionRows {
		if partition := rows[start:min(start+partitionRows, len(rows))]; codeCount <= maxCountedClusters {
			sortRange(target[start:], partition, clusters, counts)
		} else {
			copy(target[start:], partition)
			slices.SortStableFunc(target[start:][:len(partition)], func(a, b uint32) int { return cmp.Compare(clusters[a], clusters[b]) })
		}
	}
}

// sortRange is sortByCounting for some of the rows. counts is scratch space with an element per code.
func sortRange(target, rows, codes, counts []uint32) {
	clear(counts)
	for _, row := range rows {
		counts[codes[row]]++
	}
	sortByCounting(target, rows, codes, counts)
}

// sortByCounting writes rows to target in the stable order of codes[row]. counts
// holds the number of rows with each code, and is overwritten.
func sortByCounting(target, rows, codes, counts []uint32) {
	convertToOffsets(counts)
	for _, row := range rows {
		offset := &counts[codes[row]]
		target[*offset] = row
		*offset++
	}
}

func countCodes(codes []uint32, codeCount int) []uint32 {
	counts := make([]uint32, codeCount)
	for _, code := range codes {
		counts[code]++
	}
	return counts
}

// convertToOffsets replaces each count with the sum of the earlier ones.
func convertToOffsets(counts []uint32) {
	total := uint32(0)
	for index, count := range counts {
		counts[index], total = total, total+count
	}
}

// translate replaces each of indexes with its element of table.
func translate(indexes, table []uint32) {
	for position, index := range indexes {
		indexes[position] = table[index]
	}
}

// gather sets target[i] to source[order[i]], and returns target.
func gather(target, source, order []uint32) []uint32 {
	for index, row := range order {
		target[index] = source[row]
	}
	return target
}
