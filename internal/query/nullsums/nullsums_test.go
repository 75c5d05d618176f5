package nullsums

import (
	"cmp"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

// nullCluster has one task, whose keyCount keys all have NULL sums.
type nullCluster struct{ keyCount, pageCount int }

func (c *nullCluster) ListPages(_ context.Context, requests []PageRequest) ([]Page, error) {
	c.pageCount++
	var page Page
	for number := range int64(c.keyCount) {
		if key := value.NewIntKey(number); !requests[0].After.Valid || key > requests[0].After.Key {
			page.Keys = append(page.Keys, key)
		}
	}
	page.Normalize(cmp.Compare, requests[0].TaskSize)
	return []Page{page}, nil
}

func (*nullCluster) ListKeysWithValues(context.Context, TaskRange, []Candidates) ([][]value.Key, error) {
	return make([][]value.Key, 1), nil
}

func TestSearchWithTiesEndsAfterTwoPagesOfNullSums(t *testing.T) {
	for keyCount, isComplete := range map[int]bool{200: true, 100_000: false} {
		cluster := &nullCluster{keyCount: keyCount}
		results, err := Find(t.Context(), cluster, Query{GroupCount: 1, K: 10, KeepsTies: true, TaskCount: 1, MaxKeyCount: 1000})
		require.NoError(t, err)
		require.Equal(t, isComplete, results[0].IsComplete)
		require.Equal(t, 2, cluster.pageCount)
	}
}

func TestSearchWithTiesListsAllNullSumsThatFitIntoItsLargestPage(t *testing.T) {
	cluster := &nullCluster{keyCount: 5000}
	results, err := Find(t.Context(), cluster, Query{GroupCount: 1, K: 10, KeepsTies: true, TaskCount: 1, MaxKeyCount: 10_000})
	require.NoError(t, err)
	require.True(t, results[0].IsComplete)
	require.Len(t, results[0].Keys, cluster.keyCount)
	require.Equal(t, 2, cluster.pageCount)
}
