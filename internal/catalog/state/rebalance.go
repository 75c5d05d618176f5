package state

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A rebalance only changes the copysets of extents. Repair then moves the copies, as it does after an outage.
// The request and the new copysets are replicated, so the work continues under any leader and without the client.

// RequestRebalance makes the leader plan a rebalance.
type RequestRebalance struct{}

func (*RequestRebalance) apply(tx *transaction) (any, error) {
	tx.RebalanceRequest, tx.AbandonedMoveCount, tx.RebalanceLacksSpace = tx.Revision, 0, false
	clear(tx.blockedPlanCounts)
	return nil, nil
}

// ExtentMove gives one extent a copyset.
type ExtentMove struct {
	_       struct{} `cbor:",toarray"`
	Extent  snapshot.ExtentID
	Copyset placement.Copyset
}

// MoveExtents changes the copysets of extents, and seals the open ones whose copies must move.
type MoveExtents struct {
	Moves []ExtentMove `cbor:"1,keyasint,omitempty"`
	// FinishedRequest is the revision of the RequestRebalance whose plan ends with this command, or 0.
	FinishedRequest catalog.Revision `cbor:"2,keyasint,omitempty"`
	// IsAbandonment means that Moves give up moves of the last rebalance. A newer RequestRebalance voids the command.
	IsAbandonment bool `cbor:"3,keyasint,omitempty"`
	// LacksSpace means that the plan of FinishedRequest omits moves for which the targets have no disk space.
	LacksSpace bool `cbor:"4,keyasint,omitempty"`
}

func (c *MoveExtents) apply(tx *transaction) (any, error) {
	if c.IsAbandonment && tx.IsRebalanceRequested() {
		return nil, nil
	}
	for _, move := range c.Moves {
		if e := tx.extents[move.Extent]; e != nil {
			if c.IsAbandonment && e.hasMoveTarget() {
				tx.AbandonedMoveCount++
			}
			e.Copyset = move.Copyset
			e.IsMoving = !tx.isOnCopyset(e)
			if tx.saveExtent(e); e.IsMoving {
				tx.sealExtent(e)
			}
		}
	}
	if c.FinishedRequest == tx.RebalanceRequest {
		tx.RebalanceRequest, tx.RebalanceLacksSpace = 0, tx.RebalanceLacksSpace || c.LacksSpace
	}
	return nil, nil
}

// hasMoveTarget reports whether a rebalance is moving e to its copyset. IsMoving alone does not say
// that: it outlasts a move that has lost its copyset, until the surplus copies are removed.
func (e *extent) hasMoveTarget() bool { return e.IsMoving && len(e.Copyset) > 0 }

// isOnCopyset reports whether no move of e is left. It awaits no copy on a worker that
// is leaving the cluster, and no removal from one that is down, because neither would happen.
func (m *Machine) isOnCopyset(e *extent) bool {
	replicaCount, liveCount := m.getReplicaCount(e), 0
	for _, id := range e.Copyset.GetPrefix(replicaCount) {
		if held, w := e.findCopy(id), m.workers[id]; (held == nil || held.IncompleteSince != 0) && !w.IsRemoved && !w.IsDraining {
			return false
		}
	}
	for _, held := range e.Copies {
		if !m.workers[held.Worker].IsDown {
			liveCount++
		}
	}
	return liveCount <= replicaCount
}

// countMove adds e to the progress of a rebalance in status.
func (m *Machine) countMove(e *extent, status *catalog.Status) {
	if !e.hasMoveTarget() || m.isOnCopyset(e) {
		return
	}
	status.IsRebalancing, status.MovingCount, status.MovingRawBytes = true, status.MovingCount+1, status.MovingRawBytes+e.Totals.RawBytes
	for _, id := range e.Copyset.GetPrefix(m.getReplicaCount(e)) {
		if w := m.workers[id]; (w.IsDown || w.IsDiskFull) && !w.IsRemoved {
			status.AwaitedWorkers = insertName(status.AwaitedWorkers, w.Peer.Name)
		}
	}
}

