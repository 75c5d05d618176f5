package test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

const answerWorkerCount = 5

// TestAnswers covers the kinds of input on which distributed engines are known to answer wrongly.
func TestAnswers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, answerWorkerCount)
	for name, check := range map[string]func(*testing.T, *testCluster){
		"winner in no local top list":       checkWinnerInNoLocalList,
		"upper bound of a partly seen key":  checkPartlySeenKey,
		"ties go to the smallest key":       checkTies,
		"more keys than the memory budget":  checkManyDistinctKeys,
		"median at a gap":                   checkMedianAtGap,
		"rank rounding":                     checkRankRounding,
		"integers beyond a double":          checkLargeIntegers,
		"midpoint overflow":                 checkExtremeIntegers,
		"NaN and signed zero":               checkDoubleOrder,
		"NULL as the most frequent value":   checkNulls,
		"days around a clock change":        checkClockChanges,
		"identical batches are both stored": checkIdenticalBatches,
		"a bad record refuses its batch":    checkBadRecords,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, cluster)
		})
	}
}

func checkWinnerInNoLocalList(t *testing.T, cluster *testCluster) {
	for _, valueType := range []string{"bigint", "text"} {
		for _, privateKeyCount := range []int{1, 130, 5000} {
			for _, shardCount := range []int{3, answerWorkerCount} {
				shards := make([][]string, shardCount)
				for shard := range shards {
					firstKey := 100_000 + shard*privateKeyCount
					shards[shard] = append(listRange(firstKey, firstKey+privateKeyCount, 2), "999999")
				}
				table := cluster.createTable(t, valueType, shards...)
				table.requireMode("999999")
				table.requireTopK(fmt.Sprint("999999 ", shardCount), "100000 2")
			}
		}
	}
}

func checkPartlySeenKey(t *testing.T, cluster *testCluster) {
	cluster.createTable(t, "bigint", splitShards("1 1 1 3 3 / 3 3")...).requireTopK("3 4")
	// The winner leads the second shard, and ranks below any list length in the first.
	for _, leaderCount := range []int{127, 128, 129, 5000} {
		table := cluster.createTable(t, "bigint", append(listRange(0, leaderCount, 3), "9999", "9999"), []string{"9999", "9999"})
		table.requireMode("9999")
		table.requireTopK("9999 4", "0 3", "1 3")
	}
}

func checkTies(t *testing.T, cluster *testCluster) {
	cluster.createTable(t, "bigint", splitShards("10 9 -2 / 10 -2 / 9")...).requireTopK("-2 2", "9 2", "10 2")
	cluster.createTable(t, "text", splitShards("9 a é / 10 B / ab")...).requireTopK("10 1", "9 1", "B 1", "a 1", "ab 1", "é 1")
	table := cluster.createTable(t, "bigint", distributeValues(listRange(-20_000, 20_000, 1), answerWorkerCount)...)
	table.requireMode("-20000")
	table.requireTopK("-20000 1", "-19999 1", "-19998 1")
}

// The two copies of the largest key are on different shards, so no shard can prefer it.
func checkManyDistinctKeys(t *testing.T, cluster *testCluster) {
	const keyCount = 2_000_000
	largestKey := fmt.Sprint(keyCount - 1)
	table := cluster.createTable(t, "bigint", distributeValues(append(listRange(0, keyCount, 1), largestKey), answerWorkerCount)...)
	for _, method := range keyMethods {
		table.requireRows(client.QueryRequest{SQL: "SELECT mode(v) FROM $table", Method: method, NoCache: true}, largestKey)
	}
}

func checkMedianAtGap(t *testing.T, cluster *testCluster) {
	small, large := listRange(1, 501, 1), slices.Repeat([]string{"1000000000"}, 500)
	for _, shards := range [][][]string{{slices.Concat(small, large)}, {small, large}, distributeValues(slices.Concat(small, large), 4)} {
		table := cluster.createTable(t, "bigint", shards...)
		table.requirePercentile("0.5", "500")
		table.requireSelect(rankMethods, "percentile_disc(0.5) WITHIN GROUP (ORDER BY v DESC)", "", "1000000000")
		table.writeValues(4, "one more", "1000000000")
		table.requirePercentile("0.5", "1000000000")
	}
}

func checkRankRounding(t *testing.T, cluster *testCluster) {
	five := cluster.createTable(t, "bigint", distributeValues(listRange(0, 5, 1), 3)...)
	for fraction, expected := range map[string]string{"0": "0", "0.2": "0", "0.2000001": "1", "0.7": "3", "0.8": "3", "0.9": "4", "1": "4"} {
		five.requirePercentile(fraction, expected)
	}
	// In floating point, 0.07 * 100 and 0.55 * 100 exceed an integer, and 0.29 * 100 falls short of one.
	hundred := cluster.createTable(t, "bigint", distributeValues(listRange(1, 101, 1), 3)...)
	for percent := 1; percent < 100; percent++ {
		sql := fmt.Sprintf("SELECT percentile_disc(0.%02d) WITHIN GROUP (ORDER BY v) FROM $table", percent)
		hundred.requireRows(client.QueryRequest{SQL: sql}, fmt.Sprint(percent))
	}
}

