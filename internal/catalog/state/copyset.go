package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// SetCopysets records copysets, each for its first member. Stored extents keep theirs.
type SetCopysets struct {
	Copysets []placement.Copyset `cbor:"1,keyasint"`
}

// PlanCopysets returns the copysets that differ from the recorded ones, or nil. New extents use them already;
// the record keeps the next change of the workers, under any leader, from altering more than it must.
func (m *Machine) PlanCopysets() *SetCopysets {
	command := &SetCopysets{}
	for id, copyset := range m.topology.ListCopysets() {
		if len(copyset) > 1 && !slices.Equal(copyset, m.workers[id].Copyset) && len(command.Copysets) < maxPlannedCount {
			command.Copysets = append(command.Copysets, copyset)
		}
	}
	if command.Copysets == nil {
		return nil
	}
	return command
}

func (c *SetCopysets) apply(tx *transaction) (any, error) {
	for _, copyset := range c.Copysets {
		w := tx.workers[copyset[0]]
		w.Copyset = copyset
		tx.saveWorker(w)
		tx.topology.SetCopyset(w.ID, copyset)
	}
	return nil, nil
}

// findCopyset returns the recorded copyset that starts with workers, or nil.
func (m *Machine) findCopyset(workers []snapshot.WorkerID) placement.Copyset {
	if copyset := m.workers[workers[0]].Copyset; slices.Equal(copyset.GetPrefix(len(workers)), workers) {
		return copyset
	}
	return nil
}
