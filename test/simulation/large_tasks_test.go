package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// A large task has largeBatchCount batches of largeBatchRows records. With largeSizeShift, a driver plans for it as for 6 million.
const largeBatchCount, largeBatchRows, largeSizeShift = 3, 2000, 10

// largeTaskNodeBytes divides a keyed exchange of large tasks into up to a few dozen slices. The hundreds that routeCosts gives would take queryTimeout.
const largeTaskNodeBytes = 16 << 10

// largeTaskPolicy merges the batches of a large task into one segment, which has the indexes of a full-size one.
var largeTaskPolicy = store.Policy{
	BuildRows: 1 << 14, BuildBytes: 1 << 20, IdleDelay: time.Second, PersistBytes: 2 << 10,
	MergeRows: 1 << 14, MergeBytes: 8 << 20, MinRankedRows: 1 << 10, ScrubInterval: 20 * time.Second,
}

// largeTaskQueries need more records than the other schedules have.
var largeTaskQueries = []*query{
	// Its groups are large, and not stored together, so a task streams its rows.
	{"SELECT amount % 3, median(amount), percentile_disc(0.95) WITHIN GROUP (ORDER BY amount - 1) FROM events GROUP BY 1 ORDER BY 1", func(records []record) [][]string {
		records = mapRecords(records, func(r record) record { return record{batch: r.amount, amount: r.amount} })
		return answerGroups(records, func(group []record) [][]string {
			slices.SortFunc(group, func(a, b record) int { return a.amount - b.amount })
			return [][]string{{findMedian(group), strconv.Itoa(group[(95*len(group)+99)/100-1].amount - 1)}}
		})
	}},
	// Its selection is so small that the round which counts the groups collects their values.
	{"SELECT batch % 3, median(amount - batch) FROM events WHERE amount < 100000 GROUP BY 1 ORDER BY 1", func(records []record) [][]string {
		records = slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.amount >= 100000 })
		records = mapRecords(records, func(r record) record { return record{batch: r.batch, amount: r.amount - r.batch} })
		return answerGroups(records, func(group []record) [][]string { return [][]string{{findMedian(group)}} })
	}},
	newRankingQuery(100, "true", func(record) bool { return true }),
	newRangeRankingQuery(5, "flat", "g"),
	newRankingQuery(30, "object LIKE 'f%77'", func(r record) bool { return r.object[0] == 'f' && strings.HasSuffix(r.object, "77") }),
	newRankingQuery(5, "amount < 300000", func(r record) bool { return r.amount < 300000 }),
	// Few records match, and their keys hardly repeat, so the tasks are swept directly.
	newRangeRankingQuery(1, "flat10", "flat101"), newRangeRankingQuery(2, "flat11", "flat111"), newRangeRankingQuery(3, "flat12", "flat122"),
	newRankingQuery(20, "batch IN (0, 4)", func(r record) bool { return r.batch == 0 || r.batch == 4 }),
	{"SELECT count(*), max(total) FROM (SELECT count(*) AS total FROM events GROUP BY object) objects", func(records []record) [][]string {
		rows := rankObjects(records, len(records), func(record) int { return 1 })
		if len(rows) == 0 {
			return [][]string{{"0", null}}
		}
		return [][]string{{strconv.Itoa(len(rows)), rows[0][1]}}
	}},
}

func newRankingQuery(limit int, condition string, matches func(record) bool) *query {
	sql := fmt.Sprintf("SELECT object, count(*) FROM events WHERE %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT %d", condition, limit)
	return &query{sql, func(records []record) [][]string {
		records = slices.DeleteFunc(slices.Clone(records), func(r record) bool { return !matches(r) })
		return rankObjects(records, limit, func(record) int { return 1 })
	}}
}

func newRangeRankingQuery(limit int, start, end string) *query {
	return newRankingQuery(limit, fmt.Sprintf("object >= '%s' AND object < '%s'", start, end), func(r record) bool { return r.object >= start && r.object < end })
}

// drawLargeBatch returns records of which half have Zipfian objects, and half near-uniform ones.
func drawLargeBatch(random *rand.Rand, batch int) []record {
	const objectCount = 20_000
	records := make([]record, largeBatchRows)
	for index := range records {
		object := fmt.Sprint("flat", random.IntN(objectCount))
		if index%2 == 0 {
			object = fmt.Sprint("zipf", int(math.Pow(objectCount, random.Float64())))
		}
		records[index] = record{batch: batch, object: object, amount: random.IntN(100_000_000)}
	}
	return records
}

// loadLargeTasks restarts the workers with the configuration for large tasks, and writes one through each of the first writerCount.
func (c *cluster) loadLargeTasks(writerCount int, nodeBytes int) {
	c.crash(c.workers...)
	for _, m := range c.workers {
		m.update(func() { m.policy, m.sizeShift, m.nodeBytes = largeTaskPolicy, largeSizeShift, nodeBytes })
	}
	c.start(c.workers...)
	c.waitUntilStarted(c.workers...)
	for _, writer := range c.workers[:writerCount] {
		for range largeBatchCount {
			batch := c.history.addDrawnBatch(c.random, drawLargeBatch)
			c.waitUntil(checkAvailability, "a write succeeds", func() error { return c.sendBatch(c.ctx, batch, writer) })
		}
	}
	c.queries = slices.Concat(largeTaskQueries, queries)
}

func TestRandomSchedulesOnLargeTasks(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	var sum totals
	runSeeds(t, func(t *testing.T, seed uint64) {
		runSchedule(t, seed, &sum, func(c *cluster) { c.loadLargeTasks(min(len(c.workers), 1+c.random.IntN(4)), largeTaskNodeBytes) })
	})
	t.Logf("totals before healing: %+v", sum)
}

// An only task finalizes its own reports, so it is tried too.
func TestScenarioLargeTasksSurviveCrashesAndDuplicates(t *testing.T) {
	duplicating := healthyNetwork
	duplicating.DuplicateRate, duplicating.StallDelay = 0.5, 50*time.Millisecond
	for _, writerCount := range []int{1, 4} {
		runCluster(t, *firstSeed, 1, 4, func(c *cluster) {
			c.loadLargeTasks(writerCount, largeTaskNodeBytes)
			time.Sleep(10 * largeTaskPolicy.IdleDelay)
			for _, sent := range c.queries {
				c.network.SetFaults(duplicating)
				c.requireAnswerDespiteCrash(sent, "", 1+c.random.IntN(4*writerCount))
			}
			c.healAndVerify()
		})
	}
}

// With the slices of tiny tasks, a keyed exchange has hundreds of rounds, so these queries get a longer timeout.
func TestScenarioLargeTasksInHundredsOfSlicesSurviveACrash(t *testing.T) {
	shorttest.Skip(t)
	duplicating := healthyNetwork
	duplicating.DuplicateRate, duplicating.StallDelay = 0.5, 50*time.Millisecond
	runCluster(t, *firstSeed, 1, 4, func(c *cluster) {
		c.loadLargeTasks(4, routeCosts.MaxNodeBytes)
		time.Sleep(10 * largeTaskPolicy.IdleDelay)
		for _, sent := range c.queries {
			c.network.SetFaults(duplicating)
			c.requireReplyDespiteCrash(sent, queryRequest{NoCache: true, Timeout: 5 * queryTimeout}, 1+c.random.IntN(16))
		}
		c.healAndVerify()
	})
}
