//go:build linux

package driver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// measureFlatCost returns the cost of the query text on a new table whose URLs are uniform.
func measureFlatCost(t *testing.T, text string, batchCount snapshot.Sequence, hasDayFiles bool, workerMemory memory.Size) queryCost {
	table := &costTable{generator: logGenerator{keyCount: 1e7, isUniform: true}, batchCount: batchCount, hasDayFiles: hasDayFiles, directory: t.TempDir()}
	table.writeFiles(t, 1)
	cost := costVariant{table: table}.measureCost(t, text, workerMemory)
	require.NoError(t, cost.err)
	return cost
}

func checkByteRatio(measuredBytes, baselineBytes, maxRatio float64) error {
	if measuredBytes > maxRatio*baselineBytes {
		return fmt.Errorf("%.0f against %.0f bytes is over maxRatio %g", measuredBytes, baselineBytes, maxRatio)
	}
	return nil
}

func TestRankingOfFlatURLsReadsNoMoreWithDayFiles(t *testing.T) {
	shorttest.Skip(t)
	const text = "SELECT * FROM (SELECT customer, url, rank() OVER (PARTITION BY customer ORDER BY count(*) DESC) AS r FROM t GROUP BY 1, 2) s WHERE r <= 1"
	const batchCount = 64
	days, segments := measureFlatCost(t, text, batchCount, true, 128<<20), measureFlatCost(t, text, batchCount, false, 128<<20)
	knownbug.ExpectFailure(t, "over maxRatio", checkByteRatio(days.diskBytes, segments.diskBytes, 1))
}

func TestHavingWithLittleMemorySendsBytesInProportionToTheRecords(t *testing.T) {
	shorttest.Skip(t)
	const text, batchCount, scale = "SELECT url, customer, count(*) FROM t GROUP BY 1, 2 HAVING count(*) > 3", 256, 8
	large, small := measureFlatCost(t, text, batchCount, false, 32<<20), measureFlatCost(t, text, batchCount/scale, false, 32<<20)
	knownbug.ExpectFailure(t, "over maxRatio", checkByteRatio(large.sentBytes, small.sentBytes, 2.5*scale))
}
