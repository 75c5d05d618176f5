package state

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// readStoredPairs returns the whole durable state of the catalog.
func (f *fixture) readStoredPairs() map[string]string {
	f.machine.Flush(f.store)
	pairs := map[string]string{}
	for key, encoded := range kv.ScanPrefix(f.store, nil) {
		pairs[string(key)] = string(encoded)
	}
	return pairs
}

// A batch without a RequestDigest is one of a release before 0.3.0. No comparison with the catalog can then detect a copy with other values.
func TestCatalogsOfDifferentRecordsAreEqualAfterTheKeyLifetime(t *testing.T) {
	var pairsBefore, pairsAfter [2]map[string]string
	for index := range pairsBefore {
		f := newFixture(t, 2, nil)
		summary := catalog.BatchSummary{RecordCount: 1, RawBytes: 16, Identity: catalog.NewKeyIdentity("key", [16]byte{byte(index + 1)})}
		require.Equal(t, catalog.Committed, f.commit(f.openExtent(0).Extent, 0, summary).Status)
		pairsBefore[index] = f.readStoredPairs()
		f.now = f.now.Add(2 * catalog.KeyLifetime)
		f.enforceRetention()
		run[any](f, &Sweep{})
		pairsAfter[index] = f.readStoredPairs()
		require.Len(t, f.getView(f.takeSnapshot()).Manifest.Extents, 1)
	}
	require.False(t, maps.Equal(pairsBefore[0], pairsBefore[1]))
	require.Equal(t, pairsAfter[0], pairsAfter[1])
}
