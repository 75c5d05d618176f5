// Package placement decides which workers hold each extent. It does no I/O and reads no clock.
package placement

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ReplicaCount is the number of copies that every extent should have.
const ReplicaCount = 2

// Worker is what placement knows about one worker.
type Worker struct {
	Zone                           string
	IsDown, IsDraining, IsDiskFull bool
}

// AcceptsCopies reports whether the worker may receive new data.
func (w Worker) AcceptsCopies() bool { return !w.IsDown && !w.IsDraining && !w.IsDiskFull }

// Copy is one worker's copy of an extent.
type Copy struct {
	Worker snapshot.WorkerID
	// IsIncomplete marks a copy that is being fetched, because it is new, lost or damaged.
	IsIncomplete bool
	// IsUnverified marks a copy that its worker has not read since it started.
	IsUnverified bool
}

// Extent is what placement knows about one extent.
type Extent struct {
	// Copies has distinct workers. The first is the primary, and the others are its secondaries.
	Copies           []Copy
	IsOpen, IsStripe bool
}

// multiset counts occurrences of workers. It has no zero entries.
type multiset map[snapshot.WorkerID]int

func (m multiset) add(worker snapshot.WorkerID, delta int) {
	if m[worker] += delta; m[worker] == 0 {
		delete(m, worker)
	}
}

// workerLoad is a worker with its load.
type workerLoad struct {
	Worker
	// incompleteCount counts those of the worker's copies that it has yet to fetch.
	copyCount, incompleteCount int
	// stallTime is for how long the worker has had copies to fetch without any progress.
	stallTime time.Duration
	disk      DiskSpace
	// fetchSources counts, for each other worker, the incomplete copies here of which it has a copy too.
	fetchSources multiset
	// stripeCount counts the open stripes whose primary this worker is.
	stripeCount int
	// secondaries and primaries count the extents shared with each partner, by the partner's role.
	secondaries, primaries multiset
	// openPrimaries is primaries, for open extents only.
	openPrimaries multiset
}

// Topology is the workers and their load. The zero Topology has no workers.
type Topology struct {
	workers []workerLoad
	// availableCount counts the workers that accept copies.
	availableCount int
	copyCount      int
	// stripeCursor rotates ties between the candidates for a stripe.
	stripeCursor int
}

// SetWorker updates a worker, or adds it if id is the number of workers.
func (t *Topology) SetWorker(id snapshot.WorkerID, worker Worker) {
	if int(id) == len(t.workers) {
		t.workers = append(t.workers, workerLoad{secondaries: multiset{}, primaries: multiset{}, openPrimaries: multiset{}, fetchSources: multiset{}})
	} else if t.workers[id].AcceptsCopies() {
		t.availableCount--
	}
	t.workers[id].Worker = worker
	if worker.AcceptsCopies() {
		t.availableCount++
	}
}

// CountAvailableWorkers returns the number of workers that accept copies.
func (t *Topology) CountAvailableWorkers() int { return t.availableCount }

// AddExtent adds extent to the load of its workers.
func (t *Topology) AddExtent(extent Extent) { t.addLoad(extent, 1) }

// RemoveExtent undoes AddExtent.
func (t *Topology) RemoveExtent(extent Extent) { t.addLoad(extent, -1) }

// ReplaceExtent removes one extent and adds another.
func (t *Topology) ReplaceExtent(removed, added Extent) {
	t.RemoveExtent(removed)
	t.AddExtent(added)
}

func (t *Topology) addLoad(extent Extent, delta int) {
	t.addFetchLoad(extent, delta)
	primary := extent.Copies[0].Worker
	t.copyCount += delta * len(extent.Copies)
	t.workers[primary].copyCount += delta
	if extent.IsOpen && extent.IsStripe {
		t.workers[primary].stripeCount += delta
	}
	for _, held := range extent.Copies[1:] {
		secondary := &t.workers[held.Worker]
		secondary.copyCount += delta
		secondary.primaries.add(primary, delta)
		t.workers[primary].secondaries.add(held.Worker, delta)
		if extent.IsOpen {
			secondary.openPrimaries.add(primary, delta)
		}
	}
}

func (t *Topology) addFetchLoad(extent Extent, delta int) {
	for _, held := range extent.Copies {
		if held.IsIncomplete {
			target := &t.workers[held.Worker]
			target.incompleteCount += delta
			for _, source := range extent.Copies {
				target.fetchSources.add(source.Worker, delta)
			}
		}
	}
}

// cost ranks a candidate. Costs compare lexicographically, and the lowest wins.
type cost [9]int

func (c cost) isBelow(other cost) bool { return slices.Compare(c[:], other[:]) < 0 }

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// findCheapest returns the candidate of lowest cost among the workers that accept copies.
// A tie goes to the first one after start, in ring order.
func (t *Topology) findCheapest(
	start int, getCost func(snapshot.WorkerID, *workerLoad) (c cost, isCandidate bool),
) (best snapshot.WorkerID, isFound bool) {
	var bestCost cost
	for offset := range t.workers {
		id := snapshot.WorkerID((start + 1 + offset) % len(t.workers))
		if candidate := &t.workers[id]; candidate.AcceptsCopies() {
			if c, isCandidate := getCost(id, candidate); isCandidate && (!isFound || c.isBelow(bestCost)) {
				best, bestCost, isFound = id, c, true
			}
		}
	}
	return best, isFound
}
