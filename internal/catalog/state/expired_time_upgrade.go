package state

import (
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// maybeBoundQuarantinedTimes runs in the first command of version 5, and after the restore of an earlier release's backup.
// Those releases did not record why a record was quarantined, so each unaccepted reject counts as just before the cutoff of its commit.
func (tx *transaction) maybeBoundQuarantinedTimes() {
	if tx.version < version5 || tx.HasQuarantinedTimes {
		return
	}
	tx.HasQuarantinedTimes = true
	history := tx.readNameHistory(tx.store)
	for id, t := range tx.tables {
		if len(t.Cutoffs) == 0 || t.isPurged() {
			continue
		}
		for _, rejectsID := range tx.listRejectsTables(history, id) {
			if rejects := tx.tables[rejectsID]; rejects != nil {
				for _, listed := range rejects.entries {
					tx.boundQuarantinedTimes(t, listed.extent)
				}
			}
		}
	}
}

// boundQuarantinedTimes records a time for each load of t that has unaccepted rejects in e.
func (tx *transaction) boundQuarantinedTimes(t *table, e *extent) {
	cutoff := t.getHighestCutoff(e)
	if cutoff == noCutoff {
		return
	}
	for load := range tx.listLoadsWithRejects(t.getID(), e) {
		record := getRecord[loadRecord](tx.store, newLoadKey(t.getID(), load))
		if record == nil || record.Load.RejectCount == 0 || record.Load.AcceptedRejectCount < record.Load.RejectCount {
			tx.recordQuarantinedTime(t, load, cutoff-1)
		}
	}
}

// listLoadsWithRejects returns the loads of owner that have unretracted rejects in e, with "" for the batches without a load.
func (tx *transaction) listLoadsWithRejects(owner schema.TableID, e *extent) map[string]bool {
	hasRejects := map[string]bool{}
	for batch := range tx.listBatches(e) {
		table, load, hasOwner := catalog.ParseRejectsLoadID(batch.load)
		if !hasOwner { // A release before 0.3.0 has stored the batch.
			table, load = owner, batch.load
		}
		if table == owner && e.findRetraction(batch.sequence) == nil {
			hasRejects[load] = true
		}
	}
	return hasRejects
}

// getHighestCutoff returns the highest cutoff of t between the first and the last commit to e.
func (t *table) getHighestCutoff(e *extent) int64 {
	highestCutoff, endTime := int64(noCutoff), e.Time
	for index := len(t.Cutoffs) - 1; index >= 0; index-- {
		period := &t.Cutoffs[index]
		if period.StartTime <= endTime {
			highestCutoff, endTime = max(highestCutoff, period.getCutoff(endTime)), period.StartTime
		}
		if period.StartRevision <= e.FirstCommit {
			break
		}
	}
	return highestCutoff
}
