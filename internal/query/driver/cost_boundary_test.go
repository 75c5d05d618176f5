package driver

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// These tests compare the shortcuts that bound a query's cost with a naive computation, also where their estimates are wrong.

func TestQueriesThatLeaveTheirDayFilesEqualTheReference(t *testing.T) {
	var fallbackCount int
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 4))
		cluster, g := newDayCluster(t, random), dayQueryGenerator{queryGenerator{random}}
		for range 4 {
			for _, drawQuery := range []func() dayQuery{g.drawSelectiveRanking, g.drawSelectiveLeaders, g.drawAggregates, g.drawBill, g.drawGroupPercentiles} {
				usage := cluster.assertQuery(t, drawQuery().text, "")
				if slices.Contains(usage.failures, dayscan.ErrSelectiveFilter) {
					fallbackCount++
				}
			}
		}
	}
	require.Positive(t, fallbackCount)
}

func TestFilterThatLeavesManyRecordsKeepsItsDayFile(t *testing.T) {
	extent := newMeteredExtent(t, 4, 500, func(index int64) segmenttest.Row {
		return newRequestRow(index, index%2, index, 200, index)
	})
	extent.buildDayFile(t)
	observer := new(dayCluster)
	extent.startWorker(t, Config{SizeShift: 6, DayObserver: observer}).checkQuery(t, "SELECT median(size) FROM t WHERE object = 1")
	require.Empty(t, observer.usage.failures)
	require.Positive(t, observer.usage.answeredRoundCount)
}

// newTiedRow returns records whose statuses have a sum that is NULL or not positive, although that of some keys may be positive.
func newTiedRow(random *rand.Rand, index int64) segmenttest.Row {
	key, status := random.Int64N(150), index%6
	row := newRequestRow(index, key, key, status, 0)
	const urlIndex, sizeIndex, statusIndex = 2, 3, 5
	switch {
	case status == 1, status == 2 && key%2 == 0:
		row[sizeIndex] = value.Value{}
	case status == 3:
		row[sizeIndex] = value.NewInt(key - 140)
	case status == 4:
		row[sizeIndex] = value.NewInt(-key % 3)
	case status == 5:
		row[statusIndex] = value.Value{}
	}
	if key%50 == 7 {
		row[urlIndex] = value.Value{}
	}
	return row
}

func TestSearchesOfSingleGroupsEqualTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	extent := newMeteredExtent(t, 2, 900, func(index int64) segmenttest.Row { return newTiedRow(random, index) })
	const ranking = "SELECT * FROM (SELECT %[1]s, url, sum(size), %[2]s OVER (PARTITION BY %[1]s ORDER BY sum(size) DESC %[3]s) AS r FROM t GROUP BY %[1]s, url) s WHERE r <= %[4]d"
	// A group of one time bucket or with tied leaders is just outside the condition of such a search.
	queries := map[string]bool{
		fmt.Sprintf(ranking, "extreme", "row_number()", "", 3):                                     true,
		fmt.Sprintf(ranking, "extreme", "row_number()", "NULLS LAST", 3):                           true,
		fmt.Sprintf(ranking, "extreme", "row_number()", "NULLS LAST", 200):                         true,
		fmt.Sprintf(ranking, "extreme, object % 2", "row_number()", "", 2):                         true,
		fmt.Sprintf(ranking, "extreme", "rank()", "", 3):                                           false,
		fmt.Sprintf(ranking, "date_bin('1 millisecond', ts, '2000-01-01')", "row_number()", "", 3): false,
	}
	hasSingleSearch := func(cluster *testCluster, text string) bool {
		cluster.checkQuery(t, text)
		reply, err := cluster.runQuery(t, bindQuery(t, text), "")
		require.NoError(t, err)
		return slices.ContainsFunc(reply.Rounds, func(round RoundStats) bool { return round.Method == "heavy hitters" })
	}
	for _, hasDayFile := range []bool{false, true} {
		if hasDayFile {
			extent.buildDayFile(t)
		}
		cluster := extent.startWorker(t, Config{SizeShift: 6})
		for text, isSearchExpected := range queries {
			require.Equal(t, isSearchExpected, hasSingleSearch(cluster, text), text)
		}
		// No group of flat keys fits one verifier.
		cluster = extent.startWorker(t, Config{SizeShift: 6, RouteCosts: RouteCosts{MaxTreeBytes: 1 << 20, MessageBytes: 1, MaxNodeBytes: 256}})
		for _, order := range []string{"ts", "ts DESC", "nullif(ts, '1970-01-01') DESC"} {
			text := "SELECT extreme, mode() WITHIN GROUP (ORDER BY " + order + ") FROM t GROUP BY 1"
			require.True(t, hasSingleSearch(cluster, text), text)
		}
	}
}

// failingScratchStore counts its files. Each fails after its pages were encoded, if failure is set.
type failingScratchStore struct {
	scan.ScratchStore
	failure   error
	fileCount atomic.Int64
}

func (s *failingScratchStore) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	s.fileCount.Add(1)
	return s.ScratchStore.WriteScratchFile(func(output *pagefile.Writer) error { return errors.Join(encode(output), s.failure) })
}

