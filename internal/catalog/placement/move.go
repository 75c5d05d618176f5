package placement

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A move adds a copy to an extent that has enough. Once the new copy is complete, listSurplus finds the one that it replaces.
// The catalog's list of copies is the only state, so a crash at any step leaves at worst one copy too many.

// isMisplaced reports whether the copies of extent are complete, but lack a zone or a member of the copyset that accepts copies.
func (p *Planner) isMisplaced(extent *Extent, summary *copySummary) bool {
	if summary.expectedCount < extent.ReplicaCount || summary.isFetching || summary.sourceCount == 0 {
		return false
	}
	isMissing := func(id snapshot.WorkerID) bool { return !extent.hasCopy(id) && p.workers[id].AcceptsCopies() }
	return p.lacksZone(extent, summary) || slices.ContainsFunc(extent.Copyset.GetPrefix(extent.ReplicaCount), isMissing)
}

// lacksZone reports whether the expected copies are in fewer zones than they could be.
func (p *Planner) lacksZone(extent *Extent, summary *copySummary) bool {
	expected := summary.listExpected()
	return p.countZones(expected) < extent.ReplicaCount && p.countAvailableZones(expected) < len(p.isZoneAvailable)
}

// countAvailableZones counts the distinct zones of workers in which some worker accepts copies.
func (p *Planner) countAvailableZones(workers []snapshot.WorkerID) (count int) {
	for index, id := range workers {
		zone := p.workers[id].Zone
		count += toInt(p.countInZone(workers[:index], zone) == 0 && p.isZoneAvailable[zone])
	}
	return count
}

// planMove adds a copy on a missing member of the copyset, unless that would cost a zone, or else in a missing zone.
func (p *Planner) planMove(extent *Extent, summary *copySummary) Repair {
	if !p.isMisplaced(extent, summary) {
		return Repair{}
	}
	expected, isBlocked := summary.listExpected(), false
	for _, id := range extent.Copyset.GetPrefix(extent.ReplicaCount) {
		switch {
		case extent.hasCopy(id) || !p.canStartMove(id):
		case !slices.Contains(p.chooseBestCopies(extent, append(slices.Clip(expected), id)), id):
			isBlocked = true
		case p.hasSpace(id, extent):
			return p.maybeQueueMove(extent, id)
		case p.workers[id].countFetches() == 0: // A running fetch counts both in the queue and on the disk.
			isBlocked = true
		}
	}
	if !p.lacksZone(extent, summary) {
		return Repair{IsMoveBlocked: isBlocked}
	}
	return p.planCopy(extent, summary, func(id snapshot.WorkerID, candidate *workerLoad) bool {
		return p.countInZone(expected, candidate.Zone) == 0 && p.canStartMove(id) && candidate.countFetches() < fetchesPerTarget
	})
}

func (p *Planner) canStartMove(target snapshot.WorkerID) bool {
	worker := &p.workers[target]
	return worker.AcceptsCopies() && p.states[target] == Verified && !worker.isStalled()
}

// maybeQueueMove keeps the queue of target short, because repairs avoid a worker with a long one.
func (p *Planner) maybeQueueMove(extent *Extent, target snapshot.WorkerID) Repair {
	if p.workers[target].countFetches() >= fetchesPerTarget {
		return Repair{}
	}
	return p.maybeQueueCopy(extent, target)
}

// ShouldSeal reports whether an open extent lacks a copy or a zone that repair could give it once it is sealed.
// That also holds if it lacks a member of its copyset for which hasReturned is true. The others may be unreachable
// for the writer alone, whose next extent would then be no better, so such an extent moves after its daily seal.
func (p *Planner) ShouldSeal(extent *Extent, hasReturned func(snapshot.WorkerID) bool) bool {
	summary := p.summarizeCopies(extent)
	if summary.needsCopy(extent) {
		return p.planCopy(extent, &summary, func(id snapshot.WorkerID, _ *workerLoad) bool { return p.canStartMove(id) }).Add != nil
	}
	if !p.lacksZone(extent, &summary) && !slices.ContainsFunc(extent.Copyset.GetPrefix(extent.ReplicaCount), hasReturned) {
		return false
	}
	return p.planMove(extent, &summary).Add != nil
}
