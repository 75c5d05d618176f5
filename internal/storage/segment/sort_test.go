package segment

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortNumbersMatchesABinarySearch(t *testing.T) {
	sorter := new(numberSorter)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		numbers, base, spanBits := make([]int64, random.IntN(600)), []int64{math.MinInt64, -5, math.MaxInt64 - 1<<10}[seed%3], random.IntN(65)
		for index := range numbers {
			if numbers[index] = base + int64(random.Uint64()>>(64-spanBits)); random.IntN(3) == 0 {
				numbers[index] = numbers[random.IntN(index+1)]
			}
		}
		if random.IntN(3) == 0 {
			slices.Sort(numbers)
		}
		// One index between two runs stands for a NULL row, whose code must stay as it is.
		cut, distinct := random.IntN(len(numbers)+1), slices.Compact(slices.Sorted(slices.Values(numbers)))
		codes, expected := make([]uint32, len(numbers)+1), make([]uint32, len(numbers))
		for index, number := range numbers {
			code, _ := slices.BinarySearch(distinct, number)
			expected[index] = uint32(code)
		}
		require.Equal(t, distinct, sorter.sortNumbers([]numberRun{{numbers[:cut], 0}, {numbers[cut:], cut + 1}}, codes), "seed %d", seed)
		require.Equal(t, slices.Insert(expected, cut, 0), codes, "seed %d", seed)
	}
}

func TestSortByClusterMatchesAStableSort(t *testing.T) {
	const rowCount, runRowCount = 2*partitionRows + 500, 300
	for _, codeCount := range []int{7, maxCountedClusters + 1} {
		random := rand.New(rand.NewPCG(uint64(codeCount), 0))
		rows, clusters, sorted := make([]uint32, rowCount), make([]uint32, rowCount), make([]uint32, rowCount)
		for index, row := range random.Perm(rowCount) {
			rows[index], clusters[index] = uint32(row), uint32(random.IntN(codeCount))
		}
		sortByCluster(sorted, rows, clusters, codeCount, runRowCount)
		for _, partition := range append(slices.Collect(slices.Chunk(rows[runRowCount:], partitionRows)), rows[:runRowCount]) {
			slices.SortStableFunc(partition, func(a, b uint32) int { return cmp.Compare(clusters[a], clusters[b]) })
		}
		require.Equal(t, rows, sorted)
	}
}
