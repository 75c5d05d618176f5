package placement

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CopyVerificationState is how far the catalog's record of one worker's copies can be relied on.
type CopyVerificationState uint8

// The states.
const (
	// Unverified workers are starting, or went down a moment ago. Their copies are not
	// replaced yet, but do not justify a delete either: the disk may have been wiped.
	Unverified CopyVerificationState = iota
	// Verified workers are up and have compared their disks with the catalog.
	Verified
	// VerifiedWithoutSpace workers are Verified, but have no room for the copies that they must fetch.
	VerifiedWithoutSpace
	// Absent workers have been down for longer than the restart of a process takes, but
	// may be rebooting. Only their copies of recent extents are replaced.
	Absent
	// Lost workers have been down for so long that all their copies are replaced.
	Lost
)

func (s CopyVerificationState) isVerified() bool { return s == Verified || s == VerifiedWithoutSpace }

// Repair is the next change to the copies of one sealed extent. At most one field is set.
type Repair struct {
	// Add is a worker that must fetch a copy.
	Add []snapshot.WorkerID
	// Remove lists surplus copies. Two complete copies on Verified workers remain.
	Remove []snapshot.WorkerID
}

// PlanRepair returns the next step towards exactly two complete copies. states is indexed by worker.
// A complete copy on a worker that is down is never removed, because the worker may return.
func (t *Topology) PlanRepair(copies []Copy, isRecent bool, states []CopyVerificationState) Repair {
	switch summary := t.summarizeCopies(copies, isRecent, states); {
	case summary.expectedCount < ReplicaCount && summary.sourceCount > 0:
		hasSpace := func(id snapshot.WorkerID, _ *workerLoad) bool { return states[id] != VerifiedWithoutSpace }
		return Repair{Add: t.chooseRepairTarget(copies, summary, hasSpace)}
	case len(copies) > ReplicaCount:
		return Repair{Remove: t.listSurplus(copies, states)}
	}
	return Repair{}
}

// stallTimeout is how long the only target of a repair may make no progress before another is added. It doubles with
// each further target, because the source may be at fault, and the extent must not spread over the whole cluster.
const stallTimeout = 30 * time.Second

// SetStallTimes records, by worker, for how long it has had copies to fetch without any progress.
func (t *Topology) SetStallTimes(stallTimes []time.Duration) {
	for id, stallTime := range stallTimes {
		t.workers[id].stallTime = stallTime
	}
}

func (w *workerLoad) isStalled() bool { return w.stallTime > stallTimeout }

// copySummary describes the copies of one extent. An expected copy is one that will stay, and is or will become complete.
type copySummary struct {
	// sourceCount counts the copies on workers that are up, except those that can still be repaired in place.
	expectedCount, sourceCount int
	// anchor is the worker whose partners are preferred for a new copy.
	anchor snapshot.WorkerID
	// zone is the zone of an expected copy, if there is one. spansZones means that another copy is in a different zone.
	zone       string
	spansZones bool
	// isFetching means that an expected copy is incomplete.
	isFetching bool
}

func (t *Topology) summarizeCopies(copies []Copy, isRecent bool, states []CopyVerificationState) copySummary {
	summary, targetCount := copySummary{anchor: copies[0].Worker}, 0
	for _, held := range copies {
		targetCount += toInt(held.IsIncomplete)
	}
	for _, held := range copies {
		worker, state := &t.workers[held.Worker], states[held.Worker]
		refusesData := worker.IsDiskFull || state == VerifiedWithoutSpace
		isSource := !worker.IsDown && (!held.IsIncomplete || refusesData)
		summary.sourceCount += toInt(isSource)
		cannotComplete := held.IsIncomplete && (refusesData || worker.stallTime>>(targetCount-1) > stallTimeout)
		// Waiting for a reboot saves nothing if the copy there has yet to be fetched.
		isReplaced := state == Lost || state == Absent && (isRecent || held.IsIncomplete)
		if isReplaced || worker.IsDraining || cannotComplete {
			continue
		}
		summary.spansZones = summary.spansZones || summary.expectedCount > 0 && worker.Zone != summary.zone
		summary.expectedCount, summary.zone, summary.isFetching = summary.expectedCount+1, worker.Zone, summary.isFetching || held.IsIncomplete
		if isSource {
			summary.anchor = held.Worker
		}
	}
	return summary
}

// fetchesPerTarget is how many copies a worker has to fetch before others are preferred. A lost disk is thus
// shared by many targets, but does not make a new pair of workers, a new way to lose data, for each extent.
const fetchesPerTarget = 8

// chooseRepairTarget prefers a worker whose fetches progress, then another zone than that of the expected copy,
// then a partner of the anchor, unless that has its share of fetches or holds far more than the mean.
func (t *Topology) chooseRepairTarget(copies []Copy, summary copySummary, isEligible func(snapshot.WorkerID, *workerLoad) bool) []snapshot.WorkerID {
	const slackCopyCount = 4
	anchor, copyLimit := summary.anchor, 3*t.copyCount/(2*max(t.availableCount, 1))+slackCopyCount
	target, isFound := t.findCheapest(int(anchor), func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		isPartner := candidate.primaries[anchor] > 0 || candidate.secondaries[anchor] > 0 || candidate.fetchSources[anchor] > 0
		hasCopy := slices.ContainsFunc(copies, func(held Copy) bool { return held.Worker == id })
		return cost{
			toInt(candidate.isStalled() || t.isZoneStalled(copies, candidate.Zone)),
			toInt(summary.expectedCount > 0 && candidate.Zone == summary.zone),
			candidate.incompleteCount / fetchesPerTarget,
			toInt(!isPartner || candidate.copyCount >= copyLimit),
			candidate.incompleteCount,
			candidate.copyCount,
		}, !hasCopy && isEligible(id, candidate)
	})
	if !isFound {
		return nil
	}
	return []snapshot.WorkerID{target}
}

// listSurplus keeps the oldest verified copies in distinct zones, which are the local one and its usual partner.
func (t *Topology) listSurplus(copies []Copy, states []CopyVerificationState) (surplus []snapshot.WorkerID) {
	var verified []snapshot.WorkerID
	for _, held := range copies {
		if worker := &t.workers[held.Worker]; states[held.Worker].isVerified() && !held.IsIncomplete && !held.IsUnverified && !worker.IsDraining {
			verified = append(verified, held.Worker)
		}
	}
	if len(verified) < ReplicaCount {
		return nil
	}
	first := verified[0]
	second := verified[max(1, slices.IndexFunc(verified, func(id snapshot.WorkerID) bool { return t.workers[id].Zone != t.workers[first].Zone }))]
	zone := t.workers[first].Zone
	for _, held := range copies {
		worker, state := &t.workers[held.Worker], states[held.Worker]
		// A copy that awaits its verification may be the one to keep, and so may one that is being fetched into another zone.
		isSurplus := state.isVerified() && (!held.IsUnverified || worker.IsDraining)
		if held.IsIncomplete {
			isSurplus = t.workers[second].Zone != zone || worker.Zone == zone || !worker.AcceptsCopies() || state == VerifiedWithoutSpace
		}
		if held.Worker != first && held.Worker != second && isSurplus {
			surplus = append(surplus, held.Worker)
		}
	}
	return surplus
}
