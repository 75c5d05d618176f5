package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestBatchRetractedAfterItsKeyExpiredStaysRefused(t *testing.T) {
	for _, name := range []string{"key", "content", "content in shard"} {
		t.Run(name, func(t *testing.T) {
			f, newIdentity := newFixture(t, 2, nil), identityMakers[name]
			f.writeIdentities(newIdentity(1, 1))
			original, recordTime := f.checkIdentity(newIdentity(1, 1)).Original, f.now
			f.advanceUptime(catalog.KeyLifetime)
			run[any](f, &Sweep{})
			require.Zero(t, countKeys(f.store, identityPrefix))
			f.restoreBackup(0)
			run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: original})
			run[any](f, &Sweep{})
			f.restart(t)
			require.Contains(t, f.checkIdentity(newIdentity(2, 1)).Reason, "was retracted")
			require.NoError(t, f.checkRefusal(newIdentity(1, 1), recordTime))
			require.Equal(t, catalog.New, f.checkIdentity(newIdentity(2, 2)).Outcome)

			f.deleteAllExtents()
			run[any](f, &Sweep{})
			require.Zero(t, countKeys(f.store, fingerprintPrefix)+countKeys(f.store, retractedRequestPrefix))
		})
	}
}

func TestLateRetractionRefusesOnlyTheRequestOfItsBatch(t *testing.T) {
	const batchCount = 10 * fingerprintsPerKey
	f := newFixture(t, 2, nil)
	extent, identities := f.openExtent(0).Extent, make([]catalog.Identity, batchCount)
	for index := range identities {
		if index%5 != 0 { // The others have no fingerprint.
			identities[index] = catalog.NewKeyIdentity(fmt.Sprint(index), [16]byte{1}).WithRequestDigest([16]byte{1})
		}
		require.Equal(t, catalog.Committed, f.commit(extent, snapshot.Sequence(index), catalog.BatchSummary{Identity: identities[index], RecordCount: 1}).Status)
	}
	require.Less(t, float64(countBytes(f.store, fingerprintPrefix))/batchCount, 8.3)
	f.advanceUptime(catalog.KeyLifetime)
	for index := 0; index < batchCount; index += 3 {
		run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: catalog.BatchID{Extent: extent, Sequence: snapshot.Sequence(index)}})
	}
	run[any](f, &Sweep{})
	for index, identity := range identities {
		require.Equal(t, index%3 == 0 && index%5 != 0, f.checkIdentity(identity).Outcome == catalog.Conflict, "batch %d", index)
	}
}

func TestLegacyBatchRetractedAfterItsKeyExpiredStaysRefused(t *testing.T) {
	for _, name := range []string{"key", "content", "content in shard"} {
		t.Run(name, func(t *testing.T) {
			f, newIdentity := newFixture(t, 2, nil), identityMakers[name]
			f.writeLegacyIdentity(newIdentity(1, 0))
			original, recordTime := f.checkIdentity(newIdentity(1, 0)).Original, f.now
			f.advanceUptime(catalog.KeyLifetime)
			run[any](f, &Sweep{})
			require.Zero(t, countKeys(f.store, identityPrefix))
			require.Equal(t, catalog.New, f.checkIdentity(newIdentity(1, 1)).Outcome)
			f.restoreBackup(0)
			run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: original})
			f.restart(t)
			require.Contains(t, f.checkIdentity(newIdentity(1, 1)).Reason, "was retracted")
			require.NoError(t, f.checkRefusal(newIdentity(1, 1), recordTime))
			require.Equal(t, catalog.New, f.checkIdentity(catalog.NewContentIdentity([16]byte{1}, "other").WithRequestDigest([16]byte{1})).Outcome)
		})
	}
}

func TestLateRetractionRefusesOnlyTheKeyOfItsLegacyBatch(t *testing.T) {
	f := newFixture(t, 2, nil)
	group := &catalog.Group{Extent: f.openExtent(0).Extent}
	for index := range 3 * fingerprintsPerKey {
		group.Batches = append(group.Batches, catalog.BatchSummary{Identity: catalog.NewKeyIdentity(fmt.Sprint(index), [16]byte{1}), RecordCount: 1})
	}
	require.NoError(t, f.applyVersion2(0, &CommitGroups{Groups: []*catalog.Group{group}}).err)
	f.advanceUptime(catalog.KeyLifetime)
	run[any](f, &Sweep{})
	require.Zero(t, countKeys(f.store, identityPrefix))
	for index := 0; index < len(group.Batches); index += 3 {
		run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: catalog.BatchID{Extent: group.Extent, Sequence: snapshot.Sequence(index)}})
	}
	for index, batch := range group.Batches {
		require.Equal(t, index%3 == 0, f.checkIdentity(batch.Identity.WithRequestDigest([16]byte{1})).Outcome == catalog.Conflict, "batch %d", index)
	}
}
