package driver

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

const excessBytesSymptom = "expected under 1% of the raw size"

// zipfianTable describes records whose object and url follow a Zipf distribution with an exponent below 1.
type zipfianTable struct {
	rowsPerWorker, keyCount int
	exponent                float64
}

// checkNetworkShare verifies the answer of a query on table, and returns an error if its rounds sent 1% of the raw size or more.
func checkNetworkShare(t *testing.T, table zipfianTable, text string) error {
	const workerCount, numberBytes = 8, 3 * 8
	random, rawBytes := rand.New(rand.NewPCG(1, 0)), 0
	var batches [][]*batch.Batch
	for range workerCount {
		rows := batch.New(&schema.Table{Columns: segmenttest.Columns[:4]})
		for ; rows.RowCount < table.rowsPerWorker; rows.RowCount++ {
			rank := uint64(float64(table.keyCount) * math.Pow(random.Float64(), 1/(1-table.exponent)))
			object := rand.NewPCG(rank, 0).Uint64()
			url := fmt.Appendf(nil, "/%07x", object>>36)
			rows.Vectors[0].AppendNumber(random.Int64N(10_000))
			rows.Vectors[1].AppendNumber(int64(object))
			rows.Vectors[2].AppendText(url)
			rows.Vectors[3].AppendNumber(random.Int64N(1e6))
			rawBytes += numberBytes + len(url)
		}
		batches = append(batches, []*batch.Batch{rows})
	}
	sentBytes := newTestCluster(t, random, Config{}, batches, schema.KeyOrder).checkQuery(t, text).Total.Bytes
	require.Positive(t, sentBytes)
	if percent := 100 * float64(sentBytes) / float64(rawBytes); percent >= 1 {
		return fmt.Errorf("the query sent %d bytes (%.1f%%), %s", sentBytes, percent, excessBytesSymptom)
	}
	return nil
}

const topObjectsQuery = "SELECT object, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100"

var skewedTable = zipfianTable{rowsPerWorker: 25_000, keyCount: 100_000, exponent: 0.9}

func TestSkewedZipfianDataSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkNetworkShare(t, skewedTable, topObjectsQuery))
	require.NoError(t, checkNetworkShare(t, skewedTable, "SELECT median(url) FROM t"))
}

func TestFlatZipfianTopKSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	table := skewedTable
	table.exponent = 0.2
	knownbug.ExpectFailure(t, excessBytesSymptom, checkNetworkShare(t, table, topObjectsQuery))
}

func TestSmallTableSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	table := skewedTable
	table.rowsPerWorker = 1000
	knownbug.ExpectFailure(t, excessBytesSymptom, checkNetworkShare(t, table, topObjectsQuery))
}

func TestManySmallGroupsSendUnderOnePercent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, excessBytesSymptom, checkNetworkShare(t, skewedTable, "SELECT ts, mode(object) FROM t GROUP BY 1"))
}

func TestPercentilesOfTextSendUnderOnePercent(t *testing.T) {
	t.Parallel()
	const text = "SELECT percentile_disc(ARRAY[0.01, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5, " +
		"0.55, 0.6, 0.65, 0.7, 0.75, 0.8, 0.85, 0.9, 0.95, 0.99]) WITHIN GROUP (ORDER BY url) FROM t"
	require.NoError(t, checkNetworkShare(t, skewedTable, text))
}

// formatPercentilesQuery returns a query for percentileCount evenly spaced percentiles of column.
func formatPercentilesQuery(column string, percentileCount int) string {
	fractions := make([]string, percentileCount)
	for index := range fractions {
		fractions[index] = fmt.Sprintf("%.2f", float64(index+1)/float64(percentileCount+1))
	}
	return fmt.Sprintf("SELECT percentile_disc(ARRAY[%s]) WITHIN GROUP (ORDER BY %s) FROM t", strings.Join(fractions, ", "), column)
}

func TestPercentilesOfWideIntegersSendUnderOnePercent(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkNetworkShare(t, skewedTable, formatPercentilesQuery("object", 19)))
}

func TestNinetyNinePercentilesSendUnderOnePercent(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	knownbug.ExpectFailure(t, excessBytesSymptom, checkNetworkShare(t, skewedTable, formatPercentilesQuery("url", 99)))
}

func TestDistinctAggregateBesideASearchSendsUnderOnePercent(t *testing.T) {
	t.Parallel()
	const search, distinctAggregate = "median(url)", "sum(DISTINCT size % 2)"
	require.NoError(t, checkNetworkShare(t, skewedTable, "SELECT "+distinctAggregate+" FROM t"))
	require.NoError(t, checkNetworkShare(t, skewedTable, "SELECT "+search+", "+distinctAggregate+" FROM t"))
	require.NoError(t, checkNetworkShare(t, skewedTable, "SELECT size % 2, mode(object), array_agg(DISTINCT size % 3), count(*), max(size) FROM t GROUP BY 1"))
}