func checkLargeIntegers(t *testing.T, cluster *testCluster) {
	table := cluster.createTable(t, "bigint", splitShards("9007199254740993 / 9007199254740995")...)
	table.requirePercentile("0.5", "9007199254740993")
	table.requireTopK("9007199254740993 1", "9007199254740995 1")
	table.requireRows(client.QueryRequest{SQL: "SELECT sum(v), max(v) FROM $table"}, "18014398509481988 9007199254740995")
	table.requireRows(client.QueryRequest{SQL: "SELECT count(*) FROM $table WHERE v = 9007199254740992"}, "0")
	_, err := table.sendBatch(2, client.BatchRequest{ContentType: client.ContentTypeNDJSON, Body: []byte(`{"v": 9007199254740993, "tag": 1}`)})
	require.NoError(t, err)
	table.requireTopK("9007199254740993 2")
}

func checkExtremeIntegers(t *testing.T, cluster *testCluster) {
	smallest, largest := fmt.Sprint(math.MinInt64), fmt.Sprint(math.MaxInt64)
	for _, shards := range [][][]string{{{smallest, largest}}, {{largest}, {smallest}}} {
		table := cluster.createTable(t, "bigint", shards...)
		table.requirePercentile("0.5", smallest)
		table.requirePercentile("1", largest)
		table.requireMode(smallest)
	}
	table := cluster.createTable(t, "bigint", []string{largest, largest}, []string{largest})
	table.requirePercentile("0.5", largest)
	table.requireRows(client.QueryRequest{SQL: "SELECT sum(v) FROM $table"}, "27670116110564327421")
}

func checkDoubleOrder(t *testing.T, cluster *testCluster) {
	for _, order := range []string{"1 NaN 3", "1 3 NaN", "NaN 1 3", "NaN 3 1", "3 1 NaN", "3 NaN 1"} {
		values := splitShards(order)[0]
		for _, shardCount := range []int{1, 3} {
			table := cluster.createTable(t, "double precision", distributeValues(values, shardCount)...)
			table.requirePercentile("0.5", "3")
			table.requireRows(client.QueryRequest{SQL: "SELECT min(v), max(v) FROM $table"}, "1 NaN")
		}
	}
	cluster.createTable(t, "double precision", splitShards("0 -1 NaN / -0 / -0.0 NaN Infinity")...).requireTopK("0 3", "NaN 2", "-1 1", "Infinity 1")
}

func checkNulls(t *testing.T, cluster *testCluster) {
	for _, valueType := range []string{"bigint", "text", "double precision"} {
		for _, layout := range []string{"NULL NULL 7", "NULL / NULL / 7"} {
			table := cluster.createTable(t, valueType, splitShards(layout)...)
			table.requireMode("7")
			table.requirePercentile("0.5", "7")
			table.requireTopK("NULL 2")
			table.writeValues(3, "tie", "7")
			table.requireTopK("7 2", "NULL 2")
		}
		for _, layout := range []string{"NULL / NULL", ""} {
			table := cluster.createTable(t, valueType, splitShards(layout)...)
			table.requireMode(null)
			table.requirePercentile("0.5", null)
		}
	}
}

func checkClockChanges(t *testing.T, cluster *testCluster) {
	// Each day has records just before, at the first and last instants of, and just after it.
	for _, day := range []struct{ zone, date, nextDate, times string }{
		// Midnight does not exist.
		{"America/Santiago", "2021-09-05", "2021-09-06", "2021-09-05T03:30:00Z 2021-09-05T04:00:00Z 2021-09-06T02:59:59.999999Z 2021-09-06T03:00:00Z"},
		{"America/Sao_Paulo", "2018-11-04", "2018-11-05", "2018-11-04T02:30:00Z 2018-11-04T03:00:00Z 2018-11-05T01:59:59.999999Z 2018-11-05T02:00:00Z"},
		// The day has 25 hours.
		{"Europe/Berlin", "2021-10-31", "2021-11-01", "2021-10-30T21:30:00Z 2021-10-30T22:00:00Z 2021-10-31T22:59:59.999999Z 2021-10-31T23:00:00Z"},
	} {
		times := splitShards(day.times)[0]
		table := cluster.createTable(t, "timestamptz", distributeValues(times, 2)...)
		for _, request := range []client.QueryRequest{
			{SQL: fmt.Sprintf("v >= '%s' AND v < '%s'", day.date, day.nextDate), TimeZone: day.zone},
			{SQL: fmt.Sprintf("v >= timestamp '%s' AT TIME ZONE '%s' AND v < timestamp '%s' AT TIME ZONE '%[2]s'", day.date, day.zone, day.nextDate)},
			{SQL: fmt.Sprintf("v >= date_trunc('day', timestamptz '%s', '%s') AND v <= '%[1]s'", times[2], day.zone)},
		} {
			request.SQL = "SELECT count(*), min(v), max(v) FROM $table WHERE " + request.SQL
			table.requireRows(request, "2 "+times[1]+" "+times[2])
		}
	}
}
