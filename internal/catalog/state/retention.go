package state

import (
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// noHorizon is the horizon of a table none of whose timestamps has expired.
	noHorizon = math.MinInt64
	// maxPlannedCount bounds the extents in one planned command.
	maxPlannedCount = 2_000
	// abandonedExtentAge is the age at which an open extent without batches is sealed.
	abandonedExtentAge = time.Hour
)

// revisionSpan is the revisions with Start <= revision < End.
type revisionSpan struct {
	_          struct{} `cbor:",toarray"`
	Start, End catalog.Revision
}

// expiry summarizes the expired extents of a table, so that their records can be deleted.
type expiry struct {
	_ struct{} `cbor:",toarray"`
	// Horizon is their highest MaxTime.
	Horizon int64
	// Partial is the snapshots that contain one of them, as ascending, disjoint spans.
	Partial []revisionSpan
}

func (x *expiry) addExtent(e *extent) {
	x.Horizon = max(x.Horizon, e.Totals.MaxTime)
	span := revisionSpan{Start: e.FirstCommit, End: e.ExpiredAt}
	for last := len(x.Partial) - 1; last >= 0 && x.Partial[last].End >= span.Start; last-- {
		span.Start = min(span.Start, x.Partial[last].Start)
		x.Partial = x.Partial[:last]
	}
	x.Partial = append(x.Partial, span)
}

func (x *expiry) getLoss(revision catalog.Revision) loss {
	isPartial := slices.ContainsFunc(x.Partial, func(span revisionSpan) bool { return span.Start <= revision && revision < span.End })
	return loss{Horizon: x.Horizon, IsPartial: isPartial}
}

func (e *extent) isRetainedAt(revision catalog.Revision) bool {
	return e.ExpiredAt == 0 || revision < e.ExpiredAt
}

// isDue reports whether all records of e are older than the table's retention.
// Without a timestamp, the time of the last commit counts.
func (t *table) isDue(e *extent, now int64) bool {
	newestTime := e.Totals.MaxTime
	if e.Totals.MinTime > e.Totals.MaxTime {
		newestTime = e.Time
	}
	retention := t.Definition.Retention
	return retention > 0 && e.ExpiredAt == 0 && e.Totals.BatchCount > 0 && hasElapsed(retention, newestTime, now)
}

// expireExtent removes e from later snapshots. Its copies remain until PurgeExtents.
func (tx *transaction) expireExtent(e *extent) {
	tx.sealExtent(e)
	if e.Totals.BatchCount == 0 || e.ExpiredAt != 0 {
		return
	}
	e.ExpiredAt, e.Time = tx.Revision, tx.now
	t := tx.tables[e.Table]
	t.Expiry.addExtent(e)
	tx.saveTable(t)
	tx.finishChange(e)
}

// ExpireExtents expires those of Extents that are due.
type ExpireExtents struct {
	Extents []snapshot.ExtentID `cbor:"1,keyasint"`
}

func (c *ExpireExtents) apply(tx *transaction) (any, error) {
	for _, id := range c.Extents {
		if e := tx.extents[id]; e != nil && tx.tables[e.Table].isDue(e, tx.now) {
			tx.expireExtent(e)
		}
	}
	return nil, nil
}

// PurgeExtents deletes those of Extents that have expired and that no pin holds.
// The proposer makes sure that no running query needs them.
type PurgeExtents struct {
	Extents []snapshot.ExtentID `cbor:"1,keyasint"`
}

func (c *PurgeExtents) apply(tx *transaction) (any, error) {
	for _, id := range c.Extents {
		if e := tx.extents[id]; e != nil && tx.isPurgeable(e) {
			tx.removeExtent(e)
		}
	}
	return nil, nil
}

func (m *Machine) isPurgeable(e *extent) bool { return e.ExpiredAt != 0 && m.findHoldingPin(e) == nil }

// ExpiredExtent is an extent that only queries on snapshots before ExpiredAt can still need.
type ExpiredExtent struct {
	ID         snapshot.ExtentID
	ExpiredAt  catalog.Revision
	ExpiryTime time.Time
}

// RetentionPlan lists extents by the command that is due for them.
type RetentionPlan struct {
	Seal, Expire []snapshot.ExtentID
	Purge        []ExpiredExtent
}

// PlanRetention returns the next steps of retention at time now.
func (m *Machine) PlanRetention(now time.Time) (plan RetentionPlan) {
	for t, e := range m.listAllExtents() {
		switch {
		case e.Totals.BatchCount == 0 && hasElapsed(abandonedExtentAge, e.Time, now.UnixMicro()):
			plan.Seal = append(plan.Seal, e.ID)
		case t.isDue(e, now.UnixMicro()):
			plan.Expire = append(plan.Expire, e.ID)
		case m.isPurgeable(e):
			plan.Purge = append(plan.Purge, ExpiredExtent{ID: e.ID, ExpiredAt: e.ExpiredAt, ExpiryTime: time.UnixMicro(e.Time)})
		}
	}
	return RetentionPlan{Seal: limitPlan(plan.Seal), Expire: limitPlan(plan.Expire), Purge: limitPlan(plan.Purge)}
}

func limitPlan[Element any](elements []Element) []Element {
	return elements[:min(len(elements), maxPlannedCount)]
}
