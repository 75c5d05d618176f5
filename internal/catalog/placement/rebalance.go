package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// RebalanceExtent is what a rebalance knows about one extent.
type RebalanceExtent struct {
	ID          snapshot.ExtentID
	StoredBytes uint64
	// Day is the day of the newest record.
	Day int64
	// Holders lists the workers that have a copy, or those to which an earlier rebalance is moving the extent.
	Holders []snapshot.WorkerID
	// IsFixed keeps the extent on Holders.
	IsFixed bool
	// Copyset is the result of Rebalancer.AssignCopysets, which leaves it empty if the extent cannot move.
	Copyset Copyset
	// LacksSpace is set with Copyset if a better one has no disk space for the extent.
	LacksSpace bool
}

// RebalanceTable is the extents of one table.
type RebalanceTable struct {
	ReplicaCount int
	Extents      []RebalanceExtent
}

// Rebalancer assigns extents to copysets so that all workers hold the same amount of data.
// It shares no mutable state with its Topology, so its work need not block the catalog.
//
// It balances each table from its newest day backwards, with the load of the days that it has done. So every recent
// window is spread over all workers, which queries need, and the disks stay even when the oldest days expire.
// The tables go one by one, because a query reads only one.
type Rebalancer struct {
	workers  []rebalanceWorker
	copysets []Copyset
	// usableCount counts the workers that may hold copies, and totalBytes sums the load.
	usableCount int
	totalBytes  int64
}

type rebalanceWorker struct {
	// isUsable is false for a worker that is down or draining.
	isUsable bool
	// storedBytes is the load, and spareBytes the room for new copies. The copies that leave
	// make no room, or else two full workers could each wait for the other's move.
	storedBytes, spareBytes int64
}

// NewRebalancer returns a Rebalancer for the present workers and their disks.
func (t *Topology) NewRebalancer() *Rebalancer {
	r := &Rebalancer{workers: make([]rebalanceWorker, len(t.workers)), copysets: t.ListCopysets()}
	for id := range t.workers {
		worker := &t.workers[id]
		r.workers[id].isUsable = !worker.IsDown && !worker.IsDraining
		r.usableCount += toInt(r.workers[id].isUsable)
		if worker.AcceptsCopies() {
			r.workers[id].spareBytes = min(worker.space.getSpareBytes(), math.MaxInt64/2)
		}
	}
	return r
}

// AssignCopysets sets the Copyset of the extents, and reorders tables and their extents.
// A second run on the result moves nothing, unless disk space has limited the first.
func (r *Rebalancer) AssignCopysets(tables []RebalanceTable) {
	// A large table has the finest granularity, so it comes last and evens out what the others have left.
	slices.SortStableFunc(tables, func(a, b RebalanceTable) int { return cmp.Compare(a.sumStoredBytes(), b.sumStoredBytes()) })
	for _, table := range tables {
		candidates := slices.DeleteFunc(slices.Clone(r.copysets), func(copyset Copyset) bool {
			return len(copyset) < snapshot.MinReplicaCount ||
				slices.ContainsFunc(copyset.GetPrefix(table.ReplicaCount), func(id snapshot.WorkerID) bool { return !r.workers[id].isUsable })
		})
		slices.SortFunc(table.Extents, func(a, b RebalanceExtent) int {
			return cmp.Or(cmp.Compare(b.Day, a.Day), cmp.Compare(b.StoredBytes, a.StoredBytes), cmp.Compare(a.ID, b.ID))
		})
		for remaining := table.Extents; len(remaining) > 0; {
			count := slices.IndexFunc(remaining, func(extent RebalanceExtent) bool { return extent.Day != remaining[0].Day })
			if count < 0 {
				count = len(remaining)
			}
			r.balanceDay(remaining[:count], candidates, table.ReplicaCount)
			remaining = remaining[count:]
		}
	}
}

func (t RebalanceTable) sumStoredBytes() (storedBytes uint64) {
	for _, extent := range t.Extents {
		storedBytes += extent.StoredBytes
	}
	return storedBytes
}

// balanceDay moves one extent at a time to its cheapest copyset. Each move after an extent's
// first lowers the sum of the squares of the loads plus the cost of the new copies, so the loop ends.
func (r *Rebalancer) balanceDay(extents []RebalanceExtent, candidates []Copyset, replicaCount int) {
	// toleranceDivisor makes a new copy worthwhile only if it goes to a worker that holds 2% of the mean less.
	const toleranceDivisor = 50
	for index := range extents {
		r.addLoad(&extents[index], replicaCount, 1)
	}
	toleranceBytes := r.totalBytes / int64(max(r.usableCount, 1)) / toleranceDivisor
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for index := range extents {
			if extent := &extents[index]; !extent.IsFixed {
				r.addLoad(extent, replicaCount, -1)
				hasMoved = r.maybeMoveExtent(extent, candidates, replicaCount, max(toleranceBytes, int64(extent.StoredBytes/2), 1)) || hasMoved
				r.addLoad(extent, replicaCount, 1)
			}
		}
	}
}

func (r *Rebalancer) addLoad(extent *RebalanceExtent, replicaCount int, sign int64) {
	workers, storedBytes := extent.Holders, sign*int64(extent.StoredBytes)
	if extent.Copyset != nil {
		workers = extent.Copyset.GetPrefix(replicaCount)
	}
	for _, id := range workers {
		r.workers[id].storedBytes += storedBytes
		r.totalBytes += storedBytes
		if !slices.Contains(extent.Holders, id) {
			r.workers[id].spareBytes -= storedBytes
		}
	}
}

// maybeMoveExtent gives extent the candidate with the lowest load plus copyCost for each new copy, and reports whether that is a change.
func (r *Rebalancer) maybeMoveExtent(extent *RebalanceExtent, candidates []Copyset, replicaCount int, copyCost int64) (hasMoved bool) {
	bestCost, bestCostWithoutSpace := int64(math.MaxInt64), int64(math.MaxInt64)
	// getCost returns at least bestCost for a copyset that is no better, or lacks space. Ties go to the
	// lowest changeCount: the fewest new copies, and then the same primary.
	getCost := func(copyset Copyset) (total int64, changeCount int) {
		workers := copyset.GetPrefix(replicaCount)
		changeCount = toInt(workers[0] != extent.Holders[0])
		for _, id := range workers {
			total += r.workers[id].storedBytes
		}
		hasSpace := true
		for index := 0; index < len(workers) && total <= bestCost; index++ {
			if !slices.Contains(extent.Holders, workers[index]) {
				hasSpace = hasSpace && r.workers[workers[index]].spareBytes > int64(extent.StoredBytes)
				total, changeCount = total+copyCost, changeCount+2
			}
		}
		if !hasSpace {
			bestCostWithoutSpace = min(bestCostWithoutSpace, total)
			return math.MaxInt64, math.MaxInt
		}
		return total, changeCount
	}
	bestChangeCount := 0
	if extent.Copyset != nil {
		bestCost, bestChangeCount = getCost(extent.Copyset)
	}
	for _, copyset := range candidates {
		if total, changeCount := getCost(copyset); total < bestCost || total == bestCost && extent.Copyset != nil && changeCount < bestChangeCount {
			extent.Copyset, bestCost, bestChangeCount, hasMoved = copyset, total, changeCount, true
		}
	}
	extent.LacksSpace = bestCostWithoutSpace < bestCost
	return hasMoved
}
