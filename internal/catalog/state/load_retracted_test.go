package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

func TestRetractedObjectsAreIndexedWhenMigratedImportedOrRetracted(t *testing.T) {
	f, digest := newFixture(t, 2, nil), "01"+strings.Repeat("a", 50)
	attributes := catalog.LoadAttributes{Source: "bucket", Feed: "feed"}
	newPair := func(id string) kv.Pair {
		return kv.Pair{Key: newRetractedLoadKey(f.table, id), Value: wire.Marshal(catalog.Load{ID: id, Offset: 1, Digest: digest, Attributes: attributes})}
	}
	f.store.Put(newPair("migrated").Key, newPair("migrated").Value)
	f.machine.Version = version4
	f.machine.Flush(f.store)
	for isCurrent := false; !isCurrent; {
		isCurrent = migrateKeys(f.store, 1)
	}
	require.NoError(t, f.machine.Restore(f.store))
	for _, pair := range ConvertExportedPair(newPair("imported")) {
		f.store.Put(pair.Key, pair.Value)
	}
	for _, id := range []string{"retracted", "visible"} {
		batch := newLoadBatch(id, 0, 1, &attributes)
		batch.Identity.Load.EndDigest = digest
		require.NotZero(t, f.commitLoadBatch(f.table, batch))
	}
	run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "retracted"})

	listIDs := func(filter catalog.LoadFilter) (ids []string) {
		filter.Tags = []string{loadtag.FormatObjectDigestTag(attributes.Source, loadtag.GetTextHash(digest))}
		for _, load := range listLoads(f.store, f.table, filter) {
			ids = append(ids, load.ID)
		}
		return ids
	}
	require.Equal(t, []string{"visible"}, listIDs(catalog.LoadFilter{}))
	require.Equal(t, []string{"imported", "migrated", "retracted"}, listIDs(catalog.LoadFilter{IsRetracted: true}))
	require.Equal(t, []string{"migrated"}, listIDs(catalog.LoadFilter{IsRetracted: true, AfterID: "imported", Limit: 1}))
}
