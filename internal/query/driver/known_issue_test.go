package driver

import (
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestBoundedDenseRankNeedsNoMemoryPerGroup(t *testing.T) {
	t.Parallel()
	const text = "SELECT * FROM (SELECT object, dense_rank() OVER (ORDER BY avg(size)) AS r FROM t GROUP BY 1) s WHERE r <= 1"
	_, err := newSkewedCluster(t).runQuery(t, bindQuery(t, text), "")
	knownbug.ExpectFailure(t, "--memory 6.0MiB allows", err)
}
