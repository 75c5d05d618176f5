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
	// Absent workers have been down for longer than the restart of a process takes, but
	// may be rebooting. Only their copies of recent extents are replaced.
	Absent
	// Lost workers have been down for so long that all their copies are replaced.
	Lost
)

// Repair is the next change to the copies of one sealed extent. At most one field is set.
type Repair struct {
	// Add is a worker that must fetch a copy.
	Add []snapshot.WorkerID
	// Remove lists surplus copies. Extent.ReplicaCount complete copies on Verified workers remain.
	Remove []snapshot.WorkerID
	// LacksSpace means that the extent needs a copy, which would fill every possible target beyond MaxFillPercent.
	LacksSpace bool
	// IsMoveBlocked means that the extent has all its copies, and that a move to its copyset would cost a zone or overfill a disk.
	IsMoveBlocked bool
}

// maxCandidateCount bounds the workers that all searches of one plan examine, because a plan blocks the catalog.
// The extents for which it does not suffice are the least urgent ones, and wait for a later plan.
const maxCandidateCount = 250_000

// Planner plans the changes to the copies of sealed extents. It serves one pass over the extents.
type Planner struct {
	*Topology
	states []CopyVerificationState
	// isZoneAvailable holds the zones that have a worker that accepts copies.
	isZoneAvailable map[string]bool
	candidateCount  int
	// hasLackedSpace is the result of the last search, which stands for those beyond maxCandidateCount.
	hasLackedSpace bool
}

// NewPlanner returns a Planner. states is indexed by worker.
func (t *Topology) NewPlanner(states []CopyVerificationState) *Planner {
	zones := map[string]bool{}
	for id := range t.workers {
		if worker := &t.workers[id]; worker.AcceptsCopies() {
			zones[worker.Zone] = true
		}
	}
	return &Planner{Topology: t, states: states, isZoneAvailable: zones}
}

// Urgency orders the extents whose copies must change. The lowest comes first.
type Urgency int

// The urgency of an extent that lacks a copy is the number of its copies that can be read, which is below these.
const (
	moveUrgency Urgency = snapshot.MaxReplicaCount + 1 + iota
	// NoUrgency means that PlanRepair has nothing to do.
	NoUrgency
)

// GetUrgency returns how soon PlanRepair should be called for extent.
func (p *Planner) GetUrgency(extent *Extent) Urgency {
	switch summary := p.summarizeCopies(extent); {
	case summary.needsCopy(extent):
		return Urgency(min(summary.sourceCount, snapshot.MaxReplicaCount))
	case len(extent.Copies) > extent.ReplicaCount || p.isMisplaced(extent, &summary):
		return moveUrgency
	}
	return NoUrgency
}

// PlanRepair returns the next step towards exactly extent.ReplicaCount complete copies, in distinct zones and on the extent's copyset.
// A complete copy on a worker that is down is never removed, because the worker may return.
func (p *Planner) PlanRepair(extent *Extent) Repair {
	summary := p.summarizeCopies(extent)
	if summary.needsCopy(extent) {
		return p.planCopy(extent, &summary, func(snapshot.WorkerID, *workerLoad) bool { return true })
	}
	if surplus := p.listSurplus(extent); surplus != nil {
		return Repair{Remove: surplus}
	}
	return p.planMove(extent, &summary)
}

// StartPlan must precede each plan whose new copies are passed to AddPlannedCopy. The plans are a second apart.
func (p *Planner) StartPlan() {
	for id := range p.workers {
		p.workers[id].space.startPlan()
	}
}

// AddPlannedCopy lets the later extents of this plan see the load of a new copy, until undo is called.
func (p *Planner) AddPlannedCopy(extent Extent, target snapshot.WorkerID) (undo func()) {
	planned := extent
	planned.Copies = append(slices.Clip(extent.Copies), Copy{Worker: target, IsIncomplete: true})
	p.ReplaceExtent(extent, planned)
	space := &p.workers[target].space
	space.addPendingCopy(extent.CopyBytes)
	space.queue.ByteCount += extent.CopyBytes
	return func() {
		p.ReplaceExtent(planned, extent)
		space.queue.ByteCount -= extent.CopyBytes
	}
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
	// expected holds the workers of the first expected copies. An array keeps a pass over all extents from allocating.
	expected      [2 * snapshot.MaxReplicaCount]snapshot.WorkerID
	expectedCount int
	// sourceCount counts the copies on workers that are up, except those that can still be repaired in place.
	sourceCount int
	// anchor is the worker whose partners are preferred for a new copy.
	anchor snapshot.WorkerID
	// isFetching means that an expected copy is incomplete.
	isFetching bool
}

func (s *copySummary) listExpected() []snapshot.WorkerID { return s.expected[:s.expectedCount] }

func (s *copySummary) needsCopy(extent *Extent) bool {
	return s.expectedCount < extent.ReplicaCount && s.sourceCount > 0
}

func (p *Planner) summarizeCopies(extent *Extent) copySummary {
	summary, targetCount := copySummary{anchor: extent.Copies[0].Worker}, 0
	for _, held := range extent.Copies {
		targetCount += toInt(held.IsIncomplete)
	}
	for _, held := range extent.Copies {
		worker, state := &p.workers[held.Worker], p.states[held.Worker]
		refusesData := worker.IsDiskFull || extent.isRefusedBy(held.Worker)
		isSource := !worker.IsDown && (!held.IsIncomplete || refusesData)
		summary.sourceCount += toInt(isSource)
		cannotComplete := held.IsIncomplete && (refusesData || worker.stallTime>>(targetCount-1) > stallTimeout)
		// Waiting for a reboot saves nothing if the copy there has yet to be fetched.
		isReplaced := state == Lost || state == Absent && (extent.IsRecent || held.IsIncomplete)
		if isReplaced || worker.IsDraining || cannotComplete || summary.expectedCount == len(summary.expected) {
			continue
		}
		summary.expected[summary.expectedCount] = held.Worker
		summary.expectedCount, summary.isFetching = summary.expectedCount+1, summary.isFetching || held.IsIncomplete
		if isSource {
			summary.anchor = held.Worker
		}
	}
	return summary
}

