package driver

import (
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
	// nullShare is the share of the records without a size. The first record of each url has one, so no sum is NULL.
	nullShare float64
}

// checkRankingBytes returns an error if the top 10 of keys by the sum of the sizes sends 1% of the raw size or more.
func checkRankingBytes(t *testing.T, table rankedTable, config Config, keys string) error {
	const urlCount, customerCount, numberBytes = 3000, 20, 2 * 8
	random, rawBytes, hasSize := rand.New(rand.NewPCG(1, 0)), 0, map[int]bool{}
	var batches [][]*batch.Batch
	for range table.workerCount {
		rows := batch.New(&schema.Table{Columns: []schema.Column{segmenttest.Columns[0], segmenttest.Columns[2], segmenttest.Columns[3], segmenttest.Columns[4]}})
		for ; rows.RowCount < table.rowsPerWorker; rows.RowCount++ {
			rank := int(math.Pow(urlCount, random.Float64()))
			url := fmt.Appendf(nil, "/assets/%016x/%016x", rand.NewPCG(uint64(rank), 0).Uint64(), rand.NewPCG(uint64(rank), 1).Uint64())
			customer := fmt.Append(nil, "customer", rank%customerCount)
			rows.Vectors[0].AppendNumber(int64(rows.RowCount))
			rows.Vectors[1].AppendText(url)
			if size := 1 + random.Int64N(1000); random.Float64() < table.nullShare && hasSize[rank] {
				rows.Vectors[2].AppendNull()
			} else {
				rows.Vectors[2].AppendNumber(size)
			}
			rows.Vectors[3].AppendText(customer)
			hasSize[rank] = true
			rawBytes += numberBytes + len(url) + len(customer)
		}
		batches = append(batches, []*batch.Batch{rows})
	}
	query := bindQuery(t, fmt.Sprintf("SELECT %[1]s, sum(size) FROM t GROUP BY %[1]s ORDER BY sum(size) DESC LIMIT 10", keys))
	reply, err := newTestCluster(t, random, config, batches, schema.KeyOrder).runQuery(t, query, "")
	require.NoError(t, err)
	require.Len(t, reply.Rows, 10)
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
	knownbug.ExpectFailure(t, excessBytesSymptom, checkNullableRankingBytes(t, "url"))
}

func TestTwoKeyRankingOfANullableSumSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, excessBytesSymptom, checkNullableRankingBytes(t, "customer, url"))
}

func TestTwoKeyRankingOfALargeSegmentSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	table := rankedTable{workerCount: 2, rowsPerWorker: 15_000}
	require.NoError(t, checkRankingBytes(t, table, Config{}, "customer, url"))
	knownbug.ExpectFailure(t, excessBytesSymptom, checkRankingBytes(t, table, Config{Memory: memory.NewBudget(4 << 20)}, "customer, url"))
}
