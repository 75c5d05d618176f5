package state

import (
	"math"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The cutoff keeps records out of a table in two ways:
//
//   - A quarantined record is acknowledged, so the table is incomplete up to its time, whatever the retention becomes.
//     That ends when its load is replaced or retracted, or when an operator accepts the rejects.
//   - A refused record remains its sender's. It fails only a time window that starts before both the record and the cutoff.

// missingTimes has the newest times of the records that the cutoff has kept out of a table, or noHorizon.
type missingTimes struct {
	_                    struct{} `cbor:",toarray"`
	Quarantined, Refused int64
}

// newMissingTimesKey sorts the latest snapshot first. The record applies from the snapshot at start on.
func newMissingTimesKey(table schema.TableID, start catalog.Revision) []byte {
	return newKey(missingTimePrefix, uint64(table), 0, ^uint64(start))
}

// newQuarantinedTimeKey is that of the newest quarantined time of a load. The empty ID stands for the batches without a load.
func newQuarantinedTimeKey(table schema.TableID, load string) []byte {
	return append(newKey(missingTimePrefix, uint64(table), 1), load...)
}

// findMissingTimes returns those of the snapshot at revision, or the latest ones for math.MaxUint64.
func findMissingTimes(store kv.Reader, t *table, revision catalog.Revision) missingTimes {
	if len(t.Cutoffs) > 0 {
		for _, encoded := range store.Scan(newMissingTimesKey(t.getID(), revision), newQuarantinedTimeKey(t.getID(), "")) {
			return *decodeRecord[missingTimes](encoded)
		}
	}
	return missingTimes{Quarantined: noHorizon, Refused: noHorizon}
}

// updateMissingTimes changes no existing snapshot. The changes between two snapshots share one record.
func (tx *transaction) updateMissingTimes(t *table, update func(*missingTimes)) {
	previous := findMissingTimes(tx.store, t, math.MaxUint64)
	updated := previous
	update(&updated)
	if updated != previous {
		tx.store.Put(newMissingTimesKey(t.getID(), tx.LastSnapshot+1), wire.Marshal(updated))
	}
}

// IsNewExpiredTime reports whether report has a newer time than the catalog has recorded.
func (m *Machine) IsNewExpiredTime(store kv.Reader, report *catalog.ExpiredTimeReport) bool {
	t := m.tablesByName[report.Table]
	if t == nil || len(t.Cutoffs) == 0 {
		return false
	}
	if !report.IsQuarantined {
		return report.Time > findMissingTimes(store, t, math.MaxUint64).Refused
	}
	recorded := getRecord[int64](store, newQuarantinedTimeKey(t.getID(), report.Load))
	return recorded == nil || report.Time > *recorded
}

// RecordExpiredTime records a time that the cutoff has kept out of a table. It ignores an unknown table, and has no result.
type RecordExpiredTime struct {
	Report catalog.ExpiredTimeReport `cbor:"1,keyasint"`
}

func (c *RecordExpiredTime) apply(tx *transaction) (any, error) {
	report := c.Report
	report.Time = min(report.Time, tx.now) // No cutoff is in the future.
	if !tx.IsNewExpiredTime(tx.store, &report) {
		return nil, nil
	}
	t := tx.tablesByName[report.Table]
	if report.IsQuarantined {
		tx.recordQuarantinedTime(t, report.Load, report.Time)
	} else {
		tx.updateMissingTimes(t, func(times *missingTimes) { times.Refused = report.Time })
	}
	return nil, nil
}

func (tx *transaction) recordQuarantinedTime(t *table, load string, recordTime int64) {
	key := newQuarantinedTimeKey(t.getID(), load)
	if recorded := getRecord[int64](tx.store, key); recorded == nil || recordTime > *recorded {
		tx.store.Put(key, wire.Marshal(recordTime))
		tx.updateMissingTimes(t, func(times *missingTimes) { times.Quarantined = max(times.Quarantined, recordTime) })
	}
}

// clearQuarantinedTimes deletes the times of the loads that isCleared selects.
func (tx *transaction) clearQuarantinedTimes(t *table, isCleared func(load string) bool) {
	prefix, newestTime := newQuarantinedTimeKey(t.getID(), ""), int64(noHorizon)
	for key, encoded := range kv.ScanPrefix(tx.store, prefix) {
		if isCleared(string(key[len(prefix):])) {
			tx.store.Delete(key)
		} else {
			newestTime = max(newestTime, *decodeRecord[int64](encoded))
		}
	}
	tx.updateMissingTimes(t, func(times *missingTimes) { times.Quarantined = newestTime })
}

// retractQuarantinedTime follows the retraction of a load, which includes its replacement.
func (tx *transaction) retractQuarantinedTime(t *table, load string) {
	if tx.store.Get(newQuarantinedTimeKey(t.getID(), load)) != nil {
		tx.clearQuarantinedTimes(t, func(other string) bool { return other == load })
	}
}

// acceptMissingTimes follows the update of the loads' AcceptedRejectCount.
func (tx *transaction) acceptMissingTimes(t *table, acceptance *catalog.RejectAcceptance) {
	tx.clearQuarantinedTimes(t, func(load string) bool {
		_, isListed := acceptance.CountByLoad[load]
		record := getRecord[loadRecord](tx.store, newLoadKey(t.getID(), load))
		if record == nil {
			return acceptance.IncludesExpired
		}
		return (isListed || acceptance.IncludesExpired) && record.Load.AcceptedRejectCount == record.Load.RejectCount && len(record.HiddenRejects) == 0
	})
	if acceptance.IncludesExpired {
		tx.updateMissingTimes(t, func(times *missingTimes) { times.Refused = noHorizon })
	}
}
