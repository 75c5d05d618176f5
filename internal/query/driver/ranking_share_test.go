package driver

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// rankedTable describes records whose url follows a Zipf distribution with the exponent 1. The url determines the customer.
type rankedTable struct {
	workerCount, rowsPerWorker int
	// urlCount is 3,000 by default.
	urlCount float64
	// nullShare is the share of the records without a size. Unless hasNullSums is set, the first record of each url has one.
	nullShare   float64
	hasNullSums bool
	// zeroShare is the share of the records whose size is 0.
	zeroShare float64
}

// startCluster returns a cluster with the table's records, and their raw size.
func (table rankedTable) startCluster(t *testing.T, config Config) (_ *testCluster, rawBytes int) {
	const customerCount, numberBytes = 20, 2 * 8
	random, hasSize := rand.New(rand.NewPCG(1, 0)), map[int]bool{}
	var batches [][]*batch.Batch
	for range table.workerCount {
		rows := batch.New(&schema.Table{Columns: []schema.Column{segmenttest.Columns[0], segmenttest.Columns[2], segmenttest.Columns[3], segmenttest.Columns[4]}})
		for ; rows.RowCount < table.rowsPerWorker; rows.RowCount++ {
			rank := int(math.Pow(cmp.Or(table.urlCount, 3000), random.Float64()))
			url := fmt.Appendf(nil, "/assets/%016x/%016x", rand.NewPCG(uint64(rank), 0).Uint64(), rand.NewPCG(uint64(rank), 1).Uint64())
			customer := fmt.Append(nil, "customer", rank%customerCount)
			rows.Vectors[0].AppendNumber(int64(rows.RowCount))
			rows.Vectors[1].AppendText(url)
			switch size, draw := 1+random.Int64N(1000), random.Float64(); {
			case draw < table.nullShare && (hasSize[rank] || table.hasNullSums):
				rows.Vectors[2].AppendNull()
			case draw >= 1-table.zeroShare:
				rows.Vectors[2].AppendNumber(0)
			default:
				rows.Vectors[2].AppendNumber(size)
			}
			rows.Vectors[3].AppendText(customer)
			hasSize[rank] = true
			rawBytes += numberBytes + len(url) + len(customer)
		}
		batches = append(batches, []*batch.Batch{rows})
	}
	return newTestCluster(t, random, config, batches, schema.KeyOrder), rawBytes
}

// formatTopSumsQuery returns a query for the top 10 of keys by the sum of the sizes.
func formatTopSumsQuery(keys string) string {
	return fmt.Sprintf("SELECT %[1]s, sum(size) FROM t GROUP BY %[1]s ORDER BY sum(size) DESC LIMIT 10", keys)
}

// checkRankingBytes returns an error if the top 10 of keys by the sum of the sizes sends 1% of the raw size or more.
func checkRankingBytes(t *testing.T, table rankedTable, config Config, keys string) error {
	cluster, rawBytes := table.startCluster(t, config)
	reply := cluster.checkQuery(t, formatTopSumsQuery(keys))
	require.Len(t, reply.Rows, 10)
	return checkReplyBytes(reply, rawBytes)
}

// checkReplyBytes returns an error if the query of reply has sent 1% of rawBytes or more.
func checkReplyBytes(reply *Reply, rawBytes int) error {
	if percent := 100 * float64(reply.Total.Bytes) / float64(rawBytes); percent >= 1 {
		return fmt.Errorf("the query sent %d bytes (%.1f%%), %s", reply.Total.Bytes, percent, excessBytesSymptom)
	}
	return nil
}

// checkNullableRankingBytes is checkRankingBytes with NULL sizes. It requires that the ranking sends under 1% without them.
func checkNullableRankingBytes(t *testing.T, keys string) error {
	table := rankedTable{workerCount: 4, rowsPerWorker: 5000}
	require.NoError(t, checkRankingBytes(t, table, Config{}, keys))
	table.nullShare = 0.2
	return checkRankingBytes(t, table, Config{}, keys)
}

func TestTopKOfANullableSumSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkNullableRankingBytes(t, "url"))
}

func TestTwoKeyRankingOfANullableSumSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, excessBytesSymptom, checkNullableRankingBytes(t, "customer, url"))
}

func TestTwoKeyRankingOfALargeSegmentSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	table := rankedTable{workerCount: 2, rowsPerWorker: 15_000}
	require.NoError(t, checkRankingBytes(t, table, Config{}, "customer, url"))
	require.NoError(t, checkRankingBytes(t, table, Config{Memory: memory.NewBudget(4 << 20)}, "customer, url"))
}

func TestRankingsOfSumsWithNullsAndZerosSendUnderOnePercent(t *testing.T) {
	const topURLPerCustomer = "SELECT DISTINCT ON (customer) customer, url, sum(size) FROM t GROUP BY 1, 2 ORDER BY 1, 3 DESC"
	const onlyNullSums = "SELECT url, sum(size) FROM t WHERE size IS NULL GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 10"
	for name, table := range map[string]rankedTable{
		"NULLs":           {nullShare: 0.03},
		"NULL sums":       {nullShare: 0.2, hasNullSums: true, urlCount: 30_000},
		"NULLs and zeros": {nullShare: 0.01, zeroShare: 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			table.workerCount, table.rowsPerWorker = 4, 15_000
			cluster, rawBytes := table.startCluster(t, Config{Memory: memory.NewBudget(8 << 20)})
			for _, text := range []string{formatTopSumsQuery("url"), formatTopSumsQuery("customer, url"), topURLPerCustomer, onlyNullSums} {
				require.Less(t, cluster.checkQuery(t, text).Total.Bytes, uint64(rawBytes/100), text)
			}
		})
	}
}

func TestRankingWithManyTiedNullSumsSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	table := rankedTable{workerCount: 4, rowsPerWorker: 5000, urlCount: 30_000, nullShare: 0.2, hasNullSums: true}
	cluster, rawBytes := table.startCluster(t, Config{})
	const ranking = "SELECT url, sum(size) FROM t GROUP BY 1 ORDER BY 2 DESC, "
	require.NoError(t, checkReplyBytes(cluster.checkQuery(t, ranking+"1 LIMIT 10"), rawBytes))
	knownbug.ExpectFailure(t, excessBytesSymptom, checkReplyBytes(cluster.checkQuery(t, ranking+"count(*) DESC LIMIT 10"), rawBytes))
}
