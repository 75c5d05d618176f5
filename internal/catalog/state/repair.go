package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// listAllExtents yields every extent with its table, in a deterministic order.
func (m *Machine) listAllExtents() iter.Seq2[*table, *extent] {
	return func(yield func(*table, *extent) bool) {
		for _, id := range slices.Sorted(maps.Keys(m.tables)) {
			t := m.tables[id]
			for index := range t.entries {
				if !yield(t, t.entries[index].extent) {
					return
				}
			}
		}
	}
}

// ExtentRepair adds incomplete copies to one sealed extent, or begins the removal of surplus ones.
type ExtentRepair struct {
	_           struct{} `cbor:",toarray"`
	Extent      snapshot.ExtentID
	Add, Remove []snapshot.WorkerID
}

// RepairExtents applies those of Repairs that are still safe.
type RepairExtents struct {
	Repairs []ExtentRepair `cbor:"1,keyasint"`
	// PlannedAt is the revision at which the remaining copies were believed to be complete.
	PlannedAt catalog.Revision `cbor:"2,keyasint"`
}

// maxBlockedPlanCount is the number of plans, one a second, for which a move may be blocked before it is given up.
// A target may lack space only until it has deleted its surplus copies, or another program its temporary files.
// A worker reports a refusal for refusalPlanCount plans, whether or not it has regained its space.
const maxBlockedPlanCount, refusalPlanCount = 30, 60

// RepairPlan is the result of PlanRepairs.
type RepairPlan struct {
	// Command is nil if no copy can change now.
	Command *RepairExtents
	// NoSpaceCount counts the extents that lack a copy or a zone, whose next copy would fill every possible target beyond placement.MaxFillPercent.
	NoSpaceCount int
	// BlockedMoves takes their copysets from the extents that a rebalance cannot move any more, so that it ends.
	BlockedMoves []ExtentMove
}

