package placement

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ZonePlanner spreads extents whose copies share a zone, once another zone can take one. It serves one pass over the extents.
type ZonePlanner struct {
	topology *Topology
	states   []CopyVerificationState
	// byteLimits has, for each zone in which a search has failed, the lowest byteCount that no
	// target can take. A cluster with one zone would otherwise search for every extent.
	byteLimits map[string]uint64
}

// NewZonePlanner returns a ZonePlanner. states is indexed by worker.
func (t *Topology) NewZonePlanner(states []CopyVerificationState) *ZonePlanner {
	return &ZonePlanner{topology: t, states: states, byteLimits: map[string]uint64{}}
}

// PlanMove adds a copy in another zone to an extent whose copies are complete, but in one zone.
// Once the new copy is complete, PlanRepair removes one of the others. byteCount estimates the size of a copy.
func (p *ZonePlanner) PlanMove(copies []Copy, isRecent bool, byteCount uint64) Repair {
	summary := p.topology.summarizeCopies(copies, isRecent, p.states)
	if summary.expectedCount < ReplicaCount || summary.spansZones || summary.isFetching || summary.sourceCount == 0 {
		return Repair{}
	}
	if byteLimit, isKnown := p.byteLimits[summary.zone]; isKnown && byteCount >= byteLimit {
		return Repair{}
	}
	var byteLimit uint64
	// A move is not urgent, so it joins no long queue, in which it would delay the repairs of single copies.
	target := p.topology.chooseRepairTarget(copies, summary, func(id snapshot.WorkerID, candidate *workerLoad) bool {
		if candidate.Zone == summary.zone || p.states[id] != Verified || candidate.isStalled() || candidate.incompleteCount >= fetchesPerTarget {
			return false
		}
		byteLimit = max(byteLimit, candidate.getMoveByteLimit())
		return byteCount < candidate.getMoveByteLimit()
	})
	if target == nil {
		p.byteLimits[summary.zone] = byteLimit
	}
	return Repair{Add: target}
}

// DiskSpace is the size of a worker's disk at its last heartbeat. The zero DiskSpace is unknown.
type DiskSpace struct{ FreeBytes, TotalBytes int64 }

// SetDiskSpaces records the disks, by worker.
func (t *Topology) SetDiskSpaces(disks []DiskSpace) {
	for id, disk := range disks {
		t.workers[id].disk = disk
	}
}

// getMoveByteLimit returns the size of the smallest copy that w has no space for. It keeps a fifth of the
// disk free, up to maxReserveBytes, which is several times the space below which the leader purges restorable data.
// The queued fetches may take only a part of the rest, because the last heartbeat omits those of the last few plans.
func (w *workerLoad) getMoveByteLimit() uint64 {
	const reserveDivisor, maxReserveBytes, unreportedPlanCount = 5, 8 << 30, 4
	if w.disk.TotalBytes == 0 {
		return math.MaxUint64
	}
	spareBytes := w.disk.FreeBytes - min(w.disk.TotalBytes/reserveDivisor, maxReserveBytes)
	return uint64(max(spareBytes, 0)) / unreportedPlanCount / uint64(w.incompleteCount+1)
}

// isZoneStalled reports whether several targets in zone have failed to fetch a copy, which suggests that it is cut off from the sources.
func (t *Topology) isZoneStalled(copies []Copy, zone string) bool {
	isStalledTarget := func(held Copy) bool {
		worker := &t.workers[held.Worker]
		return held.IsIncomplete && worker.isStalled() && worker.Zone == zone
	}
	first := slices.IndexFunc(copies, isStalledTarget)
	return first >= 0 && slices.ContainsFunc(copies[first+1:], isStalledTarget)
}
