package driver

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// generateBatches returns one batch for each worker. drawRecord returns a ts, an object and a size; other columns are NULL.
func generateBatches(workerCount, rowCount int, drawRecord func() (ts, object, size int64)) (batches [][]*batch.Batch) {
	for range workerCount {
		rows := batch.New(&schema.Table{Columns: []schema.Column{segmenttest.Columns[0], segmenttest.Columns[1], segmenttest.Columns[3]}})
		for ; rows.RowCount < rowCount; rows.RowCount++ {
			ts, object, size := drawRecord()
			for index, number := range []int64{ts, object, size} {
				rows.Vectors[index].AppendNumber(number)
			}
		}
		batches = append(batches, []*batch.Batch{rows})
	}
	return batches
}

// checkQuery compares the result of a query with the reference, and returns its reply.
func (c *testCluster) checkQuery(t *testing.T, text string) *Reply {
	query := bindQuery(t, text)
	expected, err := plantest.Evaluate(query, c.records)
	require.NoError(t, err, text)
	reply, err := c.runQuery(t, query, "")
	require.NoError(t, err, text)
	assert.True(t, len(expected) > 0 && slices.EqualFunc(expected, reply.Rows, slices.Equal[[]value.Value]), text)
	return reply
}

func TestRoundsDoNotGrowWithTheGroupCount(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{}, generateBatches(9, 15_000, func() (ts, object, size int64) {
		return int64(math.Pow(1e6, random.Float64())), int64(math.Pow(1000, random.Float64())), random.Int64N(1e6)
	}))
	for _, text := range []string{
		"SELECT ts, mode(object) FROM t GROUP BY 1",
		"SELECT ts, percentile_disc(0.95) WITHIN GROUP (ORDER BY size) FROM t GROUP BY 1",
		"SELECT * FROM (SELECT ts, object, row_number() OVER (PARTITION BY ts ORDER BY count(*) DESC, object) AS r FROM t GROUP BY 1, 2) s WHERE r <= 3",
	} {
		reply := cluster.checkQuery(t, text)
		assert.Greater(t, len(reply.Rows), 10_000, text)
		assert.LessOrEqual(t, reply.RoundCount, 6, text)
		assert.False(t, slices.ContainsFunc(reply.Rounds, isKeyedExchange), text)
	}
}

func isKeyedExchange(round RoundStats) bool { return strings.HasPrefix(round.Method, "keyed") }

func TestOnlyTheResultIsLimitedInRows(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(128 << 20)}, generateBatches(2, plan.MaxResultRows, func() (ts, object, size int64) {
		return random.Int64N(1e4), random.Int64N(100), random.Int64N(1e6)
	}))
	for _, text := range []string{
		"SELECT object, percentile_disc(0.95) WITHIN GROUP (ORDER BY b) FROM (SELECT object, ts, sum(size) AS b FROM t GROUP BY 1, 2) s GROUP BY 1",
		"SELECT object, median(b) FROM (SELECT object, date_bin('2 microseconds', ts, '2000-01-01'), sum(size) AS b FROM t GROUP BY 1, 2) s GROUP BY 1",
		"SELECT median(b), count(*) FROM (SELECT count(*) AS b FROM t GROUP BY object, ts) s",
		"SELECT size, count(DISTINCT object), median(ts) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
	} {
		assert.True(t, slices.ContainsFunc(cluster.checkQuery(t, text).Rounds, isKeyedExchange), text)
	}
	_, err := cluster.runQuery(t, bindQuery(t, "SELECT object, ts, count(*) FROM t GROUP BY 1, 2"), "")
	assert.Equal(t, errcode.TooLarge, errcode.Get(err), err)
	for _, service := range cluster.services {
		service.Close()
		assert.Zero(t, service.config.Memory.GetReservedBytes(memory.Query))
	}
}

// Lord Howe Island sets its clocks back by half an hour, and St. John's used to do so at a minute past midnight.
func TestABucketThatAChangeOfOffsetInterruptsIsOneGroup(t *testing.T) {
	for zone, change := range map[string]time.Time{
		"America/St_Johns":    time.Date(2006, 10, 29, 2, 31, 0, 0, time.UTC),
		"Australia/Lord_Howe": time.Date(2024, 4, 6, 15, 0, 0, 0, time.UTC),
	} {
		random := rand.New(rand.NewPCG(1, 0))
		cluster := newTestCluster(t, random, Config{}, generateBatches(3, 3000, func() (ts, object, size int64) {
			return change.Add(time.Duration(random.NormFloat64() * float64(time.Hour))).UnixMicro(), random.Int64N(5), random.Int64N(1000)
		}))
		for _, unit := range []string{"hour", "day"} {
			bucket := fmt.Sprintf("date_trunc('%s', ts, '%s')", unit, zone)
			cluster.checkQuery(t, "SELECT "+bucket+", median(size), mode(size) FROM t GROUP BY 1")
			cluster.checkQuery(t, "SELECT "+bucket+", median(size) FROM t WHERE size > 10 GROUP BY 1")
			cluster.checkQuery(t, "SELECT size, "+bucket+", count(*) FROM t GROUP BY 1, 2 HAVING count(*) > 4")
		}
	}
}