// PlanRepairs returns the next step towards the number of copies that each extent's table asks for, in distinct zones and on
// the extent's copyset. states is indexed by worker. Disk space may not suffice for all extents, so those with
// the fewest copies come first, and among them the newest, which most queries read.
func (m *Machine) PlanRepairs(states []placement.CopyVerificationState) RepairPlan {
	type candidate struct {
		extent  *extent
		urgency placement.Urgency
		time    int64
	}
	planner, recentSince := m.newPlanner(states)
	var candidates []candidate
	var described placement.Extent
	for t, e := range m.listAllExtents() {
		if !e.IsOpen && !e.isUnconfirmed() {
			described = m.describeForPlan(t, e, recentSince[t], described.Copies)
			if urgency := planner.GetUrgency(&described); urgency != placement.NoUrgency {
				candidates = append(candidates, candidate{e, urgency, e.getRecencyTime()})
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		if order := cmp.Or(cmp.Compare(a.urgency, b.urgency), cmp.Compare(b.time, a.time)); order != 0 {
			return order
		}
		return cmp.Compare(b.extent.ID, a.extent.ID)
	})
	planner.StartPlan()
	var plan RepairPlan
	var repairs []ExtentRepair
	for index := 0; index < len(candidates) && len(repairs) < maxPlannedCount; index++ {
		e := candidates[index].extent
		t := m.tables[e.Table]
		described = m.describeForPlan(t, e, recentSince[t], described.Copies)
		repair := planner.PlanRepair(&described)
		if repair.Add != nil {
			defer planner.AddPlannedCopy(m.describeForPlan(t, e, recentSince[t], nil), repair.Add[0])()
		}
		if repair.Remove != nil && m.isRemovalPending(e) && slices.Equal(repair.Remove, e.Removal.Surplus) {
			continue
		}
		switch {
		case repair.Add != nil || repair.Remove != nil:
			repairs = append(repairs, ExtentRepair{Extent: e.ID, Add: repair.Add, Remove: repair.Remove})
		case repair.LacksSpace:
			plan.NoSpaceCount++
		case repair.IsMoveBlocked && m.isMoveCancelable(e):
			m.blockedPlanCounts[e.ID]++
			if m.isBlockedTooLong(e) && len(plan.BlockedMoves) < maxPlannedCount {
				plan.BlockedMoves = append(plan.BlockedMoves, ExtentMove{Extent: e.ID})
			}
		}
	}
	if repairs != nil {
		plan.Command = &RepairExtents{Repairs: repairs, PlannedAt: m.Revision}
	}
	return plan
}

// newPlanner also returns the argument of describeForPlan for each table.
func (m *Machine) newPlanner(states []placement.CopyVerificationState) (_ *placement.Planner, recentSince map[*table]int64) {
	if slices.Contains(states, placement.Absent) {
		recentSince = m.getRecentStartTimes()
	}
	return m.topology.NewPlanner(states), recentSince
}

// isMoveCancelable reports whether a rebalance awaits a move of e, and the plan that has found it blocked knew its real size.
func (m *Machine) isMoveCancelable(e *extent) bool {
	_, isMeasured := m.copySizes[e.ID]
	return isMeasured && e.hasMoveTarget() && !m.IsRebalanceRequested()
}

func (m *Machine) isBlockedTooLong(e *extent) bool {
	maxCount := maxBlockedPlanCount
	if len(m.copyRefusals[e.ID]) > 0 {
		maxCount += refusalPlanCount
	}
	return m.blockedPlanCounts[e.ID] > maxCount
}

// describeForPlan reuses buffer for the copies. The extent is recent if it has a record from recentSince on.
func (m *Machine) describeForPlan(t *table, e *extent, recentSince int64, buffer []placement.Copy) placement.Extent {
	described := e.toPlacement(buffer)
	described.ReplicaCount, described.IsRecent = t.getReplicaCount(), e.getRecencyTime() >= recentSince
	described.CopyBytes, described.RefusedBy = m.getCopyBytes(e), m.copyRefusals[e.ID]
	for index, held := range described.Copies {
		described.Copies[index].IsUnverified = !m.workers[held.Worker].hasVerified(e)
	}
	return described
}

// ListRepairTargets reports, by worker, whether it has to fetch a copy that is complete on a worker that is up, and has not refused it.
func (m *Machine) ListRepairTargets() []bool {
	isTarget := make([]bool, len(m.workers))
	for _, e := range m.listAllExtents() {
		for _, held := range e.Copies {
			if held.IncompleteSince != 0 && !m.isRefused(e, held) && !e.isUnconfirmed() && slices.ContainsFunc(e.Copies, m.isLiveCopy) {
				isTarget[held.Worker] = true
			}
		}
	}
	return isTarget
}

// SetStallTimes tells later plans, by worker, for how long a target has made no progress. Only the leader knows that, so it is not replicated.
func (m *Machine) SetStallTimes(stallTimes []time.Duration) { m.topology.SetStallTimes(stallTimes) }

// getRecentStartTimes returns the start of each table's last day of records. It is measured from the newest
// record and not from now, so that the result is the same for a table that is loaded with a delay.
func (m *Machine) getRecentStartTimes() map[*table]int64 {
	const recentDuration = 24 * time.Hour
	startTimes := map[*table]int64{}
	for t, e := range m.listAllExtents() {
		if e.Totals.BatchCount > 0 && e.ExpiredAt == 0 {
			startTimes[t] = max(startTimes[t], e.getRecencyTime()-recentDuration.Microseconds())
		}
	}
	return startTimes
}

// getRecencyTime returns the time of the newest record, or that of the last commit if the records have none or a later one.
func (e *extent) getRecencyTime() int64 {
	if e.Totals.MinTime > e.Totals.MaxTime {
		return e.Time
	}
	return max(0, min(e.Totals.MaxTime, e.Time))
}

func (c *RepairExtents) apply(tx *transaction) (any, error) {
	for _, repair := range c.Repairs {
		e := tx.extents[repair.Extent]
		if e == nil || e.IsOpen {
			continue
		}
		for _, id := range repair.Add {
			if w := tx.workers[id]; e.findCopy(id) == nil && !w.IsRemoved && !tx.hasVersion3Leftovers(w, e.ID) {
				tx.changeCopies(e, func() { e.Copies = append(e.Copies, extentCopy{Worker: id, IncompleteSince: tx.Revision}) })
			}
		}
		switch {
		case len(repair.Remove) == 0 || !tx.canRemoveCopies(e, repair.Remove, c.PlannedAt):
		case tx.version < version4:
			tx.removeCopies(e, repair.Remove)
		default:
			tx.beginRemoval(e, repair.Remove)
		}
	}
	return nil, nil
}
