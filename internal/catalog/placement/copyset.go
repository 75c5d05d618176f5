package placement

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Copyset is a worker followed by its partners. The extents that the worker writes belong on the first two, or on all
// three if their table has three copies, so a change of that number adds or deletes one copy and moves no other.
// It is shorter in a cluster of fewer than three workers. A Copyset is immutable.
//
// Every set of workers that holds all copies of some extent is a way to lose data. With one copyset per worker,
// there are no more such sets than workers. journal/copysets.md compares the alternatives.
type Copyset []snapshot.WorkerID

// GetPrefix returns the workers of an extent with replicaCount copies.
func (c Copyset) GetPrefix(replicaCount int) Copyset { return c[:min(len(c), replicaCount)] }

// GetRank returns the index of worker, or snapshot.MaxReplicaCount if it is not a member.
func (c Copyset) GetRank(worker snapshot.WorkerID) int {
	if index := slices.Index(c, worker); index >= 0 {
		return index
	}
	return snapshot.MaxReplicaCount
}

// SetCopyset records the copyset of a worker.
func (t *Topology) SetCopyset(id snapshot.WorkerID, copyset Copyset) {
	if !slices.Equal(t.workers[id].copyset, copyset) {
		t.workers[id].copyset, t.copysets = copyset, nil
	}
}

// ListCopysets returns the copyset of each worker, which is empty for a removed one. The result must not be modified.
//
// It is the last copysets, changed only as far as the workers that have joined, left or changed their zone require.
// Whether a worker is up has no effect, so a reboot changes nothing. The goals are, in this order:
//  1. The members of a copyset are in as many zones as possible.
//  2. All workers are the first partner of equally many others, and likewise the second.
//  3. Two workers share at most one copyset, so that the load of a failed worker spreads over many.
func (t *Topology) ListCopysets() []Copyset {
	if t.copysets == nil {
		planner := newCopysetPlanner(t.workers)
		for rank := 1; rank < min(snapshot.MaxReplicaCount, len(planner.members)); rank++ {
			planner.choosePartners(rank)
		}
		t.copysets = planner.copysets
		for id, copyset := range t.copysets {
			t.workers[id].copyset = copyset
		}
	}
	return t.copysets
}

// copysetPlanner extends all copysets by one partner at a time.
type copysetPlanner struct {
	workers []workerLoad
	// members lists the workers that are not removed.
	members []snapshot.WorkerID
	// zones has the index of each worker's zone, and zoneSizes the number of members in each zone.
	zones, zoneSizes []int
	copysets         []Copyset
	// pairCounts counts the copysets that contain each pair of workers. repeatCount is the sum of its excess over 1.
	pairCounts  map[[2]snapshot.WorkerID]int
	repeatCount int

	// rank is the index of the partners that are being chosen.
	rank int
	// useCounts says of how many workers each is the partner.
	useCounts []int
	// minZoneOverlaps has, for each worker, the lowest result of getZoneOverlap that a candidate can have.
	minZoneOverlaps []int
}

func newCopysetPlanner(workers []workerLoad) *copysetPlanner {
	p := &copysetPlanner{workers: workers, zones: make([]int, len(workers)), copysets: make([]Copyset, len(workers)), pairCounts: map[[2]snapshot.WorkerID]int{}}
	zoneIndexes := map[string]int{}
	for index := range workers {
		if worker, id := &workers[index], snapshot.WorkerID(index); !worker.IsRemoved {
			if _, isKnown := zoneIndexes[worker.Zone]; !isKnown {
				zoneIndexes[worker.Zone], p.zoneSizes = len(p.zoneSizes), append(p.zoneSizes, 0)
			}
			p.zones[id], p.members, p.copysets[id] = zoneIndexes[worker.Zone], append(p.members, id), Copyset{id}
			p.zoneSizes[p.zones[id]]++
		}
	}
	return p
}

func (p *copysetPlanner) choosePartners(rank int) {
	p.rank, p.useCounts, p.minZoneOverlaps = rank, make([]int, len(p.workers)), make([]int, len(p.workers))
	for _, id := range p.members {
		p.minZoneOverlaps[id] = p.findMinZoneOverlap(id)
		if last := p.workers[id].copyset; len(last) > rank && p.isAllowed(id, last[rank]) {
			p.setPartner(id, last[rank])
		}
	}
	for _, id := range p.members {
		if len(p.copysets[id]) == rank {
			p.setPartner(id, p.findLeastUsed(id))
		}
	}
	// Each change lowers the sum of the squares of useCounts, or keeps it and lowers repeatCount, so the loop ends.
	for hasChanged := true; hasChanged; {
		hasChanged = p.balanceUseCounts()
		for _, id := range p.members {
			hasChanged = p.maybeSwapRepeatedPartner(id) || hasChanged
		}
	}
}

// getZoneOverlap returns how many of the earlier members of the copyset of id are in zone.
func (p *copysetPlanner) getZoneOverlap(id snapshot.WorkerID, zone int) (count int) {
	for _, member := range p.copysets[id][:p.rank] {
		count += toInt(p.zones[member] == zone)
	}
	return count
}

func (p *copysetPlanner) findMinZoneOverlap(id snapshot.WorkerID) int {
	minOverlap := p.rank
	for zone := 0; zone < len(p.zoneSizes) && minOverlap > 0; zone++ {
		if overlap := p.getZoneOverlap(id, zone); overlap < p.zoneSizes[zone] {
			minOverlap = min(minOverlap, overlap)
		}
	}
	return minOverlap
}

