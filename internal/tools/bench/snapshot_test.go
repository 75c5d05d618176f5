package bench

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	testShardCount = 5
	testBatchRows  = 3
	testBatchCount = 10
)

func getTestTime(second int) time.Time { return time.Unix(int64(second), 0) }

// newTestHistory returns a history in which batch i of every shard is sent at second 10i and
// acknowledged at second 10i+5.
func newTestHistory(t *testing.T) (*workload.Dataset, *writeHistory) {
	spec, err := workload.NewSpec("analyst", testShardCount, 1000)
	require.NoError(t, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	history := &writeHistory{initialCounts: make([]int, testShardCount), writes: make([][]write, testShardCount)}
	for shard := range testShardCount {
		for index := range testBatchCount {
			rows := rowRange{shard, index * testBatchRows, (index + 1) * testBatchRows}
			history.writes[shard] = append(history.writes[shard], write{rows, getTestTime(10 * index), getTestTime(10*index + 5)})
		}
	}
	return dataset, history
}

// newReplay returns a replayFunc of a snapshot that consists of contents.
func newReplay(dataset *workload.Dataset, contents []rowRange) replayFunc {
	return func(sql string) (result [][]string, _ error) {
		for _, rows := range contents {
			for line := range strings.Lines(string(dataset.AppendCSV(nil, rows.shard, rows.startRow, rows.endRow))) {
				if fields := strings.Split(line, ","); strings.Contains(sql, "'"+fields[0]+"'") {
					result = append(result, append(fields[:3], "1"))
				}
			}
		}
		return result, nil
	}
}

func TestResolveSnapshotFindsEveryShardPrefix(t *testing.T) {
	dataset, history := newTestHistory(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		// A query from second 22 to 41 must see two batches per shard, and may see five.
		expected, contents := make([]int, testShardCount), make([]rowRange, testShardCount)
		for shard := range expected {
			expected[shard] = (2 + random.IntN(4)) * testBatchRows
			contents[shard] = rowRange{shard, 0, expected[shard]}
		}
		actual, err := history.resolveSnapshot(dataset, getTestTime(22), getTestTime(41), sumCounts(expected), newReplay(dataset, contents))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestResolveSnapshotRefusesImpossibleSnapshots(t *testing.T) {
	dataset, history := newTestHistory(t)
	const requiredCount = 2 * testBatchRows * testShardCount
	for _, testCase := range []struct {
		name          string
		recordCount   int
		optional      []rowRange
		expectedError string
	}{
		{"acknowledged batch missing", requiredCount - testBatchRows, nil, "were acknowledged before"},
		{"batch counted twice", requiredCount + 2*testBatchRows, []rowRange{{0, 6, 9}}, "but its batches have"},
		{"partial batch", requiredCount + 1, []rowRange{{0, 6, 7}}, "but its batches have"},
		{"gap in a shard", requiredCount + testBatchRows, []rowRange{{0, 9, 12}}, "but not row 6"},
		{"batch sent after the query", requiredCount + 4*testBatchRows, []rowRange{{0, 6, 18}}, "but its batches have"},
	} {
		_, err := history.resolveSnapshot(dataset, getTestTime(22), getTestTime(41), testCase.recordCount, newReplay(dataset, testCase.optional))
		require.ErrorContains(t, err, testCase.expectedError, testCase.name)
	}
}
