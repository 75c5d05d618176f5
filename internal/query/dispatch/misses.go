package dispatch

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// missLifetime is for how long a miss affects the choice of drivers, and makes queries survey before they run.
const missLifetime = time.Minute

// replicaSet is the workers that store some extents of a query.
type replicaSet struct {
	key     string
	workers []snapshot.WorkerID
	extents []snapshot.ExtentID
}

func groupByReplicas(extents []*snapshot.Extent) (sets []*replicaSet) {
	setsByKey := map[string]*replicaSet{}
	var writer wire.Writer
	for _, extent := range extents {
		writer.Buffer = writer.Buffer[:0]
		wire.PutList(&writer, extent.Replicas)
		set := setsByKey[string(writer.Buffer)]
		if set == nil {
			set = &replicaSet{key: string(writer.Buffer), workers: extent.Replicas}
			setsByKey[set.key], sets = set, append(sets, set)
		}
		set.extents = append(set.extents, extent.ID)
	}
	return sets
}

// listExtents returns the extents of sets in ascending order.
func listExtents(sets []*replicaSet) (extents []snapshot.ExtentID) {
	for _, set := range sets {
		extents = append(extents, set.extents...)
	}
	slices.Sort(extents)
	return extents
}

// workerStates is a part of one node's reachability table.
type workerStates map[snapshot.WorkerID]liveness.State

// getBestState returns the state of the most responsive worker of set.
func (s workerStates) getBestState(set *replicaSet) liveness.State {
	best := liveness.Failed
	for _, worker := range set.workers {
		best = min(best, s[worker])
	}
	return best
}

// miss records that one worker, the observer, has reached no worker of a replicaSet.
type miss struct {
	time time.Time
	// hasFailed states that the silence has outlasted any slow link, or that the workers are down.
	hasFailed bool
	// isConfirmed states that the dispatcher does not reach the set either, so the fault is not the observer's.
	isConfirmed bool
	// hasCutOffDriver is that of the query whose survey has found the miss.
	hasCutOffDriver bool
}

// missTable is what the workers' reachability tables have told a dispatcher. The zero missTable is ready for use.
// It orders the drivers and selects an error. A query waits because of it only while a worker confirms it anew.
type missTable struct {
	mu sync.Mutex
	// misses is indexed by replicaSet.key, and then by observer.
	misses map[string]map[snapshot.WorkerID]miss
}

func (t *missTable) recordMiss(set *replicaSet, observer snapshot.WorkerID, latest miss) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.misses == nil {
		t.misses = map[string]map[snapshot.WorkerID]miss{}
	}
	if t.misses[set.key] == nil {
		t.misses[set.key] = map[snapshot.WorkerID]miss{}
	}
	t.misses[set.key][observer] = latest
}

// recordAnswer forgets the misses that observer has refuted. If it had missed set itself, the network has changed, and that is all of them.
func (t *missTable) recordAnswer(set *replicaSet, observer snapshot.WorkerID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, hadMissed := t.misses[set.key][observer]
	maps.DeleteFunc(t.misses[set.key], func(_ snapshot.WorkerID, old miss) bool { return hadMissed || old.isConfirmed })
}

// removeExpired reports whether any miss remains. None does while the cluster is healthy.
func (t *missTable) removeExpired() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.misses, func(_ string, misses map[snapshot.WorkerID]miss) bool {
		maps.DeleteFunc(misses, func(_ snapshot.WorkerID, old miss) bool { return time.Since(old.time) > missLifetime })
		return len(misses) == 0
	})
	return len(t.misses) > 0
}

// assessment is what a missTable means for one query.
type assessment struct {
	// disconnected lists, in ascending order, the workers that miss a set which the dispatcher reaches. They cannot drive the query.
	disconnected []snapshot.WorkerID
	// unavailable is empty unless no worker can drive the query. witness is then one that has missed its first set.
	unavailable []*replicaSet
	witness     snapshot.WorkerID
}

// assessSets considers the misses of sets that are younger than maxAge.
//
// A slow link must not count as an outage, so nothing follows until some miss has failed. The other misses then need
// no such age, because a survey finds one side of a partition after the other, and would take too long for most timeouts.
// A driver that is cut off is enough to prefer other workers.
func (t *missTable) assessSets(sets []*replicaSet, roster *snapshot.Roster, maxAge time.Duration) (result assessment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var mostMissed assessment
	hasFailed, hasCutOffDriver, maxObserverCount, isDisconnected := false, false, 0, map[snapshot.WorkerID]bool{}
	for _, set := range sets {
		observerCount, witness, isLost := 0, snapshot.WorkerID(0), false
		for observer, latest := range t.misses[set.key] {
			switch {
			case time.Since(latest.time) > maxAge:
			case !latest.isConfirmed:
				hasFailed, isDisconnected[observer] = hasFailed || latest.hasFailed, true
				hasCutOffDriver = hasCutOffDriver || latest.hasCutOffDriver
				if observerCount++; observerCount == 1 || observer < witness {
					witness = observer
				}
			case latest.hasFailed:
				if isLost = true; len(result.unavailable) == 0 {
					result.witness = observer
				}
			}
		}
		if isLost {
			result.unavailable = append(result.unavailable, set)
		}
		// A worker on the small side of a partition misses almost every set, so the error names the one that most workers miss.
		if observerCount > maxObserverCount {
			maxObserverCount, mostMissed = observerCount, assessment{unavailable: []*replicaSet{set}, witness: witness}
		}
	}
	if hasFailed || hasCutOffDriver {
		result.disconnected = slices.Sorted(maps.Keys(isDisconnected))
	}
	if !hasFailed {
		return result
	}
	for index, worker := range roster.Workers {
		if !worker.Down && !isDisconnected[snapshot.WorkerID(index)] {
			return result
		}
	}
	if len(result.unavailable) == 0 {
		result.unavailable, result.witness = mostMissed.unavailable, mostMissed.witness
	}
	return result
}
