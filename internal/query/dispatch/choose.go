package dispatch

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// driverCount is the number of workers that drive queries while all is well. Few
// drivers keep their connections warm and their views recent; several share the load.
const driverCount = 4

// chooseDriver returns the first of scanDriverCandidates that is not tried. If possible it is not down, not the one
// that has just missed data, not disconnected from an extent, and not a suspect, in this order of importance. Some worker must be untried.
func (q *query) chooseDriver(roster *snapshot.Roster, tried []snapshot.WorkerID) snapshot.WorkerID {
	unusable := slices.Concat(tried, listDownWorkers(roster))
	unsuccessful := unusable
	if q.misses.count > 0 {
		unsuccessful = append(slices.Clip(unusable), q.misses.driver)
	}
	disconnected := slices.Concat(unsuccessful, q.assessMisses(missLifetime).disconnected)
	for _, skipped := range [][]snapshot.WorkerID{slices.Concat(disconnected, q.suspects.listAvoided(roster, driverExclusion)), disconnected, unsuccessful, unusable, tried} {
		for worker := range scanDriverCandidates(len(roster.Workers), q.planHash+uint64(q.misses.count)) {
			if !slices.Contains(skipped, worker) {
				return worker
			}
		}
	}
	panic("every worker has been tried as the driver")
}

// listDriverCandidates returns the workers that are not down, in the order of scanDriverCandidates.
func listDriverCandidates(roster *snapshot.Roster, planHash uint64) (candidates []snapshot.WorkerID) {
	isListed := make([]bool, len(roster.Workers))
	for worker := range scanDriverCandidates(len(roster.Workers), planHash) {
		if !isListed[worker] && !roster.Workers[worker].Down {
			candidates = append(candidates, worker)
		}
		isListed[worker] = true
	}
	return candidates
}

// scanDriverCandidates yields every worker at least once, best first. A driver's share of the queries
// moves to the other drivers, because any other worker first needs the whole view and new connections.
// The drivers lie in different grid rows and columns, so their trees share no aggregator.
func scanDriverCandidates(workerCount int, planHash uint64) iter.Seq[snapshot.WorkerID] {
	return func(yield func(snapshot.WorkerID) bool) {
		for offset := range workerCount {
			for step := range uint64(driverCount) {
				position := int((planHash + step) % driverCount)
				first := position * workerCount / driverCount
				if workerCount > driverCount*driverCount {
					first += position
				}
				if !yield(snapshot.WorkerID((first + offset) % workerCount)) {
					return
				}
			}
		}
	}
}