// Rebalance is the input of one plan. It shares no mutable state with the Machine.
type Rebalance struct {
	request    catalog.Revision
	rebalancer *placement.Rebalancer
	tables     []placement.RebalanceTable
	// settledCopysets has the copyset of each extent that needs no command to stay there or to get there.
	settledCopysets map[snapshot.ExtentID]placement.Copyset
	// movingExtents holds the extents that an earlier rebalance has yet to move.
	movingExtents map[snapshot.ExtentID]bool
}

// IsRebalanceRequested reports whether a RequestRebalance awaits its plan.
func (m *Machine) IsRebalanceRequested() bool { return m.RebalanceRequest != 0 }

// PrepareRebalance returns the input of the plan that was requested. SetDiskSpaces must precede it. The sizes that are missing are estimated.
func (m *Machine) PrepareRebalance(sizes catalog.CopySizes) *Rebalance {
	r := &Rebalance{
		request: m.RebalanceRequest, rebalancer: m.topology.NewRebalancer(),
		settledCopysets: map[snapshot.ExtentID]placement.Copyset{}, movingExtents: map[snapshot.ExtentID]bool{},
	}
	getSize := m.newSizeEstimator(sizes)
	var current *table
	for t, e := range m.listAllExtents() {
		if e.Totals.BatchCount == 0 || m.isDeletable(e) {
			continue
		}
		if t != current {
			current, r.tables = t, append(r.tables, placement.RebalanceTable{ReplicaCount: t.getReplicaCount()})
		}
		last := &r.tables[len(r.tables)-1]
		last.Extents = append(last.Extents, m.describeForRebalance(e, getSize(e)))
		if e.hasMoveTarget() {
			r.movingExtents[e.ID] = true
		}
		if e.hasMoveTarget() || m.isOnCopyset(e) {
			r.settledCopysets[e.ID] = e.Copyset
		}
	}
	return r
}

func (m *Machine) describeForRebalance(e *extent, storedBytes int64) placement.RebalanceExtent {
	described := placement.RebalanceExtent{ID: e.ID, StoredBytes: uint64(storedBytes), Day: e.getRecencyTime() / (24 * time.Hour).Microseconds()}
	copyset := e.Copyset.GetPrefix(m.getReplicaCount(e))
	if e.hasMoveTarget() && !slices.ContainsFunc(copyset, func(id snapshot.WorkerID) bool { return !m.workers[id].toPlacement().AcceptsCopies() }) {
		described.Holders = copyset
		return described
	}
	for _, held := range e.Copies {
		described.Holders = append(described.Holders, held.Worker)
	}
	// A worker that is down may be rebooting, and its share must not go to the others meanwhile.
	mayReturn := func(id snapshot.WorkerID) bool { return m.workers[id].IsDown && !m.workers[id].IsRemoved }
	described.IsFixed = e.isUnconfirmed() || !e.hasMoveTarget() && slices.ContainsFunc(slices.Concat(described.Holders, copyset), mayReturn)
	return described
}

// PlanCommands returns at least one command. It takes seconds for 1,000 workers, and needs no access to the Machine.
func (r *Rebalance) PlanCommands() (commands []*MoveExtents) {
	r.rebalancer.AssignCopysets(r.tables)
	var moves []ExtentMove
	last := &MoveExtents{FinishedRequest: r.request}
	for _, t := range r.tables {
		for _, e := range t.Extents {
			last.LacksSpace = last.LacksSpace || e.LacksSpace
			// An extent that no copyset can take any more loses its own, which ends the move.
			if (e.Copyset != nil || r.movingExtents[e.ID]) && !slices.Equal(e.Copyset, r.settledCopysets[e.ID]) {
				moves = append(moves, ExtentMove{Extent: e.ID, Copyset: e.Copyset})
			}
		}
	}
	for chunk := range slices.Chunk(moves, maxPlannedCount) {
		commands = append(commands, &MoveExtents{Moves: chunk})
	}
	return append(commands, last)
}
