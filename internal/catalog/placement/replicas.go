package placement

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Request describes a new extent.
type Request struct {
	Writer   snapshot.WorkerID
	IsStripe bool
	// Avoid lists workers that are chosen only if there are no others, and then from its end.
	Avoid []snapshot.WorkerID
	// Suspects lists workers that other writers could not reach. Those writers may be at fault
	// themselves, so a suspect is preferred to two copies in one zone, unless listConfirmedSuspects has it.
	Suspects []Suspect
}

// Suspect is a worker that the writers in Reporters have recently avoided.
type Suspect struct {
	Worker    snapshot.WorkerID
	Reporters []snapshot.WorkerID
}

// PlaceExtent returns an open extent on two distinct workers, in distinct zones if possible.
// It fails if fewer than two workers accept copies.
//
// The writer is the primary, so that data stays where it was produced, unless the writer
// cannot hold it or the extent is a stripe.
func (t *Topology) PlaceExtent(request Request) (extent Extent, isPlaced bool) {
	if t.availableCount < ReplicaCount {
		return Extent{}, false
	}
	request.Avoid = slices.Concat(request.Avoid, t.listConfirmedSuspects(request))
	primary := request.Writer
	if request.IsStripe || !t.workers[primary].AcceptsCopies() || slices.Contains(request.Avoid, primary) {
		primary = t.chooseRemotePrimary(request)
	}
	copies := []Copy{{Worker: primary}, {Worker: t.chooseSecondary(request, primary)}}
	return Extent{Copies: copies, IsOpen: true, IsStripe: request.IsStripe}, true
}

// listConfirmedSuspects returns the suspects to avoid once the writer has a failure of its own in another zone. If its
// zone is cut off, it would otherwise time out on every worker outside. A reporter counts only if it
// is in the writer's zone, and reports no other worker of that zone, as one that is isolated would.
func (t *Topology) listConfirmedSuspects(request Request) (confirmed []snapshot.WorkerID) {
	zone, isIsolated := t.getZone(request.Writer), map[snapshot.WorkerID]bool{}
	if !slices.ContainsFunc(request.Avoid, func(id snapshot.WorkerID) bool { return t.getZone(id) != zone }) {
		return nil
	}
	for _, suspect := range request.Suspects {
		for _, reporter := range suspect.Reporters {
			isIsolated[reporter] = isIsolated[reporter] || reporter != suspect.Worker && t.getZone(suspect.Worker) == zone
		}
	}
	isReliable := func(reporter snapshot.WorkerID) bool { return t.getZone(reporter) == zone && !isIsolated[reporter] }
	for _, suspect := range request.Suspects {
		if slices.ContainsFunc(suspect.Reporters, isReliable) {
			confirmed = append(confirmed, suspect.Worker)
		}
	}
	return confirmed
}

// getZone returns the empty zone for a worker that a rollback of the catalog has lost.
func (t *Topology) getZone(id snapshot.WorkerID) string {
	if int(id) >= len(t.workers) {
		return ""
	}
	return t.workers[id].Zone
}

// getAvoidance ranks the workers that have failed for the writer.
// Their order matters when all are avoided: a tie would choose the worker that has just failed again.
func (r Request) getAvoidance(id snapshot.WorkerID) int {
	if index := slices.Index(r.Avoid, id); index >= 0 {
		return len(r.Avoid) - index
	}
	return 0
}

// getPenalty ranks the workers that are chosen only for the sake of a second zone: a hot writer, then the suspects.
func (r Request) getPenalty(id snapshot.WorkerID) int {
	if slices.ContainsFunc(r.Suspects, func(suspect Suspect) bool { return suspect.Worker == id }) {
		return 2
	}
	return toInt(r.IsStripe && id == r.Writer)
}

func (t *Topology) chooseRemotePrimary(request Request) snapshot.WorkerID {
	primary, _ := t.findCheapest(t.stripeCursor, func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		return cost{request.getAvoidance(id), request.getPenalty(id), candidate.stripeCount}, true
	})
	t.stripeCursor = int(primary)
	return primary
}

// chooseSecondary keeps the number of distinct pairs near the number of workers, because
// each pair is a way to lose data. It adds a pair only to even out the write load.
func (t *Topology) chooseSecondary(request Request, primary snapshot.WorkerID) snapshot.WorkerID {
	zone := t.workers[primary].Zone
	secondary, _ := t.findCheapest(int(primary), func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		writeLoad := len(candidate.openPrimaries)
		if candidate.openPrimaries[primary] > 0 {
			writeLoad = 0 // The pair is in use, so choosing it again loads no other worker.
		}
		return cost{
			request.getAvoidance(id),
			toInt(candidate.Zone == zone),
			request.getPenalty(id),
			writeLoad,
			toInt(candidate.primaries[primary] == 0),
			len(candidate.primaries) - toInt(candidate.primaries[primary] > 0),
			toInt(candidate.secondaries[primary] == 0),
		}, id != primary
	})
	return secondary
}
