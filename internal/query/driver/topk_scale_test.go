package driver

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestNearUniformNumbersAreSweptInKeyOrder(t *testing.T) {
	t.Parallel()
	const workerCount, rowCount, keyCount = 9, 20_000, 20_000
	for name, test := range map[string]struct {
		convertKey    func(rank int64) int64
		expectedPilot string
	}{
		"hashed IDs":     {func(rank int64) int64 { return int64(keyhash.Mix(rank)) }, "pilot in key order"},
		"sequential IDs": {func(rank int64) int64 { return rank - 50 }, "pilot in key order"},
		"an outlier":     {func(rank int64) int64 { return rank + rank/(keyCount-1)<<50 }, "pilot"},
	} {
		random, counts := rand.New(rand.NewPCG(1, 0)), map[int64]int64{}
		config := Config{SizeShift: 8, Parallelism: 3, RouteCosts: RouteCosts{MaxTreeBytes: 8 << 10, MessageBytes: 64, MaxNodeBytes: 1 << 20}}
		config.Hasher.DroppedBits = keyhash.Bits - 20
		cluster := newTestCluster(t, random, config, generateBatches(workerCount, rowCount, func() (ts, object, size int64) {
			object, size = test.convertKey(random.Int64N(keyCount)), random.Int64N(10)
			counts[object] += min(size, 1)
			return 0, object, size
		}), schema.TimeOrder)
		reply, err := cluster.runQuery(t, bindQuery(t, "SELECT object, count(*) FROM t WHERE size > 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5"), "")
		require.NoError(t, err)
		for index, key := range slices.SortedFunc(maps.Keys(counts), func(a, b int64) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })[:5] {
			require.Equal(t, []value.Value{value.NewInt(key), value.NewInt(counts[key])}, reply.Rows[index], name)
		}
		var methods []string
		for _, round := range reply.Rounds {
			methods = append(methods, round.Method)
		}
		require.Equal(t, []string{test.expectedPilot}, slices.DeleteFunc(methods, func(method string) bool { return !strings.HasPrefix(method, "pilot") }), name)
	}
}
