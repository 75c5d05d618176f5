package driver

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestEveryGroupIsEitherRestrictedToOrNotExcluded(t *testing.T) {
	t.Parallel()
	keyLists := []string{"url", "customer", "extreme", "latency", "object", "customer, extreme", "size % 3, date_trunc('hour', ts)", "left(url, 0)", "date_trunc('hour', ts)"}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster := newTestCluster(t, random, Config{}, [][]*batch.Batch{segmenttest.GenerateBatches(random, 300)})
		for _, keys := range keyLists {
			query := bindQuery(t, "SELECT "+keys+", count(*) FROM t GROUP BY "+keys)
			listGroups := func(filter *plan.Predicate) [][]value.Value {
				query.Filter = filter
				reply, err := cluster.runQuery(t, query, "")
				require.NoError(t, err)
				return reply.Rows
			}
			all := listGroups(nil)
			chosen := append(slices.DeleteFunc(slices.Clone(all), func([]value.Value) bool { return random.Uint64N(3) < seed%3 }), all[random.IntN(len(all))])
			divided := slices.Concat(listGroups(restrictToGroups(nil, query.GroupBy, chosen)), listGroups(excludeGroups(nil, query.GroupBy, chosen)))
			slices.SortFunc(divided, compareRows)
			require.Equal(t, all, divided, "seed %d, keys %s", seed, keys)
		}
	}
}
