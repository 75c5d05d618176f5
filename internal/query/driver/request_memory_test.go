package driver

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// formatEvenNumbers returns the first count even numbers as an IN list, none of whose intervals can be merged.
func formatEvenNumbers(count int) string {
	numbers := make([]string, count)
	for index := range numbers {
		numbers[index] = fmt.Sprint(2 * index)
	}
	return "(" + strings.Join(numbers, ",") + ")"
}

func TestLargeFilterDoesNotExhaustTheMemoryOfAnExchange(t *testing.T) {
	t.Parallel()
	const firstRows = " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"
	for name, text := range map[string]string{
		"distinct count of leaders": "SELECT object, count(*), count(DISTINCT size) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2000",
		"short IN list":             "SELECT object, count(DISTINCT size) FROM t WHERE object IN " + formatEvenNumbers(4000) + firstRows,
		"long IN list, distinct":    "SELECT object, count(DISTINCT size) FROM t WHERE object IN " + formatEvenNumbers(15000) + firstRows,
		"long IN list, mode":        "SELECT object, mode(size) FROM t WHERE object IN " + formatEvenNumbers(15000) + firstRows,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 0))
			cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(16 << 20)}, generateBatches(3, 40_000, func() (ts, object, size int64) {
				return 0, 2 * random.Int64N(8000), random.Int64N(1e6)
			}), schema.KeyOrder)
			cluster.checkQuery(t, text)
		})
	}
}

func TestRoundWithLargeSubrequestsIsDividedBeforeItIsSent(t *testing.T) {
	t.Parallel()
	const groupCount = 5000
	random := rand.New(rand.NewPCG(1, 0))
	config := Config{Memory: memory.NewBudget(96 << 20)}
	config.RouteCosts = RouteCosts{MaxTreeBytes: 1, MessageBytes: 1 << 30, MaxNodeBytes: 256 << 20} // Each round is an exchange with one column.
	cluster := newTestCluster(t, random, config, generateBatches(2, 2*groupCount, func() (ts, object, size int64) {
		return 0, random.Int64N(groupCount), random.Int64N(3)
	}), schema.KeyOrder)
	reply := cluster.checkQuery(t, "SELECT object::text || repeat('x', 250), mode(size) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3")
	require.True(t, strings.HasPrefix(reply.Rounds[1].Method, "grouped"), reply.Rounds)
	for _, round := range reply.Rounds {
		require.Less(t, round.Candidates, uint64(groupCount/2), round.Method)
	}
}
