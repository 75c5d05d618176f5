package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// PlanSeals returns the seal of the open extents whose copies PlanRepairs could improve, or nil. Their writers then get better ones.
// states and returnRevisions are indexed by worker. The latter has the revision at which the worker last became usable, or 0.
func (m *Machine) PlanSeals(states []placement.CopyVerificationState, returnRevisions []catalog.Revision) *SealExtents {
	command, planner := &SealExtents{}, m.topology.NewPlanner(states)
	for t, e := range m.listAllExtents() {
		// An empty extent stays open, so that a writer that cannot reach the other zone still commits its next attempt.
		if !e.IsOpen || e.Totals.BatchCount == 0 || len(command.Extents) == maxPlannedCount {
			continue
		}
		hasReturned := func(id snapshot.WorkerID) bool { return e.FirstCommit <= returnRevisions[id] && e.findCopy(id) == nil }
		if planner.ShouldSeal(new(m.describeForPlan(t, e, 0, nil)), hasReturned) {
			command.Extents = append(command.Extents, e.ID)
		}
	}
	if command.Extents == nil {
		return nil
	}
	return command
}

// hasSeveralZones includes the workers that are down.
func (m *Machine) hasSeveralZones() bool {
	first := slices.IndexFunc(m.workers, func(w *worker) bool { return !w.IsRemoved })
	return slices.ContainsFunc(m.workers, func(w *worker) bool { return !w.IsRemoved && w.Zone != m.workers[first].Zone })
}

// isInOneZone reports whether e has at least two complete copies on workers that are up, and they all share a zone.
func (m *Machine) isInOneZone(e *extent) bool {
	var zone string
	copyCount := 0
	for _, held := range e.Copies {
		if w := m.workers[held.Worker]; held.IncompleteSince == 0 && !w.IsDown {
			if copyCount > 0 && w.Zone != zone {
				return false
			}
			zone = w.Zone
			copyCount++
		}
	}
	return copyCount >= snapshot.MinReplicaCount
}
