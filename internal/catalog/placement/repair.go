package placement

import (
	"slices"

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
	var expectedCount, sourceCount int
	anchor := copies[0].Worker
	for _, held := range copies {
		worker := &t.workers[held.Worker]
		canComplete := !held.IsIncomplete || !worker.IsDiskFull && states[held.Worker] != VerifiedWithoutSpace
		// Waiting for a reboot saves nothing if the copy there has yet to be fetched.
		isReplaced := states[held.Worker] == Lost || states[held.Worker] == Absent && (isRecent || held.IsIncomplete)
		if !isReplaced && !worker.IsDraining && canComplete {
			expectedCount++
			if !held.IsIncomplete && !worker.IsDown {
				anchor = held.Worker
			}
		}
		if !worker.IsDown && !held.IsIncomplete {
			sourceCount++
		}
	}
	switch {
	case expectedCount < ReplicaCount && sourceCount > 0:
		return Repair{Add: t.chooseRepairTarget(copies, anchor, states)}
	case len(copies) > ReplicaCount:
		return Repair{Remove: t.listSurplus(copies, states)}
	}
	return Repair{}
}

// fetchesPerTarget is how many copies a worker has to fetch before others are preferred. A lost disk is thus
// shared by many targets, but does not make a new pair of workers, a new way to lose data, for each extent.
const fetchesPerTarget = 8

// chooseRepairTarget prefers a partner of anchor, unless it has its share of fetches or holds far more than the mean.
func (t *Topology) chooseRepairTarget(copies []Copy, anchor snapshot.WorkerID, states []CopyVerificationState) []snapshot.WorkerID {
	const slackCopyCount = 4
	copyLimit := 3*t.copyCount/(2*max(t.availableCount, 1)) + slackCopyCount
	target, isFound := t.findCheapest(int(anchor), func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		isPartner := candidate.primaries[anchor] > 0 || candidate.secondaries[anchor] > 0 || candidate.fetchSources[anchor] > 0
		hasCopy := slices.ContainsFunc(copies, func(held Copy) bool { return held.Worker == id })
		return cost{
			toInt(candidate.Zone == t.workers[anchor].Zone),
			candidate.incompleteCount / fetchesPerTarget,
			toInt(!isPartner || candidate.copyCount >= copyLimit),
			candidate.incompleteCount,
			candidate.copyCount,
		}, !hasCopy && states[id] != VerifiedWithoutSpace
	})
	if !isFound {
		return nil
	}
	return []snapshot.WorkerID{target}
}

// listSurplus keeps the oldest verified copies, which are the local one and its usual partner.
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
	for _, held := range copies {
		// A copy that awaits its verification may be the one to keep.
		isDecided := states[held.Worker].isVerified() && (!held.IsUnverified || t.workers[held.Worker].IsDraining)
		if held.Worker != first && held.Worker != second && (held.IsIncomplete || isDecided) {
			surplus = append(surplus, held.Worker)
		}
	}
	return surplus
}
