package driver

import (
	"fmt"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestDistinctNumericsBesideAModeNeedNoMemoryPerValueOfTheMode(t *testing.T) {
	t.Parallel()
	const format = "SELECT ts, array_agg(DISTINCT %s), mode(object) FROM (SELECT ts, object, max(size) AS size FROM t WHERE size < 400000 GROUP BY 1, 2) s GROUP BY 1"
	cluster := newSkewedCluster(t)
	cluster.checkQuery(t, fmt.Sprintf(format, "size % 3"))
	for _, argument := range []string{"(size % 3)::numeric", "size % 3 * interval '1 hour'"} {
		_, err := cluster.runQuery(t, bindQuery(t, fmt.Sprintf(format, argument)), "")
		knownbug.ExpectFailure(t, "the query needs at least", err)
	}
}
