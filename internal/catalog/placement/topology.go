// Package placement decides which workers hold each extent. It does no I/O and reads no clock.
//
// Within 10 s of a partner's return, the open extent of its substitute is sealed and the copy moves back. An open extent that lacks a zone
// or a third copy is sealed within 5 s of a worker being able to supply it. A hot writer keeps no copy of its stripes, unless it is the
// only worker of a second zone.
package placement

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Worker is what placement knows about one worker.
type Worker struct {
	Zone string
	// IsRemoved implies IsDown.
	IsDown, IsDraining, IsDiskFull, IsRemoved bool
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
	Copies []Copy
	// Copyset is where the copies belong. It is empty for an extent that may stay wherever it is.
	Copyset Copyset
	// ReplicaCount is the number of copies that the extent's table asks for.
	ReplicaCount int
	// CopyBytes is the disk space that a new copy takes. RefusedBy lists the workers that have lately refused one for lack of that.
	CopyBytes        int64
	RefusedBy        []snapshot.WorkerID
	IsOpen, IsStripe bool
	// IsRecent marks an extent whose copies on Absent workers are replaced.
	IsRecent bool
}

func (e *Extent) hasCopy(worker snapshot.WorkerID) bool {
	return slices.ContainsFunc(e.Copies, func(held Copy) bool { return held.Worker == worker })
}

func (e *Extent) isRefusedBy(worker snapshot.WorkerID) bool {
	return slices.Contains(e.RefusedBy, worker)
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
	// copyset is the last one that was recorded or planned. It is empty or outdated while Topology.copysets is nil.
	copyset Copyset
	// incompleteCount counts those of the worker's copies that it has yet to fetch, and openCount those that are being written.
	copyCount, incompleteCount, openCount int
	// stallTime is for how long the worker has had copies to fetch without any progress.
	stallTime time.Duration
	space     workerSpace
	// stripeCount counts the open stripes whose primary this worker is.
	stripeCount int
	// sharedCounts counts, for each worker, the extents of which both have a copy.
	sharedCounts multiset
}

// Topology is the workers and their load. The zero Topology has no workers.
type Topology struct {
	workers []workerLoad
	// availableCount counts the workers that accept copies.
	availableCount int
	copyCount      int
	// stripeCursor rotates ties between the candidates for a stripe.
	stripeCursor int
	// copysets caches the result of ListCopysets, or is nil.
	copysets []Copyset
}

// SetWorker updates a worker, or adds it if id is the number of workers.
func (t *Topology) SetWorker(id snapshot.WorkerID, worker Worker) {
	if int(id) == len(t.workers) {
		t.workers = append(t.workers, workerLoad{Worker: Worker{IsDown: true}, sharedCounts: multiset{}})
		t.copysets = nil
	}
	previous := t.workers[id].Worker
	if previous.Zone != worker.Zone || previous.IsRemoved != worker.IsRemoved {
		t.copysets = nil
	}
	t.availableCount += toInt(worker.AcceptsCopies()) - toInt(previous.AcceptsCopies())
	t.workers[id].Worker = worker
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
	t.copyCount += delta * len(extent.Copies)
	t.workers[extent.Copies[0].Worker].stripeCount += delta * toInt(extent.IsOpen && extent.IsStripe)
	for _, held := range extent.Copies {
		worker := &t.workers[held.Worker]
		worker.copyCount += delta
		worker.openCount += delta * toInt(extent.IsOpen)
		worker.incompleteCount += delta * toInt(held.IsIncomplete)
		for _, other := range extent.Copies {
			worker.sharedCounts.add(other.Worker, delta)
		}
	}
}

// countInZone returns how many of workers are in zone.
func (t *Topology) countInZone(workers []snapshot.WorkerID, zone string) (count int) {
	for _, id := range workers {
		count += toInt(t.workers[id].Zone == zone)
	}
	return count
}

// countZones returns the number of distinct zones of workers.
func (t *Topology) countZones(workers []snapshot.WorkerID) (count int) {
	for index, id := range workers {
		count += toInt(t.countInZone(workers[:index], t.workers[id].Zone) == 0)
	}
	return count
}

// cost ranks a candidate. Costs compare lexicographically, and the lowest wins.
type cost [7]int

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
