package bench

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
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

func newTestHistory(t *testing.T) (*workload.Dataset, *writeHistory) {
	spec, err := workload.NewSpec("analyst", testShardCount, 1000)
	require.NoError(t, err)
	return newHistory(t, spec, 0, testBatchRows)
}

// newHistory returns a history that starts at firstRow, in which batch i of every shard is sent
// at second 10i and acknowledged at second 10i+5.
func newHistory(t *testing.T, spec workload.Spec, firstRow, batchRows int) (*workload.Dataset, *writeHistory) {
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	history := &writeHistory{initialCounts: slices.Repeat([]int{firstRow}, spec.ShardCount), writes: make([][]*write, spec.ShardCount)}
	for shard := range spec.ShardCount {
		for index := range testBatchCount {
			rows := rowRange{shard, firstRow + index*batchRows, firstRow + (index+1)*batchRows}
			history.writes[shard] = append(history.writes[shard], &write{rowRange: rows, sentAt: getTestTime(10 * index), acknowledgedAt: getTestTime(10*index + 5)})
		}
	}
	history.assignMarkers(dataset)
	return dataset, history
}

// countLines returns how often contents has each record, as a CSV line.
func countLines(dataset *workload.Dataset, contents []rowRange) map[string]int {
	counts := map[string]int{}
	for _, rows := range contents {
		for line := range strings.Lines(string(dataset.AppendCSV(nil, rows.shard, rows.startRow, rows.endRow))) {
			counts[strings.TrimSpace(line)]++
		}
	}
	return counts
}

// newReplay returns a replayFunc of a snapshot that consists of contents.
func newReplay(dataset *workload.Dataset, contents []rowRange) replayFunc {
	return func(sql string) (result [][]string, _ error) {
		for line, count := range countLines(dataset, contents) {
			if fields := strings.Split(line, ","); strings.Contains(sql, "'"+fields[0]+"'") && strings.Contains(sql, "'"+fields[1]+"'") {
				result = append(result, append(fields, strconv.Itoa(count)))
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
		{"batch stored twice and counted once", requiredCount + testBatchRows, []rowRange{{0, 6, 9}, {0, 6, 9}}, "2 times, expected 1"},
		{"partial batch", requiredCount + 1, []rowRange{{0, 6, 7}}, "but its batches have"},
		{"gap in a shard", requiredCount + testBatchRows, []rowRange{{0, 9, 12}}, "but not row 6"},
		{"batch sent after the query", requiredCount + 4*testBatchRows, []rowRange{{0, 6, 18}}, "but its batches have"},
	} {
		_, err := history.resolveSnapshot(dataset, getTestTime(22), getTestTime(41), testCase.recordCount, newReplay(dataset, testCase.optional))
		require.ErrorContains(t, err, testCase.expectedError, testCase.name)
	}
}

// collisionCase is a history in which many shards generate equal records, because a day starts at firstRow and few objects exist.
type collisionCase struct {
	dataset   *workload.Dataset
	history   *writeHistory
	batchRows int
}

const (
	collisionShardCount = 200
	collisionFirstRow   = 2000
)

func newCollisionCase(t *testing.T, batchRows int) *collisionCase {
	spec, err := workload.NewSpec("cdn", collisionShardCount, collisionFirstRow)
	require.NoError(t, err)
	spec.Routing, spec.KeyCount, spec.Exponent = workload.Shared, collisionShardCount, 1.5
	dataset, history := newHistory(t, spec, collisionFirstRow, batchRows)
	return &collisionCase{dataset, history, batchRows}
}

// drawContents returns a snapshot that a query from second 0 to 21 may have: up to three batches of each shard.
func (c *collisionCase) drawContents(random *rand.Rand) (contents []rowRange) {
	for shard := range collisionShardCount {
		contents = append(contents, rowRange{shard, collisionFirstRow, collisionFirstRow + random.IntN(4)*c.batchRows})
	}
	return contents
}

func (c *collisionCase) resolveContents(contents []rowRange) (resolved []rowRange, _ error) {
	recordCount := collisionShardCount * collisionFirstRow
	for _, rows := range contents {
		recordCount += rows.endRow - rows.startRow
	}
	rowCounts, err := c.history.resolveSnapshot(c.dataset, getTestTime(0), getTestTime(21), recordCount, newReplay(c.dataset, contents))
	for shard, rowCount := range rowCounts {
		resolved = append(resolved, rowRange{shard, collisionFirstRow, rowCount})
	}
	return resolved, err
}

func TestResolveSnapshotIsExactIfShardsHaveEqualRecords(t *testing.T) {
	for _, batchRows := range []int{1, 2, 12} {
		testCase, random := newCollisionCase(t, batchRows), rand.New(rand.NewPCG(1, 1))
		require.Equal(t, batchRows == 1, slices.ContainsFunc(slices.Concat(testCase.history.writes...), (*write).isAmbiguous))
		require.Greater(t, slices.Max(slices.Collect(maps.Values(countLines(testCase.dataset, testCase.drawContents(random))))), 1, "some records are equal")
		for range 5 {
			contents := testCase.drawContents(random)
			resolved, err := testCase.resolveContents(contents)
			require.NoError(t, err)
			require.Equal(t, countLines(testCase.dataset, contents), countLines(testCase.dataset, resolved))
		}
	}
}

func TestResolveSnapshotRefusesDamagedBatchesIfShardsHaveEqualRecords(t *testing.T) {
	const batchRows, firstRow = 4, collisionFirstRow
	testCase, random := newCollisionCase(t, batchRows), rand.New(rand.NewPCG(1, 1))
	for name, damaged := range map[string][]rowRange{
		"lost":         {{0, firstRow + batchRows, firstRow + 2*batchRows}},
		"doubled":      {{0, firstRow, firstRow + batchRows}, {0, firstRow, firstRow + batchRows}},
		"without head": {{0, firstRow + 1, firstRow + batchRows}},
		"without tail": {{0, firstRow, firstRow + batchRows - 1}},
	} {
		for shard := range 4 {
			contents := slices.Delete(testCase.drawContents(random), shard, shard+1)
			for _, rows := range damaged {
				contents = append(contents, rowRange{shard, rows.startRow, rows.endRow})
			}
			_, err := testCase.resolveContents(contents)
			require.Error(t, err, "%s batch of shard %d", name, shard)
			require.NotErrorIs(t, err, errAmbiguousBatches)
		}
	}
}
