package state

import (
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// maybeBoundQuarantinedTimes runs in the first command of version 5, and after the restore of an earlier release's backup.
// Those releases did not record why a record was quarantined, so each reject counts as just before the cutoff of its commit.
// It also counts the rejects that they did not.
func (tx *transaction) maybeBoundQuarantinedTimes() {
	if tx.version < version5 || tx.HasQuarantinedTimes {
		return
	}
	tx.HasQuarantinedTimes = true
	history := tx.readNameHistory(tx.store)
	for _, t := range tx.tables {
		if t.isPurged() {
			continue
		}
		tx.countStoredRejects(t, history)
		if len(t.Cutoffs) > 0 {
			tx.boundQuarantinedTimes(t, history)
		}
	}
}

// boundQuarantinedTimes uses the highest cutoff that t has had for the rejects that are no longer stored, whose commits are unknown.
func (tx *transaction) boundQuarantinedTimes(t *table, history nameHistory) {
	recordCutoff := func(load string, cutoff int64) {
		if cutoff != noCutoff {
			tx.recordMissingTime(t, load, cutoff-1)
		}
	}
	highestCutoff, hasStoredRejects := t.getHighestCutoff(0, tx.now), map[string]bool{}
	for _, rejectsID := range tx.listRejectsTables(history, t.getID()) {
		rejects := tx.tables[rejectsID]
		if rejects == nil || rejects.isPurged() || rejects.Expiry.Horizon != noHorizon {
			recordCutoff("", highestCutoff)
		}
		if rejects == nil {
			continue
		}
		for _, listed := range rejects.entries {
			for load := range tx.countRejectsByLoad(t.getID(), listed.extent) {
				hasStoredRejects[load] = true
				recordCutoff(load, t.getHighestCutoff(listed.extent.FirstCommit, listed.extent.Time))
			}
		}
	}
	for _, encoded := range kv.ScanPrefix(tx.store, newLoadKey(t.getID(), "")) {
		if load := decodeRecord[loadRecord](encoded).Load; load.RejectCount > 0 && !hasStoredRejects[load.ID] {
			recordCutoff(load.ID, highestCutoff)
		}
	}
}

// countRejectsByLoad counts the unretracted rejects in e of each load of owner, with "" for the batches without a load.
func (tx *transaction) countRejectsByLoad(owner schema.TableID, e *extent) map[string]uint64 {
	countByLoad := map[string]uint64{}
	for batch := range tx.listBatches(e) {
		table, load, hasOwner := catalog.ParseRejectsLoadID(batch.load)
		if !hasOwner { // A release before 0.3.0 has stored the batch.
			table, load = owner, batch.load
		}
		if table == owner && e.findRetraction(batch.sequence) == nil {
			countByLoad[load] += batch.size.RecordCount
		}
	}
	return countByLoad
}

// getHighestCutoff returns the highest cutoff of t from startRevision until endTime.
func (t *table) getHighestCutoff(startRevision catalog.Revision, endTime int64) int64 {
	highestCutoff := int64(noCutoff)
	for index := len(t.Cutoffs) - 1; index >= 0; index-- {
		period := &t.Cutoffs[index]
		if period.StartTime <= endTime {
			highestCutoff, endTime = max(highestCutoff, period.getCutoff(endTime)), period.StartTime
		}
		if period.StartRevision <= startRevision {
			break
		}
	}
	return highestCutoff
}