func (p *copysetPlanner) isAllowed(id, partner snapshot.WorkerID) bool {
	return !p.workers[partner].IsRemoved && !slices.Contains(p.copysets[id][:p.rank], partner) && p.getZoneOverlap(id, p.zones[partner]) == p.minZoneOverlaps[id]
}

func (p *copysetPlanner) getPartner(id snapshot.WorkerID) snapshot.WorkerID {
	return p.copysets[id][p.rank]
}

func (p *copysetPlanner) setPartner(id, partner snapshot.WorkerID) {
	if len(p.copysets[id]) > p.rank {
		p.countPartner(id, -1)
	}
	p.copysets[id] = append(p.copysets[id][:p.rank], partner)
	p.countPartner(id, 1)
}

func (p *copysetPlanner) countPartner(id snapshot.WorkerID, delta int) {
	partner := p.getPartner(id)
	p.useCounts[partner] += delta
	for _, member := range p.copysets[id][:p.rank] {
		pair := newPair(member, partner)
		previousCount := p.pairCounts[pair]
		p.pairCounts[pair] += delta
		p.repeatCount += max(previousCount+delta-1, 0) - max(previousCount-1, 0)
	}
}

func newPair(a, b snapshot.WorkerID) [2]snapshot.WorkerID {
	return [2]snapshot.WorkerID{min(a, b), max(a, b)}
}

// countPairUses sums the copysets that contain partner and one of the earlier members of the copyset of id.
func (p *copysetPlanner) countPairUses(id, partner snapshot.WorkerID) (count int) {
	for _, member := range p.copysets[id][:p.rank] {
		count += p.pairCounts[newPair(member, partner)]
	}
	return count
}

// findLeastUsed returns the allowed partner of id that the fewest workers use. Shared extents break ties, so that the data of an
// earlier release can stay. Then the count of copies does, or else workers that join one by one would all write their first extents to the same partner.
func (p *copysetPlanner) findLeastUsed(id snapshot.WorkerID) (best snapshot.WorkerID) {
	bestCost := cost{len(p.workers)}
	for offset := range p.workers {
		candidate := snapshot.WorkerID((int(id) + 1 + offset) % len(p.workers))
		if (cost{p.useCounts[candidate]}).isBelow(bestCost) && p.isAllowed(id, candidate) {
			if c := (cost{p.useCounts[candidate], p.countPairUses(id, candidate), -p.workers[id].sharedCounts[candidate], p.workers[candidate].copyCount}); c.isBelow(bestCost) {
				best, bestCost = candidate, c
			}
		}
	}
	return best
}

// balanceUseCounts makes one pass that moves workers away from overused partners, and reports whether it has moved any.
func (p *copysetPlanner) balanceUseCounts() (hasChanged bool) {
	minUseCount := len(p.members)
	for _, id := range p.members {
		minUseCount = min(minUseCount, p.useCounts[id])
	}
	// Zones of unequal sizes leave many partners overused. The search fails alike for all copysets with the same zones and load.
	hasFailed := map[[3]int]bool{}
	for _, id := range p.members {
		useCount := p.useCounts[p.getPartner(id)]
		if class := [3]int{p.zones[id], p.zones[p.copysets[id][p.rank-1]], useCount}; useCount >= minUseCount+2 && !hasFailed[class] {
			hasFailed[class] = !p.maybeRelievePartner(id)
			hasChanged = hasChanged || !hasFailed[class]
		}
	}
	return hasChanged
}

// maybeRelievePartner gives id a partner that is less used than its present one. If
// the zones allow no such partner, id takes that of another worker for which they do.
func (p *copysetPlanner) maybeRelievePartner(id snapshot.WorkerID) bool {
	maxUseCount := p.useCounts[p.getPartner(id)] - 2
	if partner := p.findLeastUsed(id); p.useCounts[partner] <= maxUseCount {
		p.setPartner(id, partner)
		return true
	}
	for _, other := range p.members {
		if taken := p.getPartner(other); other != id && p.isAllowed(id, taken) {
			if partner := p.findLeastUsed(other); p.useCounts[partner] <= maxUseCount {
				p.setPartner(other, partner)
				p.setPartner(id, taken)
				return true
			}
		}
	}
	return false
}

// maybeSwapRepeatedPartner exchanges the partner of id with that of another worker, if that lowers repeatCount.
func (p *copysetPlanner) maybeSwapRepeatedPartner(id snapshot.WorkerID) bool {
	// Nearly every swap helps, unless a zone is so small that none does.
	const maxAttemptCount = 16
	partner, repeatCount, attemptCount := p.getPartner(id), p.repeatCount, 0
	if p.countPairUses(id, partner) == p.rank {
		return false
	}
	for _, other := range p.members {
		if otherPartner := p.getPartner(other); otherPartner != partner && p.isAllowed(id, otherPartner) && p.isAllowed(other, partner) {
			p.setPartner(id, otherPartner)
			if p.setPartner(other, partner); p.repeatCount < repeatCount {
				return true
			}
			p.setPartner(id, partner)
			p.setPartner(other, otherPartner)
			if attemptCount++; attemptCount == maxAttemptCount {
				break
			}
		}
	}
	return false
}
