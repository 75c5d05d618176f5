package driver

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestResultThatFitsTheDriverIsNotRefused(t *testing.T) {
	t.Parallel()
	const text = "SELECT object, percentile_disc(0.75) WITHIN GROUP (ORDER BY size), sum(size) FROM t GROUP BY 1 ORDER BY 2 DESC, 1"
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(16 << 20)}, generateBatches(3, 30_000, func() (ts, object, size int64) {
		return 0, random.Int64N(30_000), random.Int64N(1e7)
	}), schema.KeyOrder)
	cluster.checkQuery(t, text+" LIMIT 4200")

	_, err := cluster.runQuery(t, bindQuery(t, text), "")
	require.Equal(t, errcode.TooLarge, errcode.Get(err), err)
}