func TestRoundsFromAScratchFileEqualTheReference(t *testing.T) {
	t.Run("256 KiB", func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		checkScratchRounds(t, 256<<10, newMeteredExtent(t, 16, 500, func(index int64) segmenttest.Row {
			return newRequestRow(index, random.Int64N(2000), random.Int64N(3000), random.Int64N(40), random.Int64N(100)-20)
		}))
	})
	t.Run("512 KiB", func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		checkScratchRounds(t, 512<<10, newMeteredExtent(t, 36, 500, func(index int64) segmenttest.Row {
			return newRequestRow(index, random.Int64N(4000), random.Int64N(6000), random.Int64N(30), random.Int64N(1000)-200)
		}))
	})
}

func checkScratchRounds(t *testing.T, budgetSize memory.Size, extent *meteredExtent) {
	for _, failure := range []error{nil, errors.New("the disk is full")} {
		for _, text := range []string{
			// These two searches have the same scope and the same subrequests.
			"SELECT extreme, mode() WITHIN GROUP (ORDER BY object), mode() WITHIN GROUP (ORDER BY object DESC) FROM t GROUP BY 1",
			"SELECT * FROM (SELECT extreme, url, rank() OVER (PARTITION BY extreme ORDER BY sum(size) DESC) AS r FROM t GROUP BY 1, 2) s WHERE r <= 2",
		} {
			scratch := &failingScratchStore{ScratchStore: extent, failure: failure}
			extent.startWorker(t, Config{Memory: memory.NewBudget(budgetSize), Scratch: scratch}).checkQuery(t, text)
			require.Positive(t, scratch.fileCount.Load(), text)
		}
	}
}

func TestOverestimatedLeaderDoesNotSendItsGroupWhole(t *testing.T) {
	const text = "SELECT * FROM (SELECT extreme, url, sum(size), rank() OVER (PARTITION BY extreme ORDER BY sum(size) DESC) AS r FROM t GROUP BY 1, 2) s WHERE r <= 1"
	const segmentRows, leaderSize, secondSize = 2000, 10000, 9000
	// The second segment has a refund for the first key, which no bound reflects. It leaves that key above, at or below the second one.
	for _, refund := range []int64{leaderSize - secondSize - 1, leaderSize - secondSize, leaderSize - secondSize + 1, leaderSize - 500, leaderSize} {
		extent := newMeteredExtent(t, 2, segmentRows, func(index int64) segmenttest.Row {
			switch index {
			case 0:
				return newRequestRow(index, 0, 0, 200, leaderSize)
			case 1:
				return newRequestRow(index, 0, 1, 200, secondSize)
			case segmentRows:
				return newRequestRow(index, 0, 0, 200, -refund)
			}
			return newRequestRow(index, 0, index, 200, 1)
		})
		// The keys of the group exceed what one verifier may receive.
		cluster := extent.startWorker(t, Config{RouteCosts: RouteCosts{MaxTreeBytes: 1 << 20, MessageBytes: 1, MaxNodeBytes: 64 << 10}})
		cluster.checkQuery(t, text)
		reply, err := cluster.runQuery(t, bindQuery(t, text), "")
		require.NoError(t, err)
		isExchanged := slices.ContainsFunc(reply.Rounds, func(round RoundStats) bool { return strings.HasPrefix(round.Method, "keyed") })
		require.Equal(t, refund == leaderSize, isExchanged, "refund %d", refund)
	}
}

func TestSlicesFromAScratchFileEqualTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	extent := newMeteredExtent(t, 4, 1000, func(index int64) segmenttest.Row {
		row := newRequestRow(index, random.Int64N(3000), random.Int64N(2000), random.Int64N(300), random.Int64N(100)-20)
		row[1+random.IntN(len(row)-1)] = value.Value{}
		return row
	})
	for _, failure := range []error{nil, errors.New("the disk is full")} {
		for _, text := range []string{
			"SELECT count(DISTINCT url) FROM t",
			"SELECT customer, url, sum(size), max(object) FROM t WHERE size <> 7 OR size IS NULL GROUP BY 1, 2 ORDER BY 1, 2",
			"SELECT extreme, max(total), count(*) FROM (SELECT extreme, date_bin('100 microseconds', ts, '2000-01-01'), sum(size) AS total FROM t GROUP BY 1, 2) s GROUP BY 1 ORDER BY 1",
		} {
			scratch := &failingScratchStore{ScratchStore: extent, failure: failure}
			cluster := extent.startWorker(t, Config{Scratch: scratch, Parallelism: 2, RouteCosts: RouteCosts{MaxTreeBytes: 1 << 20, MessageBytes: 1, MaxNodeBytes: 2048}})
			query := bindQuery(t, text)
			expected, err := plantest.Evaluate(query, extent.records)
			require.NoError(t, err)
			reply, err := cluster.runQuery(t, query, MethodShuffle)
			require.NoError(t, err, text)
			require.Equal(t, expected, [][]value.Value(reply.Rows), text)
			require.EqualValues(t, 1, scratch.fileCount.Load(), text)
		}
	}
}

func TestKeyedExchangeIsLinearInTheRecords(t *testing.T) {
	const segmentCount, segmentRows, scale = 4, 1000, 4
	measureSegments := func(count int) int64 {
		extent := newMeteredExtent(t, count, segmentRows, func(index int64) segmenttest.Row { return newRequestRow(index, 0, index, 0, 0) })
		extent.cache = pagecache.New(8 << 10)
		return extent.measureReadBytes(t, Config{Memory: memory.NewBudget(1 << 20), Scratch: extent}, "SELECT count(DISTINCT url) FROM t")
	}
	require.LessOrEqual(t, measureSegments(scale*segmentCount), 2*scale*measureSegments(segmentCount))
}
