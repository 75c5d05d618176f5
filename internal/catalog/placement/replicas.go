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
	// ReplicaCount is snapshot.MinReplicaCount if zero.
	ReplicaCount int
	// Avoid lists workers that are chosen only if no other is likely to work, and then from its end.
	Avoid []snapshot.WorkerID
	// Unreachable lists those of Avoid that do not answer the writer.
	Unreachable []snapshot.WorkerID
	// FailedProbes and PassedProbes list the workers that the writer has probed. One that has passed is used even if its zone is given up.
	FailedProbes, PassedProbes []snapshot.WorkerID
	// Suspects lists workers that other writers could not reach. Those writers may be at fault
	// themselves, so a suspect is preferred to two copies in one zone.
	Suspects []snapshot.WorkerID
}

// PlaceExtent returns an open extent on distinct workers, in as many zones as possible. It fails if fewer than two workers
// accept copies. The extent has only two copies if no third worker is likely to work; repair adds the third later.
//
// The writer is the primary, so that data stays where it was produced, unless the writer cannot hold it or
// the extent is a stripe. The other copies go to the primary's partners, or to substitutes while those are unusable.
func (t *Topology) PlaceExtent(request Request) (extent Extent, isPlaced bool) {
	if t.availableCount < snapshot.MinReplicaCount {
		return Extent{}, false
	}
	primary, failures := request.Writer, t.countRemoteFailures(request)
	if request.IsStripe || !t.workers[primary].AcceptsCopies() || slices.Contains(request.Avoid, primary) {
		primary = t.chooseRemotePrimary(request, failures)
	}
	extent = Extent{
		Copies: []Copy{{Worker: primary}}, Copyset: t.ListCopysets()[primary],
		ReplicaCount: max(request.ReplicaCount, snapshot.MinReplicaCount), IsOpen: true, IsStripe: request.IsStripe,
	}
	for chosen := []snapshot.WorkerID{primary}; len(chosen) < min(extent.ReplicaCount, t.availableCount); {
		secondary := t.chooseSecondary(request, chosen, failures)
		mayFail := request.getAvoidance(secondary, request.getFailureRisk(secondary, t.workers[secondary].Zone, failures)) > 0
		if mayFail && len(chosen) >= snapshot.MinReplicaCount {
			break
		}
		chosen, extent.Copies = append(chosen, secondary), append(extent.Copies, Copy{Worker: secondary})
	}
	return extent, true
}

// remoteFailures describes the workers outside the writer's zone that it cannot reach, although they accept copies.
type remoteFailures struct {
	writerZone  string
	countByZone map[string]int
	// sameZoneProbeCount counts the failed probes inside the writer's zone.
	sameZoneProbeCount int
}

func (f remoteFailures) isCutOffFrom(zone string) bool {
	return zone != f.writerZone && (f.countByZone[zone] >= maxRemoteFailures || len(f.countByZone) >= maxRemoteFailures)
}

func (t *Topology) countRemoteFailures(request Request) remoteFailures {
	failures := remoteFailures{writerZone: t.workers[request.Writer].Zone, countByZone: map[string]int{}}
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
	return slices.Contains(r.PassedProbes, id)
}

// getRecencyRank is highest for the first of workers, and 0 if id is not among them.
func getRecencyRank(workers []snapshot.WorkerID, id snapshot.WorkerID) int {
	if index := slices.Index(workers, id); index >= 0 {
		return len(workers) - index
	}
	return 0
}

// getPenalty ranks the workers that are chosen only for the sake of a second zone: a hot writer, then Suspects.
func (r Request) getPenalty(id snapshot.WorkerID) int {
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

// chooseSecondary returns a worker that is not in chosen, whose first element is the primary. One must exist.
func (t *Topology) chooseSecondary(request Request, chosen []snapshot.WorkerID, failures remoteFailures) snapshot.WorkerID {
	copyset := t.ListCopysets()[chosen[0]]
	secondary, _ := t.findCheapest(int(chosen[0]), func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		failureRisk := request.getFailureRisk(id, candidate.Zone, failures)
		return cost{
			request.getAvoidance(id, failureRisk),
			failureRisk,
			t.countInZone(chosen, candidate.Zone),
			request.getPenalty(id),
			failures.countByZone[candidate.Zone],
			copyset.GetRank(id),
			candidate.openCount,
		}, !slices.Contains(chosen, id)
	})
	return secondary
}
