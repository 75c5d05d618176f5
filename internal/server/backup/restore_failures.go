package backup

import (
	"maps"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// fetchFailures selects the worker processes whose disk space a stalled restore no longer waits for,
// and records the refusals for lack of space.
type fetchFailures struct {
	mu sync.Mutex
	// hasFailed is set for a process whose latest fetch has failed. mu guards it during a round.
	hasFailed map[catalog.Incarnation]bool
	// minRefusedBytes is the smallest extent that each worker has refused for lack of disk space. mu guards it during a round.
	minRefusedBytes map[snapshot.WorkerID]int64
	// isExcluded is accessed only between rounds.
	isExcluded map[catalog.Incarnation]bool
	// hasTimedOut holds the excluded processes that were down after a stall of maxStall, and at each later call of excludeWorkers.
	hasTimedOut map[catalog.Incarnation]bool
}

func newFetchFailures() *fetchFailures {
	return &fetchFailures{hasFailed: map[catalog.Incarnation]bool{}, minRefusedBytes: map[snapshot.WorkerID]int64{}}
}

func (f *fetchFailures) recordRefusal(worker snapshot.WorkerID, fileBytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if refusedBytes, hasRefused := f.minRefusedBytes[worker]; !hasRefused || fileBytes < refusedBytes {
		f.minRefusedBytes[worker] = fileBytes
	}
}

func (f *fetchFailures) recordResult(incarnation catalog.Incarnation, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hasFailed[incarnation] = err != nil
}

// excludeWorkers sets isExcluded to the workers that are up and failing, and to those that are down if this or an earlier stall has reached maxStall.
// It reports whether isExcluded has changed. It must be called between rounds.
func (f *fetchFailures) excludeWorkers(health []state.WorkerHealth, stall time.Duration) bool {
	previous, hadTimedOut := f.isExcluded, f.hasTimedOut
	f.isExcluded, f.hasTimedOut = map[catalog.Incarnation]bool{}, map[catalog.Incarnation]bool{}
	for _, worker := range health {
		f.hasTimedOut[worker.Incarnation] = worker.IsDown && (stall >= maxStall || hadTimedOut[worker.Incarnation])
		if f.hasTimedOut[worker.Incarnation] || !worker.IsDown && f.hasFailed[worker.Incarnation] {
			f.isExcluded[worker.Incarnation] = true
		}
	}
	return !maps.Equal(previous, f.isExcluded)
}

// resetResults discards the failures and refusals. A worker that has timed out and is still down stays excluded. It must be called between rounds.
func (f *fetchFailures) resetResults(health []state.WorkerHealth) {
	clear(f.hasFailed)
	clear(f.minRefusedBytes)
	f.excludeWorkers(health, 0)
}
