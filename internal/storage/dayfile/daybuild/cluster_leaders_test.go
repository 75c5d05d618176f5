package daybuild_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// By their weights alone, all keys of this extent would be in the last two tiers.
func TestLeadersOfEachClusterAreInAHeavierTier(t *testing.T) {
	const url, customer, customerCount, leaderCount, leaderTier = 3, 5, 4, 5, 5
	records := batch.New(&schema.Table{Columns: []schema.Column{segmenttest.Columns[url-1], segmenttest.Columns[customer-1]}})
	for owner := range customerCount {
		for key := range 300 {
			recordCount := 2
			if key < leaderCount {
				recordCount = 3
			}
			for range recordCount {
				records.Vectors[0].AppendText(fmt.Appendf(nil, "/%d/%d", owner, key))
				records.Vectors[1].AppendText(fmt.Append(nil, owner))
				records.RowCount++
			}
		}
	}
	options := dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{url: dayfile.KeyRole, customer: dayfile.ClusterRole}
	file := dayfiletest.Build(t, dayfiletest.BuildSegments(t, rand.New(rand.NewPCG(1, 1)), []*batch.Batch{records}), nil, options)
	expected := dayfile.Tier{KeyCount: customerCount * leaderCount, RecordCount: 3 * customerCount * leaderCount}
	require.Equal(t, expected, file.FindSource(url).Tiers[leaderTier], "keys that tie at the end of a cluster's list stay in their tier")
}
