package placement

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// maxRemoteFailures is the number of unreachable workers in another zone at which a writer gives it up, and the
// number of zones with such a worker at which it gives up all others. It then sends batches only to workers that pass its probes.
const maxRemoteFailures = 3

// Request describes a new extent.
type Request struct {
	Writer   snapshot.WorkerID
	IsStripe bool
	// Avoid lists workers that are chosen only if no other is likely to work, and then from its end.
	Avoid []snapshot.WorkerID
	// Unreachable lists those of Avoid that do not answer the writer.
	Unreachable []snapshot.WorkerID
	// FailedProbes and PassedProbes list the workers that the writer has probed. One that has passed is used even if its zone is given up.
	FailedProbes, PassedProbes []snapshot.WorkerID
	// MissedByProbes lists workers whose faults the probes do not detect, the latest first. They are tried last in their zone.
	// Unless it is empty, PassedProbes is ignored and one failure gives up a zone, since only an append can test a worker.
	MissedByProbes []snapshot.WorkerID
	// Suspects lists workers that other writers could not reach. Those writers may be at fault
	// themselves, so a suspect is preferred to two copies in one zone.
	Suspects []snapshot.WorkerID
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
	primary, failures := request.Writer, t.countRemoteFailures(request)
	if request.IsStripe || !t.workers[primary].AcceptsCopies() || slices.Contains(request.Avoid, primary) {
		primary = t.chooseRemotePrimary(request, failures)
	}
	copies := []Copy{{Worker: primary}, {Worker: t.chooseSecondary(request, primary, failures)}}
	return Extent{Copies: copies, IsOpen: true, IsStripe: request.IsStripe}, true
}

// remoteFailures describes the workers outside the writer's zone that it cannot reach, although they accept copies.
type remoteFailures struct {
	writerZone  string
	countByZone map[string]int
	// zoneLimit is the count at which a zone is given up.
	zoneLimit int
	// sameZoneProbeCount counts the failed probes inside the writer's zone.
	sameZoneProbeCount int
}

func (f remoteFailures) isCutOffFrom(zone string) bool {
	return zone != f.writerZone && (f.countByZone[zone] >= f.zoneLimit || len(f.countByZone) >= maxRemoteFailures)
}

func (t *Topology) countRemoteFailures(request Request) remoteFailures {
	failures := remoteFailures{writerZone: t.workers[request.Writer].Zone, countByZone: map[string]int{}, zoneLimit: maxRemoteFailures}
	if len(request.MissedByProbes) > 0 {
		failures.zoneLimit = 1
	}
	failed := slices.Concat(request.Unreachable, request.FailedProbes)
	slices.Sort(failed)
	for _, id := range slices.Compact(failed) {
		if t.workers[id].AcceptsCopies() && t.workers[id].Zone != failures.writerZone {
			failures.countByZone[t.workers[id].Zone]++
		}
	}
	for _, id := range request.FailedProbes {
		failures.sameZoneProbeCount += toInt(t.workers[id].AcceptsCopies() && t.workers[id].Zone == failures.writerZone)
	}
	return failures
}

// getFailureRisk ranks a candidate in zone by the evidence that an append to it would fail.
func (r Request) getFailureRisk(id snapshot.WorkerID, zone string, failures remoteFailures) int {
	switch {
	case id == r.Writer || r.hasPassedProbe(id):
		return 0
	case slices.Contains(r.FailedProbes, id):
		return 3
	case failures.isCutOffFrom(zone):
		return 2
	}
	return toInt(zone == failures.writerZone && failures.sameZoneProbeCount >= maxRemoteFailures)
}

// getAvoidance ranks the workers that have failed for the writer.
// Their order matters when all are avoided: a tie would choose the worker that has just failed again.
// One that passes its probe precedes the workers with a positive failureRisk, unless its failure is the latest.
func (r Request) getAvoidance(id snapshot.WorkerID, failureRisk int) int {
	rank := getRecencyRank(r.Avoid, id)
	if rank == 0 && failureRisk == 0 || rank < len(r.Avoid) && r.hasPassedProbe(id) {
		return rank
	}
	return len(r.Avoid) + rank
}

func (r Request) hasPassedProbe(id snapshot.WorkerID) bool {
	return len(r.MissedByProbes) == 0 && slices.Contains(r.PassedProbes, id)
}

// getRecencyRank is highest for the first of workers, and 0 if id is not among them.
func getRecencyRank(workers []snapshot.WorkerID, id snapshot.WorkerID) int {
	if index := slices.Index(workers, id); index >= 0 {
		return len(workers) - index
	}
	return 0
}

// getPenalty ranks the workers that are chosen only for the sake of a second zone: a hot writer, then Suspects, then MissedByProbes.
func (r Request) getPenalty(id snapshot.WorkerID) int {
	if rank := getRecencyRank(r.MissedByProbes, id); rank > 0 {
		return 2 + rank
	}
	if slices.Contains(r.Suspects, id) {
		return 2
	}
	return toInt(r.IsStripe && id == r.Writer)
}

func (t *Topology) chooseRemotePrimary(request Request, failures remoteFailures) snapshot.WorkerID {
	primary, _ := t.findCheapest(t.stripeCursor, func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		failureRisk := request.getFailureRisk(id, candidate.Zone, failures)
		return cost{request.getAvoidance(id, failureRisk), failureRisk, request.getPenalty(id), candidate.stripeCount}, true
	})
	t.stripeCursor = int(primary)
	return primary
}

// chooseSecondary keeps the number of distinct pairs near the number of workers, because
// each pair is a way to lose data. It adds a pair only to even out the write load.
func (t *Topology) chooseSecondary(request Request, primary snapshot.WorkerID, failures remoteFailures) snapshot.WorkerID {
	zone := t.workers[primary].Zone
	secondary, _ := t.findCheapest(int(primary), func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		writeLoad := len(candidate.openPrimaries)
		if candidate.openPrimaries[primary] > 0 {
			writeLoad = 0 // The pair is in use, so choosing it again loads no other worker.
		}
		failureRisk := request.getFailureRisk(id, candidate.Zone, failures)
		return cost{
			request.getAvoidance(id, failureRisk),
			failureRisk,
			toInt(candidate.Zone == zone),
			request.getPenalty(id),
			failures.countByZone[candidate.Zone],
			writeLoad,
			toInt(candidate.primaries[primary] == 0),
			len(candidate.primaries) - toInt(candidate.primaries[primary] > 0),
			toInt(candidate.secondaries[primary] == 0),
		}, id != primary
	})
	return secondary
}
