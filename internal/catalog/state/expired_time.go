package state

import (
	"math"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A record that the cutoff has refused or quarantined makes its table incomplete up to a missing time, whatever the retention becomes.
// That ends when an operator accepts the time, or when the load of a quarantined record is replaced or retracted.

// maxCutoffLead exceeds the margin by which a loader anticipates the cutoff when it quarantines records.
const maxCutoffLead = 10 * time.Minute

// newMissingTimeKey is that of the newest missing time of the snapshots from start on. It sorts the latest snapshot first.
func newMissingTimeKey(table schema.TableID, start catalog.Revision) []byte {
	return newKey(missingTimePrefix, uint64(table), 0, ^uint64(start))
}

// newLoadMissingTimeKey is that of the newest missing time of a load. The empty ID stands for refusals and for the batches without a load.
func newLoadMissingTimeKey(table schema.TableID, load string) []byte {
	return append(newKey(missingTimePrefix, uint64(table), 1), load...)
}

// findMissingTime returns that of the snapshot at revision, or the latest one for math.MaxUint64. It returns noHorizon if there is none.
func findMissingTime(store kv.Reader, t *table, revision catalog.Revision) int64 {
	if len(t.Cutoffs) > 0 {
		for _, encoded := range store.Scan(newMissingTimeKey(t.getID(), revision), newLoadMissingTimeKey(t.getID(), "")) {
			return *decodeRecord[int64](encoded)
		}
	}
	return noHorizon
}

// setMissingTime changes no existing snapshot. The changes between two snapshots share one record.
func (tx *transaction) setMissingTime(t *table, missingTime int64) {
	if missingTime != findMissingTime(tx.store, t, math.MaxUint64) {
		tx.store.Put(newMissingTimeKey(t.getID(), tx.LastSnapshot+1), wire.Marshal(missingTime))
	}
}

// boundExpiredTime returns the load and the missing time to record for report at time now, or noHorizon if t has never had a cutoff.
func (t *table) boundExpiredTime(report *catalog.ExpiredTimeReport, now int64) (load string, missingTime int64) {
	highestCutoff := t.getHighestCutoff(0, now)
	if highestCutoff == noCutoff {
		return "", noHorizon
	}
	if report.IsQuarantined {
		return report.Load, min(report.Time, now, highestCutoff+maxCutoffLead.Microseconds())
	}
	// The records after the first refused one are unknown, so any time before the cutoff may be missing.
	if cutoff := t.getCutoff(now); report.Time < cutoff {
		return "", cutoff - 1
	}
	return "", highestCutoff - 1 // The retention was lengthened after the refusal.
}

func isNewMissingTime(store kv.Reader, t *table, load string, missingTime int64) bool {
	recorded := getRecord[int64](store, newLoadMissingTimeKey(t.getID(), load))
	return missingTime != noHorizon && (recorded == nil || missingTime > *recorded)
}

// IsNewExpiredTime reports whether report would raise a missing time at time now.
func (m *Machine) IsNewExpiredTime(store kv.Reader, report *catalog.ExpiredTimeReport, now int64) bool {
	t := m.tablesByName[report.Table]
	if t == nil {
		return false
	}
	load, missingTime := t.boundExpiredTime(report, now)
	return isNewMissingTime(store, t, load, missingTime)
}

// RecordExpiredTime records a time that the cutoff has kept out of a table. It ignores an unknown table, and has no result.
type RecordExpiredTime struct {
	Report catalog.ExpiredTimeReport `cbor:"1,keyasint"`
}

func (c *RecordExpiredTime) apply(tx *transaction) (any, error) {
	if t := tx.tablesByName[c.Report.Table]; t != nil {
		load, missingTime := t.boundExpiredTime(&c.Report, tx.now)
		tx.recordMissingTime(t, load, missingTime)
	}
	return nil, nil
}

func (tx *transaction) recordMissingTime(t *table, load string, missingTime int64) {
	if isNewMissingTime(tx.store, t, load, missingTime) {
		tx.store.Put(newLoadMissingTimeKey(t.getID(), load), wire.Marshal(missingTime))
		tx.setMissingTime(t, max(missingTime, findMissingTime(tx.store, t, math.MaxUint64)))
	}
}

// clearMissingTimes deletes the times that isCleared selects.
func (tx *transaction) clearMissingTimes(t *table, isCleared func(load string, missingTime int64) bool) {
	prefix, newestTime := newLoadMissingTimeKey(t.getID(), ""), int64(noHorizon)
	for key, encoded := range kv.ScanPrefix(tx.store, prefix) {
		if missingTime := *decodeRecord[int64](encoded); isCleared(string(key[len(prefix):]), missingTime) {
			tx.store.Delete(key)
		} else {
			newestTime = max(newestTime, missingTime)
		}
	}
	tx.setMissingTime(t, newestTime)
}

// retractQuarantinedTime follows the retraction of a load, which includes its replacement.
func (tx *transaction) retractQuarantinedTime(t *table, load string) {
	if tx.store.Get(newLoadMissingTimeKey(t.getID(), load)) != nil {
		tx.clearMissingTimes(t, func(other string, _ int64) bool { return other == load })
	}
}