func TestPercentilesNeedNoMemoryForTheirPartitions(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(256 << 20)}, generateBatches(1, 300_000, func() (ts, object, size int64) {
		return 0, random.Int64N(3), random.Int64N(1e5)
	}))
	// No cache may grow while half of the memory for queries is in use.
	budget := cluster.services[0].config.Memory
	require.NoError(t, budget.NewReservation(memory.Query, "another query").TryGrow(budget.GetMaxReservationBytes(memory.Query)*5/8))
	for _, fractions := range []string{"0.99", "0.5", "ARRAY[0, 0.01, 0.99]"} {
		cluster.checkQuery(t, "SELECT object, percentile_disc("+fractions+") WITHIN GROUP (ORDER BY size) FROM t GROUP BY 1")
	}
	cluster.checkQuery(t, "SELECT object, percentile_disc(0.3) WITHIN GROUP (ORDER BY size::text) FROM t GROUP BY 1")
}

func TestTheCountingRoundCollectsTheValuesOfSmallGroups(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{}, generateBatches(3, 5000, func() (ts, object, size int64) {
		return random.Int64N(1e4), random.Int64N(100), random.Int64N(1e6)
	}))
	const selection = "SELECT object, count(*), median(size * 8 / (object + 0.5::float8)), percentile_cont(0.9) WITHIN GROUP (ORDER BY nullif(size %% 3, 0) - object), " +
		"sum(size - object), median(size - object) FROM t WHERE %s GROUP BY 1"
	const arithmetic = "SELECT object, percentile_disc(ARRAY[0, 0.5]) WITHIN GROUP (ORDER BY size - object DESC), sum(size - object) FROM t WHERE %s GROUP BY 1"
	cluster.request.RecordBytes = 1000 // A task may then collect about 1,500 values.
	for _, condition := range []string{"size < 1e5", "size - object < 1e5", "size < 312500", "true"} {
		cluster.checkQuery(t, fmt.Sprintf(selection, condition))
		roundCount := cluster.checkQuery(t, fmt.Sprintf(arithmetic, condition)).RoundCount
		// With the third condition only some tasks are within their limit, so most groups are incomplete.
		assert.Equal(t, strings.HasSuffix(condition, "1e5"), roundCount == 1, condition)
	}
	cluster.checkQuery(t, "SELECT sum(size / object) FROM t WHERE object > 0")
	_, err := cluster.runQuery(t, bindQuery(t, "SELECT sum(size / object) FROM t"), "")
	assert.ErrorContains(t, err, "division by zero")
}

func TestAKeyedExchangeNeedsNoMemoryPerRowOfADominantGroup(t *testing.T) {
	t.Parallel()
	const rowCount, bytesPerRow = 200_000, 64
	random, budget := rand.New(rand.NewPCG(1, 0)), memory.NewBudget(48<<20)
	require.Less(t, budget.GetMaxReservationBytes(memory.Query), int64(rowCount*bytesPerRow))
	cluster := newTestCluster(t, random, Config{Memory: budget}, generateBatches(1, rowCount, func() (ts, object, size int64) {
		if random.IntN(50) > 0 {
			return random.Int64N(5000 * time.Second.Microseconds()), 0, 0
		}
		return 0, random.Int64N(5), random.Int64N(100)
	}))
	for _, text := range []string{
		"SELECT count(DISTINCT size) FROM t",
		"SELECT object, count(DISTINCT size), sum(size), count(*) FROM t GROUP BY 1",
		"SELECT object, median(n), count(*) FROM (SELECT object, date_trunc('second', ts), count(*) AS n FROM t GROUP BY 1, 2) s GROUP BY 1",
	} {
		query := bindQuery(t, text)
		expected, err := plantest.Evaluate(query, cluster.records)
		require.NoError(t, err, text)
		reply, err := cluster.runQuery(t, query, MethodShuffle)
		require.NoError(t, err, text)
		assert.Equal(t, expected, [][]value.Value(reply.Rows), text)
	}
}

func TestTheDriverOfAKeyedExchangeHoldsLittleMoreThanTheLimit(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(48 << 20)}, generateBatches(1, 150_000, func() (ts, object, size int64) {
		return 0, random.Int64N(1000), random.Int64N(1000)
	}))
	for _, suffix := range []string{"ORDER BY 3 DESC LIMIT 1000", "ORDER BY 2 DESC, 1 LIMIT 2000 OFFSET 100", "LIMIT 1500"} {
		query := bindQuery(t, "SELECT object, size, count(*) FROM t GROUP BY 1, 2 "+suffix)
		expected, err := plantest.Evaluate(query, cluster.records)
		require.NoError(t, err, suffix)
		reply, err := cluster.runQuery(t, query, MethodShuffle)
		require.NoError(t, err, suffix)
		assert.True(t, slices.EqualFunc(expected, reply.Rows, slices.Equal[[]value.Value]), suffix)
	}
}
