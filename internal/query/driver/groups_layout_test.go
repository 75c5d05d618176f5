package driver

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// generateRequests returns a batch of requests for Zipfian URLs, most of which belong to one customer. Some are late, and nullShare of each column is NULL.
func generateRequests(random *rand.Rand, rowCount int, nullShare float64) []*batch.Batch {
	columns := segmenttest.Columns
	rows := batch.New(&schema.Table{Columns: []schema.Column{columns[0], columns[2], columns[3], columns[4]}})
	for ; rows.RowCount < rowCount; rows.RowCount++ {
		object := int(math.Pow(100_000, random.Float64()))
		owner := rand.New(rand.NewPCG(uint64(object), 0)).Float64()
		customer, ts := int(math.Pow(300, owner)), int64(rows.RowCount)*100
		url := fmt.Sprintf("/c%d/%x", customer, object)
		if object%16 == 5 {
			url, customer = fmt.Sprint("/common/", object), int(math.Pow(300, random.Float64()))
		}
		if random.IntN(100) == 0 {
			ts -= random.Int64N(5e6)
		}
		for index, appendValue := range []func(){
			func() { rows.Vectors[0].AppendNumber(ts) },
			func() { rows.Vectors[1].AppendText([]byte(url)) },
			func() { rows.Vectors[2].AppendNumber(random.Int64N(50_000) - 500) },
			func() { rows.Vectors[3].AppendText(fmt.Append(nil, "c", customer)) },
		} {
			if random.Float64() < nullShare {
				rows.Vectors[index].AppendNull()
			} else {
				appendValue()
			}
		}
	}
	return []*batch.Batch{rows}
}

// Only segments of this size store hashes, are sampled at single rows, and have groups that span many blocks.
func TestSearchesOfLargeSegmentsEqualTheReference(t *testing.T) {
	for seed := range uint64(max(*seedCount/5, 8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			batches, config := make([][]*batch.Batch, []int{1, 2, 1, 4}[seed/2%4]), drawConfig(random)
			for worker := range batches {
				batches[worker] = generateRequests(random, 70_000, 0.01*float64(seed%2))
			}
			config.RouteCosts.MaxNodeBytes, config.Parallelism = 1<<20, 1+int(seed%3)
			if len(batches) > 2 { // Every round has several columns, which share the pass of a stream.
				config.RouteCosts.MaxTreeBytes, config.RouteCosts.MessageBytes = 1, 1
			}
			cluster, g := newTestCluster(t, random, config, batches, schema.KeyOrder, schema.HybridOrder), queryGenerator{random}
			for _, key := range []string{"customer", "date_bin('2 seconds', ts, '2000-01-01')", "date_bin('20 milliseconds', ts, '2000-01-01')"} {
				from := " FROM t" + g.choose("", "", " WHERE size > 400", " WHERE customer < 'c3'", " WHERE ts > '1970-01-01 00:00:01'")
				for _, fraction := range []string{"0.05", "0.5", "0.95"} {
					cluster.checkQuery(t, "SELECT "+key+", percentile_disc("+fraction+") WITHIN GROUP (ORDER BY size)"+from+" GROUP BY 1")
				}
				cluster.checkQuery(t, "SELECT "+key+", mode(url)"+from+" GROUP BY 1")
				window := "row_number() OVER (PARTITION BY " + key + " ORDER BY " + g.choose("count(*)", "sum(size)") + " DESC, url) AS r"
				cluster.checkQuery(t, "SELECT * FROM (SELECT "+key+" AS k, url, "+window+from+" GROUP BY 1, 2) s WHERE r <= 3")
			}
		})
	}
}

func TestOneListOfHashesBoundsMostGroups(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	batches := make([][]*batch.Batch, 16)
	for worker := range batches {
		batches[worker] = generateRequests(random, 5000, 0)
	}
	reply := newTestCluster(t, random, Config{}, batches).checkQuery(t, "SELECT customer, mode(url) FROM t GROUP BY 1")
	for _, round := range reply.Rounds {
		if round.Method == "grouped threshold" {
			assert.Less(t, int(round.Candidates), len(reply.Rows)/4)
		}
	}
	assert.LessOrEqual(t, reply.RoundCount, 5)
}
