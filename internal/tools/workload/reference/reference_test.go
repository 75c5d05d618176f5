package reference

import (
	"cmp"
	"encoding/csv"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

type parsedRecord struct {
	time, value   int64
	key, customer string
}

func parseShard(t *testing.T, dataset *workload.Dataset, shard, rowCount int) []parsedRecord {
	lines, err := csv.NewReader(strings.NewReader(string(dataset.AppendCSV(nil, shard, 0, rowCount)))).ReadAll()
	require.NoError(t, err)
	records := make([]parsedRecord, len(lines))
	for row, fields := range lines {
		timestamp, _ := time.Parse(time.RFC3339Nano, fields[0])
		value, _ := strconv.ParseInt(fields[2], 10, 64)
		records[row] = parsedRecord{timestamp.UnixMicro(), value, fields[1], fields[3]}
	}
	return records
}

// computeBySorting is the twin of ComputeAnswers: it reads CSV, and uses maps and sorts.
func computeBySorting(dataset *workload.Dataset, shards [][]parsedRecord, task Task) Answer {
	filter := task.Query.Filter
	var customers []string
	for _, customer := range filter.Customers {
		customers = append(customers, string(dataset.AppendCustomer(nil, customer)))
	}
	_, pattern, _ := strings.Cut(dataset.FormatSQL(task.Query), "LIKE '")
	prefix, _, _ := strings.Cut(pattern, "%")
	counts, sum := map[string]int{}, new(big.Int)
	var values []int64
	for shard, records := range shards {
		for _, record := range records[:task.RowCounts[shard]] {
			if record.time >= filter.StartTime && (filter.EndTime == 0 || record.time < filter.EndTime) && record.value >= filter.MinValue &&
				(customers == nil || slices.Contains(customers, record.customer)) && strings.HasPrefix(record.key, prefix) {
				counts[record.key]++
				values = append(values, record.value)
				sum.Add(sum, big.NewInt(record.value))
			}
		}
	}
	switch kind := task.Query.Kind; {
	case kind == workload.Count:
		return Answer{{strconv.Itoa(len(values))}}
	case kind == workload.TopK:
		answer := Answer{}
		for _, key := range sortKeys(counts)[:min(task.Query.K, len(counts))] {
			answer = append(answer, []string{key, strconv.Itoa(counts[key])})
		}
		return answer
	case len(values) == 0:
		return Answer{{Null}}
	case kind == workload.Mode:
		return Answer{{sortKeys(counts)[0]}}
	case kind == workload.Sum:
		return Answer{{sum.String()}}
	}
	slices.Sort(values)
	rank := 1
	for rank*1000 < len(values)*task.Query.Permille {
		rank++
	}
	return Answer{{strconv.FormatInt(values[rank-1], 10)}}
}

func sortKeys(counts map[string]int) []string {
	numbers := map[string]int64{}
	for key := range counts {
		if !strings.HasPrefix(key, "/") {
			numbers[key], _ = strconv.ParseInt(key, 10, 64)
		}
	}
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(counts[b]-counts[a], cmp.Compare(numbers[a], numbers[b]), strings.Compare(a, b))
	})
}

func TestAnswersMatchSorting(t *testing.T) {
	for index, distribution := range workload.ValueDistributions {
		spec, err := workload.NewSpec("analyst", 2, 6000)
		require.NoError(t, err)
		spec.KeyCount, spec.Values, spec.HotShardShare = []int{5000, 500_000}[index/2], distribution, 0.8
		spec.Exponent = []float64{0.9, 0, 0.5, 1.2}[index]
		spec.KeyType = []workload.KeyType{workload.URLKeys, workload.IntegerKeys}[index%2]
		dataset, err := workload.NewDataset(spec)
		require.NoError(t, err)
		shards := [][]parsedRecord{parseShard(t, dataset, 0, 10_000), parseShard(t, dataset, 1, 3000)}

		random := rand.New(rand.NewPCG(uint64(index), 0))
		tasks := make([]Task, 100)
		for taskIndex := range tasks {
			tasks[taskIndex] = Task{dataset.DrawAnalystQuery(random), []int{10_000 >> random.IntN(8), random.IntN(3000)}}
		}
		answers, err := ComputeAnswers(t.Context(), dataset, tasks)
		require.NoError(t, err)
		for taskIndex, task := range tasks {
			require.Equal(t, computeBySorting(dataset, shards, task), answers[taskIndex], dataset.FormatSQL(task.Query))
		}
	}
}

// BenchmarkAnalystMix answers 1,000 queries over 10^8 records.
func BenchmarkAnalystMix(b *testing.B) {
	spec, err := workload.NewSpec("analyst", 100, 1_000_000)
	require.NoError(b, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(b, err)
	random := rand.New(rand.NewPCG(1, 1))
	tasks := make([]Task, 1000)
	for index := range tasks {
		tasks[index] = Task{dataset.DrawAnalystQuery(random), dataset.ListRowCounts()}
	}
	for b.Loop() {
		_, err := ComputeAnswers(b.Context(), dataset, tasks)
		require.NoError(b, err)
	}
}
