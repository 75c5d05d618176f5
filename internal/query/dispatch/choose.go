package dispatch

import (
	"iter"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A few drivers keep their connections warm and their views recent, but each also has the work of a leaf. So their
// number doubles until none gets more than queriesPerDriver queries a second from this coordinator.
const (
	minDriverCount, maxDriverCount = 4, 64
	queriesPerDriver               = 32
	// driverRetention is the time for which the drivers of a peak stay, since new ones first need a view and connections.
	driverRetention = time.Minute
)

// queryRate counts the queries of each second. The zero queryRate is ready for use.
type queryRate struct {
	mu          sync.Mutex
	secondStart time.Time
	queryCount  int
	// driverCount is the most that any second has needed since peakTime.
	driverCount int
	peakTime    time.Time
}

// countDrivers counts one more query, and returns the number of drivers: a power of two in [minDriverCount, maxDriverCount].
func (r *queryRate) countDrivers() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.secondStart) >= time.Second {
		r.secondStart, r.queryCount = now, 0
	}
	neededCount := min(max(1<<bits.Len(uint(r.queryCount/queriesPerDriver)), minDriverCount), maxDriverCount)
	if r.queryCount++; neededCount >= r.driverCount || now.Sub(r.peakTime) >= driverRetention {
		r.driverCount, r.peakTime = neededCount, now
	}
	return r.driverCount
}

// chooseDriver returns the first of scanDriverCandidates that is not tried. If possible it is not down, not the one
// that has just missed data, not disconnected from an extent, not a suspect, and not stalling, in this order of importance. Some worker must be untried.
func (q *query) chooseDriver(roster *snapshot.Roster, tried []snapshot.WorkerID) snapshot.WorkerID {
	unusable := slices.Concat(tried, listDownWorkers(roster))
	unsuccessful := unusable
	if q.misses.count > 0 {
		unsuccessful = append(slices.Clip(unusable), q.misses.driver)
	}
	disconnected := slices.Concat(unsuccessful, q.assessMisses(missLifetime).disconnected)
	suspected := slices.Concat(disconnected, q.suspects.listAvoided(roster, driverExclusion))
	for _, skipped := range [][]snapshot.WorkerID{slices.Concat(suspected, q.suspects.listStalling()), suspected, disconnected, unsuccessful, unusable, tried} {
		for worker := range scanDriverCandidates(len(roster.Workers), q.driverCount, q.planHash+uint64(q.misses.count)) {
			if !slices.Contains(skipped, worker) {
				return worker
			}
		}
	}
	panic("every worker has been tried as the driver")
}

// listDriverCandidates returns the workers that are not down, in the order of scanDriverCandidates.
func (q *query) listDriverCandidates(roster *snapshot.Roster) (candidates []snapshot.WorkerID) {
	isListed := make([]bool, len(roster.Workers))
	for worker := range scanDriverCandidates(len(roster.Workers), q.driverCount, q.planHash) {
		if !isListed[worker] && !roster.Workers[worker].Down {
			candidates = append(candidates, worker)
		}
		isListed[worker] = true
	}
	return candidates
}

// scanDriverCandidates yields every worker at least once, best first. A driver's share of the queries
// moves to the other drivers, because any other worker first needs the whole view and new connections.
// When driverCount doubles, half of the queries keep their driver.
func scanDriverCandidates(workerCount, driverCount int, planHash uint64) iter.Seq[snapshot.WorkerID] {
	return func(yield func(snapshot.WorkerID) bool) {
		for offset := range workerCount {
			for step := range uint64(driverCount) {
				if !yield(snapshot.WorkerID((locateDriver(int((planHash+step)%uint64(driverCount)), workerCount) + offset) % workerCount)) {
					return
				}
			}
		}
	}
}

// locateDriver returns the worker of the driver with the given index, modulo workerCount. The first minDriverCount lie in different grid
// rows and columns, so their trees share no aggregator. The drivers that each doubling adds lie halfway between the earlier ones.
func locateDriver(index, workerCount int) int {
	const fractionCount = 256
	fraction := index%minDriverCount*fractionCount/minDriverCount + int(bits.Reverse8(uint8(index/minDriverCount)))/minDriverCount
	worker := fraction * workerCount / fractionCount
	if workerCount > minDriverCount*minDriverCount {
		worker += fraction * minDriverCount / fractionCount
	}
	return worker
}
