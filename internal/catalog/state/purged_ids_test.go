package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

func TestDigestsOfPurgedIDsAreSweptAfterTheirWindow(t *testing.T) {
	f := newFixture(t, 2, nil)
	extent := f.machine.extents[f.writeExtent(0)]
	windowKey := newNamedKey(idWindowPrefix, extent.Table, extent.Shard)
	idRun := catalog.NewIDRun(catalog.BatchID{Extent: extent.ID}, false)
	tx := &transaction{Machine: f.machine, store: f.store}
	tx.saveIDWindow(windowKey, &catalog.IDWindow{Current: catalog.IDRuns{idRun}})
	digest := make([]byte, catalog.IDDigestBytes)
	run[any](f, &KeepPurgedIDs{Table: extent.Table, Shard: extent.Shard, Run: idRun, Digests: digest, IsComplete: true})
	for _, expectedKeyCount := range []int{3, 3, 2} {
		run[any](f, &Sweep{})
		require.Equal(t, expectedKeyCount, countKeys(f.store, idWindowPrefix))
		reply := FindPurgedIDs(f.store, &catalog.PurgedIDRequest{Table: extent.Table, Shard: extent.Shard, Digests: digest})
		require.Len(t, reply.Stored, expectedKeyCount-2)
		tx.recordIDs(extent, &catalog.IDCommit{StartsGeneration: true})
	}
}
