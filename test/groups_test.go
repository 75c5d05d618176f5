package test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// customerRecords is what the reference keeps of one customer's records.
type customerRecords struct {
	pathCounts map[string]int
	sizes      []int
}

// rankPaths returns up to count paths, by descending count and then by path.
func (c *customerRecords) rankPaths(count int) []string {
	paths := slices.SortedFunc(maps.Keys(c.pathCounts), func(a, b string) int {
		return cmp.Or(c.pathCounts[b]-c.pathCounts[a], strings.Compare(a, b))
	})
	return paths[:min(count, len(paths))]
}

// generateCustomers returns one CSV body per worker. Most customers are sent whole, and the first thousands are large enough to be pruned.
func generateCustomers(customerCount, workerCount int) (customers []customerRecords, bodies [][]byte) {
	random := rand.New(rand.NewPCG(1, 0))
	for range workerCount {
		bodies = append(bodies, []byte("customer,path,size\n"))
	}
	for customer := range customerCount {
		records := customerRecords{pathCounts: map[string]int{}}
		for range 1 + random.IntN(10) + 20_000/(customer+1) {
			path, size, worker := fmt.Sprint("/assets/", int(math.Pow(200, random.Float64()))), random.IntN(1e6), random.IntN(workerCount)
			records.pathCounts[path]++
			records.sizes, bodies[worker] = append(records.sizes, size), fmt.Appendf(bodies[worker], "c%06d,%s,%d\n", customer, path, size)
		}
		slices.Sort(records.sizes)
		customers = append(customers, records)
	}
	return customers, bodies
}

func TestSearchesOf100000GroupsFitInNodesOf1GiB(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	const customerCount, workerCount, maxRoundCount = 100_000, 4, 8
	cluster := startConfiguredCluster(t, localcluster.Config{WorkerCount: workerCount, CoordinatorCount: 1, WorkerMemory: 1 << 30, CoordinatorMemory: 1 << 30})
	table := &testTable{t, cluster, "requests"}
	_, err := table.runQuery(client.QueryRequest{SQL: "CREATE TABLE $table (customer text, path text, size bigint)"})
	require.NoError(t, err)
	customers, bodies := generateCustomers(customerCount, workerCount)
	for worker, body := range bodies {
		_, err := table.sendBatch(worker, client.BatchRequest{IdempotencyKey: fmt.Sprint("initial", worker), Body: body})
		require.NoError(t, err)
	}
	for sql, formatExpected := range map[string]func(*customerRecords) any{
		"SELECT customer, mode() WITHIN GROUP (ORDER BY path) FROM $table GROUP BY 1 ORDER BY 1": func(c *customerRecords) any {
			return c.rankPaths(1)[0]
		},
		"SELECT customer, percentile_disc(0.95) WITHIN GROUP (ORDER BY size) FROM $table GROUP BY 1 ORDER BY 1": func(c *customerRecords) any {
			return c.sizes[(95*len(c.sizes)+99)/100-1]
		},
		// A row per leader would exceed the limit of a result.
		"SELECT customer, string_agg(path, ',' ORDER BY r) FROM (SELECT customer, path, " +
			"row_number() OVER (PARTITION BY customer ORDER BY count(*) DESC, path) AS r FROM $table GROUP BY 1, 2) s " +
			"WHERE r <= 3 GROUP BY 1 ORDER BY 1": func(c *customerRecords) any {
			return strings.Join(c.rankPaths(3), ",")
		},
	} {
		response, err := table.runQuery(client.QueryRequest{SQL: sql, NoCache: true})
		require.NoError(t, err, sql)
		rows := clustertest.FormatRows(response, " ")
		require.Len(t, rows, customerCount, sql)
		for customer, row := range rows {
			require.Equal(t, fmt.Sprintf("c%06d %v", customer, formatExpected(&customers[customer])), row, sql)
		}
		t.Logf("%+v", response.Stats)
		assert.LessOrEqual(t, response.Stats.Rounds, maxRoundCount, sql)
	}
}
