package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/placement"
)

// PlanZoneSeals returns the seal of the open extents whose copies share a zone although another zone can take one, or nil.
// Their writers then get extents in two zones, and PlanRepairs can move a copy. states is indexed by worker.
func (m *Machine) PlanZoneSeals(states []placement.CopyVerificationState) *SealExtents {
	command, zones := &SealExtents{}, m.topology.NewZonePlanner(states)
	for _, e := range m.listAllExtents() {
		// An empty extent stays open, so that a writer that cannot reach the other zone still commits its next attempt.
		if e.IsOpen && e.Totals.BatchCount > 0 && len(command.Extents) < maxPlannedCount &&
			zones.PlanMove(e.toPlacement(nil).Copies, true, e.Totals.RawBytes).Add != nil {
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
	return copyCount >= placement.ReplicaCount
}
