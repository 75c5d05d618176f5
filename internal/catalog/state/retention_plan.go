package state

import (
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// maxPlannedCount bounds the extents in one planned command.
	maxPlannedCount = 2_000
	// abandonedExtentAge is the age at which an open extent without batches is sealed.
	abandonedExtentAge = time.Hour
)

// PurgedExtent is an extent that only queries on snapshots before Revision can still need.
type PurgedExtent struct {
	ID snapshot.ExtentID
	// Revision is the catalog revision of the purge.
	Revision catalog.Revision
}

// PlannedPurge is a command with the name of its table, for the log.
type PlannedPurge struct {
	TableName string
	Command   *PurgeDueData
}

// RetentionPlan lists what is due, by command.
type RetentionPlan struct {
	Seal   []snapshot.ExtentID
	Purge  []PlannedPurge
	Delete []PurgedExtent
}

// PlanRetention returns the next steps of retention at the catalog time now.
func (m *Machine) PlanRetention(now int64) (plan RetentionPlan) {
	for _, id := range slices.Sorted(maps.Keys(m.tables)) {
		t := m.tables[id]
		finalCutoff, isPurgeDue := t.getFinalCutoff(m.getUndoStart(now)), m.isDropFinal(t, now)
		for _, listed := range t.entries {
			switch e := listed.extent; {
			case e.Totals.BatchCount == 0 && hasElapsed(abandonedExtentAge, e.Time, now):
				plan.Seal = append(plan.Seal, e.ID)
			case m.isDeletable(e):
				plan.Delete = append(plan.Delete, PurgedExtent{ID: e.ID, Revision: e.ExpiredAt})
			case e.ExpiredAt == 0 && e.isExpired(finalCutoff):
				isPurgeDue = m.HasConfirmedTime
			}
		}
		if isPurgeDue {
			plan.Purge = append(plan.Purge, PlannedPurge{TableName: t.getName(), Command: &PurgeDueData{Table: id}})
		}
	}
	return RetentionPlan{Seal: limitPlan(plan.Seal), Purge: plan.Purge, Delete: limitPlan(plan.Delete)}
}

// PlanEarlyPurge returns the purge of the table that has the most dropped or expired bytes on workers, or nil.
func (m *Machine) PlanEarlyPurge(workers []snapshot.WorkerID, now int64) *PlannedPurge {
	bytesByTable := map[*table]uint64{}
	for _, id := range workers {
		held := slices.Collect(maps.Values(m.workers[id].held))
		// Pending deletes may free enough space. Whatever delays them, such as a backup, would delay those of a further purge too.
		if slices.ContainsFunc(held, m.isDeletable) {
			continue
		}
		for _, e := range held {
			if m.isFreedByEarlyPurge(e, now) {
				bytesByTable[m.tables[e.Table]] += e.Totals.RawBytes
			}
		}
	}
	var largest *table
	for t, byteCount := range bytesByTable {
		if largest == nil || byteCount > bytesByTable[largest] || (byteCount == bytesByTable[largest] && t.getID() < largest.getID()) {
			largest = t
		}
	}
	if largest == nil {
		return nil
	}
	return &PlannedPurge{TableName: largest.getName(), Command: &PurgeDueData{Table: largest.getID(), IsEarly: true, PlannedAt: m.Revision}}
}

// isFreedByEarlyPurge reports whether an early purge of its table at time now would make e deletable.
func (m *Machine) isFreedByEarlyPurge(e *extent, now int64) bool {
	t := m.tables[e.Table]
	isHeldBy := func(p *pin) bool { return t.isHeldBy(p) && e.FirstCommit <= catalog.Revision(p.Snapshot.ID) }
	return e.ExpiredAt == 0 && (t.Drop != nil || e.isExpired(t.getCutoff(now))) && !slices.ContainsFunc(m.pins, isHeldBy)
}

func limitPlan[Element any](elements []Element) []Element {
	return elements[:min(len(elements), maxPlannedCount)]
}
