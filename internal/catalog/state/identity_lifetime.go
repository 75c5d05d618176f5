package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// isExpired reports whether the record is forgotten for a command of the given version. That of a
// retracted batch outlives catalog.KeyLifetime, so that no retry stores the batch again while its extent exists.
func (r *identityRecord) isExpired(extents map[snapshot.ExtentID]*extent, now int64, version int) bool {
	if !hasElapsed(catalog.KeyLifetime, r.time, now) {
		return false
	}
	e := extents[r.batch.Extent]
	return version < version3 || e == nil || e.findRetraction(r.batch.Sequence) == nil
}

// deletedRetractions keeps the retractions of a deleted extent while an identityRecord can refer to it.
type deletedRetractions struct {
	_           struct{} `cbor:",toarray"`
	Time        int64
	Retractions []retraction
}

func (tx *transaction) keepRetractions(deleted *extent) {
	if tx.version >= version3 && len(deleted.Retractions) > 0 {
		record := deletedRetractions{Time: tx.getIdentityTime(), Retractions: deleted.Retractions}
		tx.store.Put(newKey(retractionsPrefix, uint64(deleted.ID)), wire.Marshal(record))
	}
}

// findRetraction returns the retraction of a committed batch, or nil.
func (c *identityCheck) findRetraction(id catalog.BatchID) *retraction {
	if e := c.extents[id.Extent]; e != nil {
		return e.findRetraction(id.Sequence)
	}
	if deleted := getRecord[deletedRetractions](&c.pending, newKey(retractionsPrefix, uint64(id.Extent))); deleted != nil {
		return (&extent{Retractions: deleted.Retractions}).findRetraction(id.Sequence)
	}
	return nil
}

// recordLegacyIdentitiesEnd must precede each commit to t. The first one of version 3 follows all those of earlier releases.
func (tx *transaction) recordLegacyIdentitiesEnd(t *table) {
	if tx.version < version3 || t.LegacyIdentitiesEnd != nil {
		return
	}
	if t.LegacyIdentitiesEnd = new(int64); t.hasCommits() {
		*t.LegacyIdentitiesEnd = tx.getIdentityTime() + catalog.KeyLifetime.Microseconds()
	}
	tx.saveTable(t)
}

func (t *table) hasLegacyIdentities(lifetimeClock int64) bool {
	if t.LegacyIdentitiesEnd == nil {
		return t.hasCommits()
	}
	return lifetimeClock < *t.LegacyIdentitiesEnd
}

// hasCommits also counts the batches that have been purged.
func (t *table) hasCommits() bool {
	return t.Expiry.Horizon != noHorizon || slices.ContainsFunc(t.entries, func(listed entry) bool { return listed.extent.Totals.BatchCount > 0 })
}
