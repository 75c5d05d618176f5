package segment

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// partitionRows is the number of rows, consecutive in time, that are clustered
	// together. A time window scans two partitions, and a filter on the cluster
	// column reads one run of rows in each.
	partitionRows = 32768
	// maxClusterEntropy, in bits, excludes columns whose typical value has under 16 rows in a partition.
	maxClusterEntropy = 11
	// minRowsPerClusterValue excludes skewed columns with a long tail, such as object IDs.
	minRowsPerClusterValue = 8
)

// orderRows returns the source row of each stored row. Rows are sorted by time,
// cut into partitions, and sorted within each by the code of the cluster column.
// Block minima and maxima then prune on both columns, even with late records.
// codes holds the result of encodeDictionary for each column. buffer is free memory of the same length.
func (b *builder) orderRows(options Options, codes [][]uint32) (order, buffer []uint32) {
	// IDs ascend in the order of the table's columns, so this is its time column unless that is absent.
	timeIndex := slices.IndexFunc(b.columns, func(column *decodedColumn) bool { return column.valueType == value.Timestamp })
	order, buffer = make([]uint32, b.countRows()), make([]uint32, b.countRows())
	for row := range order {
		order[row] = uint32(row)
	}
	if len(order) <= bitpack.BlockSize {
		return order, buffer
	}
	if timeIndex >= 0 {
		time := b.columns[timeIndex]
		sortByCounting(buffer, order, time.ordinals, slices.Clone(time.counts))
		order, buffer = buffer, order
	}
	clusterIndex := b.chooseClusterColumn(timeIndex)
	if options.DisableClustering || clusterIndex < 0 {
		return order, buffer
	}
	cluster := b.columns[clusterIndex]
	keys, counts := make([]uint32, min(len(order), partitionRows)), make([]uint32, len(cluster.counts))
	for start := 0; start < len(order); start += partitionRows {
		partition := order[start:min(start+partitionRows, len(order))]
		keys = gather(keys[:len(partition)], cluster.ordinals, partition)
		if codes[clusterIndex] != nil {
			translate(keys, codes[clusterIndex])
		}
		clear(counts)
		for _, key := range keys {
			counts[key]++
		}
		sortByCounting(buffer[start:], partition, keys, counts)
	}
	return buffer, order
}

// sortByCounting writes rows to target in the stable order of their keys. counts
// holds the number of occurrences of each key, and is overwritten.
func sortByCounting(target, rows, keys, counts []uint32) {
	total := uint32(0)
	for key, count := range counts {
		counts[key], total = total, total+count
	}
	for index, key := range keys {
		target[counts[key]] = rows[index]
		counts[key]++
	}
}

// chooseClusterColumn returns the index of the low-cardinality column with the
// highest entropy, on which an equality filter is the most selective, or -1.
func (b *builder) chooseClusterColumn(timeIndex int) int {
	bestIndex, bestEntropy := -1, 0.0
	for index, column := range b.columns {
		if index == timeIndex || column.countValues() > min(b.countRows()/minRowsPerClusterValue, 4*partitionRows) {
			continue
		}
		entropy := computeEntropy(column.counts, b.countRows())
		if entropy > bestEntropy && entropy <= maxClusterEntropy {
			bestIndex, bestEntropy = index, entropy
		}
	}
	return bestIndex
}

func computeEntropy(counts []uint32, total int) float64 {
	entropy := 0.0
	for _, count := range counts {
		if count > 0 {
			share := float64(count) / float64(total)
			entropy -= share * math.Log2(share)
		}
	}
	return entropy
}
