package state

import (
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Data leaves a table in three steps:
//
//  1. A record expires when the table's cutoff passes it (cutoff.go). Later snapshots exclude it, but a longer retention restores it.
//  2. An extent is purged once all its records have been expired for catalog.UndoPeriod, or on request (purge.go). That is final.
//  3. A purged extent is deleted from the catalog, and then by the workers, once no pin or running query needs it.

// noHorizon is the horizon of a table none of whose timestamps has been purged.
const noHorizon = math.MinInt64

// SetRetention sets how long a table keeps its records; 0 keeps them indefinitely. It returns a catalog.RetentionChange.
type SetRetention struct {
	Table     string        `cbor:"1,keyasint"`
	Retention time.Duration `cbor:"2,keyasint"`
}

func (c *SetRetention) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	if c.Retention < 0 {
		return nil, errcode.New(errcode.InvalidInput, "retention %s of table %q is negative", c.Retention, c.Table)
	}
	change := catalog.RetentionChange{PreviousRetention: t.Definition.Retention, IsExpiryStopped: !tx.HasConfirmedTime}
	t.FollowsRetention = false
	tx.defineRetention(t, c.Retention)
	if tx.version == version1 {
		return nil, nil
	}
	change.Before = tx.takeSnapshot().ID
	tx.Revision++
	tx.startCutoffPeriod(t, t.getCutoff(tx.now))
	tx.propagateRetention(t)
	after := tx.takeSnapshot()
	change.After, change.RetainedSince = after.ID, t.getRetainedSince(after)
	return change, nil
}

func (tx *transaction) sealExtentsOfTable(t *table) {
	for _, listed := range t.entries {
		tx.sealExtent(listed.extent)
	}
}

// getNewestTime returns the time that decides when the whole of e expires:
// that of its newest record, or of its last commit if no record has a time.
func (e *extent) getNewestTime() int64 {
	if e.Totals.MinTime > e.Totals.MaxTime {
		return e.Time
	}
	return e.Totals.MaxTime
}

// isExpired reports whether e has batches, and cutoff excludes all of them.
func (e *extent) isExpired(cutoff int64) bool {
	return e.Totals.BatchCount > 0 && e.getNewestTime() < cutoff
}

// removeExpiredExtents returns the versions that cutoff does not exclude as a whole. It does not modify versions.
func (m *Machine) removeExpiredExtents(versions []*snapshot.Extent, cutoff int64) []*snapshot.Extent {
	isExpired := func(version *snapshot.Extent) bool {
		if version.MinTime > version.MaxTime {
			// An expired extent takes no commit, so a later commit proves that it had not expired.
			return m.extents[version.ID].Time < cutoff
		}
		return version.MaxTime < cutoff
	}
	if !slices.ContainsFunc(versions, isExpired) {
		return versions
	}
	return slices.DeleteFunc(slices.Clone(versions), isExpired)
}

// revisionSpan is the revisions with Start <= revision < End.
type revisionSpan struct {
	_          struct{} `cbor:",toarray"`
	Start, End catalog.Revision
}

func containsRevision(spans []revisionSpan, revision catalog.Revision) bool {
	return slices.ContainsFunc(spans, func(span revisionSpan) bool { return span.Start <= revision && revision < span.End })
}

// purgeSummary describes the purged extents of a table, so that their catalog records can be deleted.
type purgeSummary struct {
	_ struct{} `cbor:",toarray"`
	// Horizon is their highest MaxTime.
	Horizon int64
	// Partial is the snapshots that contain one of them, as ascending, disjoint spans.
	Partial []revisionSpan
}

func (s *purgeSummary) addExtent(e *extent) {
	s.Horizon = max(s.Horizon, e.Totals.MaxTime)
	span := revisionSpan{Start: e.FirstCommit, End: e.ExpiredAt}
	for last := len(s.Partial) - 1; last >= 0 && s.Partial[last].End >= span.Start; last-- {
		span.Start = min(span.Start, s.Partial[last].Start)
		s.Partial = s.Partial[:last]
	}
	s.Partial = append(s.Partial, span)
}

func (e *extent) isRetainedAt(revision catalog.Revision) bool {
	return e.ExpiredAt == 0 || revision < e.ExpiredAt
}
