package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/test/simcluster"
)

func TestRepairOfAnExtentOfRelease010DependsOnTheDigestOfTheCopy(t *testing.T) {
	const extent, confirmedToken, lostToken = 1, 0xa1, 0xb1
	for name, test := range map[string]struct {
		// The catalog's extent has the batches with the labels 0 and 1.
		localLabels []int
		localToken  snapshot.Token
		isConfirmed bool
		// hasOneWitness means that the confirmation is not final.
		hasOneWitness bool
		isRefused     bool
		// expectedLabels is what the copy has afterwards.
		expectedLabels    []int
		expectedCopyCount int
	}{
		"unconfirmed and longer":              {localLabels: []int{3, 4, 5}, expectedLabels: []int{3, 4, 5}, expectedCopyCount: 1},
		"unconfirmed and short":               {localLabels: []int{0}, expectedLabels: []int{0, 1}, expectedCopyCount: 1},
		"unconfirmed, short and with a token": {localLabels: []int{3}, localToken: lostToken, isRefused: true, expectedLabels: []int{3}, expectedCopyCount: 1},
		"confirmed and equal":                 {localLabels: []int{0, 1}, localToken: lostToken, isConfirmed: true, expectedLabels: []int{0, 1}, expectedCopyCount: 1},
		"confirmed and different":             {localLabels: []int{3, 4}, isConfirmed: true, expectedLabels: []int{0, 1}, expectedCopyCount: 2},
		"different from the only witness":     {localLabels: []int{3, 4}, isConfirmed: true, hasOneWitness: true, expectedLabels: []int{3, 4}, expectedCopyCount: 1},
		"confirmed and short":                 {localLabels: []int{3}, isConfirmed: true, expectedLabels: []int{0, 1}, expectedCopyCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
				time.Sleep(time.Second) // The workers have received their first lists, so they offer no copy below.
				addCopy := func(worker int, token snapshot.Token, labels ...int) *store.Store {
					group := &store.Group{Extent: extent, Token: token}
					for _, label := range labels {
						group.Batches = append(group.Batches, batch.Encode(storetest.NewBatch(label, time.Unix(0, 0))))
					}
					require.NoError(t, c.Workers[worker].GetStore().Append(t.Context(), group))
					return c.Workers[worker].GetStore()
				}
				assignment := &catalog.Assignment{Extent: extent, BatchCount: 2, Sources: []rpc.Peer{simcluster.NewPeer("w1")}, Comparison: new(catalog.Comparison)}
				if test.isConfirmed {
					assignment.Token = confirmedToken
				}
				local, source := addCopy(0, test.localToken, test.localLabels...), addCopy(1, assignment.Token, 0, 1)
				if test.isConfirmed {
					digest, err := source.ComputeRowDigest(t.Context(), assignment.GetBatches(), 0)
					require.NoError(t, err)
					assignment.Comparison.Digest, assignment.Comparison.IsFinal = &digest, !test.hasOneWitness
				}
				err := replicaStorage{c.Workers[0]}.FetchExtent(t.Context(), assignment)
				require.Equal(t, test.isRefused, err != nil, "error: %v", err)
				identity, _ := local.FindIdentity(extent)
				require.Equal(t, test.isConfirmed && !test.hasOneWitness, identity.Token == confirmedToken)
				require.Contains(t, []snapshot.Token{confirmedToken, test.localToken}, identity.Token)
				labels, err := storetest.ReadLabels(local, identity.GetPrefix(snapshot.Sequence(len(test.expectedLabels))))
				require.NoError(t, err)
				require.Equal(t, storetest.ListLabels(test.expectedLabels...), labels)
				require.Len(t, local.ListCopies(), test.expectedCopyCount)
			})
		})
	}
}