// fetchesPerTarget is how many copies a worker has to fetch before others are preferred. A lost disk is thus
// shared by many targets, but does not make a new pair of workers, a new way to lose data, for each extent.
const fetchesPerTarget = 8

// planCopy prefers a worker whose fetches progress, then a zone without an expected copy, then the extent's copyset,
// then a worker that shares other extents with the anchor, unless that has its share of fetches or holds far more than the mean.
func (p *Planner) planCopy(extent *Extent, summary *copySummary, isEligible func(snapshot.WorkerID, *workerLoad) bool) Repair {
	const slackCopyCount = 4
	anchor, copyset, copyLimit := summary.anchor, extent.Copyset.GetPrefix(extent.ReplicaCount), 5*p.copyCount/(4*max(p.availableCount, 1))+slackCopyCount
	lacksSpace := false
	getCost := func(id snapshot.WorkerID, candidate *workerLoad) (cost, bool) {
		if extent.hasCopy(id) || !isEligible(id, candidate) {
			return cost{}, false
		}
		if !p.hasSpace(id, extent) {
			lacksSpace = true
			return cost{}, false
		}
		return cost{
			toInt(candidate.isStalled() || p.isZoneStalled(extent.Copies, candidate.Zone)),
			p.countInZone(summary.listExpected(), candidate.Zone),
			copyset.GetRank(id),
			candidate.countFetches() / fetchesPerTarget,
			toInt(candidate.copyCount >= copyLimit || candidate.sharedCounts[anchor] == 0),
			candidate.countFetches(),
			candidate.copyCount,
		}, true
	}
	// No search can beat a member of the copyset that makes progress and adds a zone.
	for _, id := range copyset {
		if c, isCandidate := getCost(id, &p.workers[id]); isCandidate && p.workers[id].AcceptsCopies() && c[0]+c[1] == 0 {
			return p.maybeQueueCopy(extent, id)
		}
	}
	if p.candidateCount += len(p.workers); p.candidateCount > maxCandidateCount {
		return Repair{LacksSpace: p.hasLackedSpace}
	}
	lacksSpace = slices.ContainsFunc(extent.Copies, func(held Copy) bool {
		return held.IsIncomplete && extent.isRefusedBy(held.Worker)
	})
	target, isFound := p.findCheapest(int(anchor), getCost)
	if p.hasLackedSpace = !isFound && lacksSpace; !isFound {
		return Repair{LacksSpace: lacksSpace}
	}
	return p.maybeQueueCopy(extent, target)
}

// maybeQueueCopy returns no change while the target must first finish other copies. Another target would need a move later.
func (p *Planner) maybeQueueCopy(extent *Extent, target snapshot.WorkerID) Repair {
	if !p.workers[target].space.isCertainToFit(extent.CopyBytes) {
		return Repair{}
	}
	return Repair{Add: []snapshot.WorkerID{target}}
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

// listSurplus returns the copies that the best extent.ReplicaCount verified ones make unnecessary.
func (p *Planner) listSurplus(extent *Extent) (surplus []snapshot.WorkerID) {
	var verified, fetching []snapshot.WorkerID
	for _, held := range extent.Copies {
		worker, state := &p.workers[held.Worker], p.states[held.Worker]
		if held.IsIncomplete && worker.AcceptsCopies() && !extent.isRefusedBy(held.Worker) {
			fetching = append(fetching, held.Worker)
		} else if !held.IsIncomplete && state == Verified && !held.IsUnverified && !worker.IsDraining {
			verified = append(verified, held.Worker)
		}
	}
	if len(verified) < extent.ReplicaCount {
		return nil
	}
	kept, keptAfterFetches := p.chooseBestCopies(extent, verified), p.chooseBestCopies(extent, slices.Concat(verified, fetching))
	for _, held := range extent.Copies {
		// A copy that awaits its verification may be the one to keep, and so may one that is being fetched.
		isSurplus := p.states[held.Worker] == Verified && (!held.IsUnverified || p.workers[held.Worker].IsDraining)
		if held.IsIncomplete {
			isSurplus = !slices.Contains(keptAfterFetches, held.Worker)
		}
		if isSurplus && !slices.Contains(kept, held.Worker) {
			surplus = append(surplus, held.Worker)
		}
	}
	return surplus
}

// chooseBestCopies returns extent.ReplicaCount of candidates, which must have that many: in the most zones,
// then with the most members of the copyset, then the earliest. Moves use the same order, so none undoes another.
func (t *Topology) chooseBestCopies(extent *Extent, candidates []snapshot.WorkerID) (best []snapshot.WorkerID) {
	copyset := extent.Copyset.GetPrefix(extent.ReplicaCount)
	getCost := func(id snapshot.WorkerID) []int {
		return []int{toInt(slices.Contains(best, id)), min(t.countInZone(best, t.workers[id].Zone), 1), copyset.GetRank(id)}
	}
	for range extent.ReplicaCount {
		best = append(best, slices.MinFunc(candidates, func(a, b snapshot.WorkerID) int { return slices.Compare(getCost(a), getCost(b)) }))
	}
	return best
}
