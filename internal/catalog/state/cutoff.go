package state

import (
	"math"
	"sort"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// noCutoff is the cutoff of a table that keeps every record.
const noCutoff = math.MinInt64

// cutoffPeriod defines a table's cutoff from one revision until the next period. The cutoff is a function of a
// snapshot's time, so it advances without any command, and a snapshot stores nothing for it.
// It never decreases within a period. All times are microseconds since the Unix epoch.
type cutoffPeriod struct {
	_             struct{} `cbor:",toarray"`
	StartRevision catalog.Revision
	StartTime     int64
	// MinCutoff is the lower bound of the cutoff, which stays there if Retention is 0.
	MinCutoff int64
	Retention time.Duration
	// OldestTime is the oldest time that the table has ever held, up to the end of the period. A commit within
	// the period is never before the cutoff, so it cannot change whether OldestTime is before an earlier cutoff.
	OldestTime int64
}

func (p *cutoffPeriod) getCutoff(now int64) int64 {
	if p.Retention == 0 {
		return p.MinCutoff
	}
	return max(p.MinCutoff, subtractRetention(now, p.Retention))
}

// subtractRetention rounds down to a second, so that users can type the cutoff into a query.
func subtractRetention(now int64, retention time.Duration) int64 {
	return time.UnixMicro(now).Add(-retention).Truncate(time.Second).UnixMicro()
}

// getCutoff returns the time before which the table refuses records at time now, or noCutoff.
func (t *table) getCutoff(now int64) int64 {
	if len(t.Cutoffs) == 0 {
		return noCutoff
	}
	return t.Cutoffs[len(t.Cutoffs)-1].getCutoff(now)
}

// findCutoffPeriod returns the period of a snapshot, or nil if the table had never had a retention.
func (t *table) findCutoffPeriod(taken catalog.Snapshot) *cutoffPeriod {
	end := sort.Search(len(t.Cutoffs), func(index int) bool { return t.Cutoffs[index].StartRevision > catalog.Revision(taken.ID) })
	if end == 0 {
		return nil
	}
	return &t.Cutoffs[end-1]
}

// getRetainedSince returns the cutoff of a snapshot, or nil if no record was before it.
func (t *table) getRetainedSince(taken catalog.Snapshot) *int64 {
	period := t.findCutoffPeriod(taken)
	if period == nil {
		return nil
	}
	if cutoff := period.getCutoff(taken.Time); period.OldestTime < cutoff {
		return &cutoff
	}
	return nil
}

// getFinalCutoff returns the time before which every record has been expired ever since undoStart.
func (t *table) getFinalCutoff(undoStart int64) int64 {
	finalCutoff := int64(math.MaxInt64)
	for index := len(t.Cutoffs) - 1; index >= 0; index-- {
		period := &t.Cutoffs[index]
		finalCutoff = min(finalCutoff, period.getCutoff(max(period.StartTime, undoStart)))
		if period.StartTime <= undoStart {
			return finalCutoff
		}
	}
	return noCutoff
}

// startCutoffPeriod applies a change of the table's retention, of the time, or of its confirmation.
// The cutoff can go back as far as t.PurgedBefore, and goes forward only while the time is confirmed.
func (tx *transaction) startCutoffPeriod(t *table, previousCutoff int64) {
	period := cutoffPeriod{StartRevision: tx.Revision, StartTime: tx.now, MinCutoff: t.getPurgedBefore(), OldestTime: t.getOldestTime()}
	if retention := t.Definition.Retention; retention > 0 {
		period.MinCutoff = max(period.MinCutoff, min(previousCutoff, subtractRetention(tx.now, retention)))
		if tx.HasConfirmedTime {
			period.Retention = retention
		}
	}
	t.Cutoffs = append(t.Cutoffs, period)
	tx.saveTable(t)
	if period.getCutoff(tx.now) < previousCutoff {
		// A later commit to a restored extent would change its newest time, and so whether earlier snapshots exclude it.
		tx.sealExtentsOfTable(t)
	}
}

func (t *table) getOldestTime() int64 {
	if len(t.Cutoffs) > 0 {
		return t.Cutoffs[len(t.Cutoffs)-1].OldestTime
	}
	oldestTime := int64(math.MaxInt64)
	if t.Expiry.Horizon != noHorizon {
		oldestTime = t.Expiry.Horizon
	}
	for _, listed := range t.entries {
		if e := listed.extent; e.Totals.BatchCount > 0 {
			oldestTime = min(oldestTime, e.Totals.MinTime, e.getNewestTime())
		}
	}
	return oldestTime
}

// recordCommitTime maintains OldestTime. A group without a time counts from its commit.
func (tx *transaction) recordCommitTime(t *table, group *catalog.Group) {
	oldestTime := group.MinTime
	if group.MinTime > group.MaxTime {
		oldestTime = tx.now
	}
	if len(t.Cutoffs) > 0 && oldestTime < t.getOldestTime() {
		t.Cutoffs[len(t.Cutoffs)-1].OldestTime = oldestTime
		tx.saveTable(t)
	}
}

// addCutoff tells the writer of New batches from which time the table accepts records.
func addCutoff(results []catalog.IdentityCheckResult, cutoff int64) []catalog.IdentityCheckResult {
	for index := range results {
		if results[index].Outcome == catalog.New && cutoff != noCutoff {
			results[index].Cutoff = &cutoff
		}
	}
	return results
}

// AddCutoff completes the check results of batches of a table, as a commit at time now would.
func (m *Machine) AddCutoff(results []catalog.IdentityCheckResult, id schema.TableID, now int64) []catalog.IdentityCheckResult {
	if t := m.tables[id]; t != nil {
		return addCutoff(results, t.getCutoff(now))
	}
	return results
}
