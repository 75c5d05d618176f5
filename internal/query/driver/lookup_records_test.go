package driver

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestLookupOfTheFirstRecordOfEachKeyMayExceedAResult(t *testing.T) {
	t.Parallel()
	const keyCount = 3 * plan.MaxResultRows
	key := int64(0)
	cluster := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Config{}, generateBatches(1, keyCount, func() (ts, object, size int64) {
		key++
		return 0, key, key
	}))
	query := bindQuery(t, "SELECT DISTINCT ON (object) object, size FROM t ORDER BY object, size DESC")
	query.Records.IsLookup = true
	reply, err := cluster.runQuery(t, query, "")
	require.NoError(t, err)
	require.Len(t, reply.Rows, keyCount)
}
