package backup

import (
	"maps"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// fetchFailures selects the worker processes whose disk space a stalled restore no longer waits for.
type fetchFailures struct {
	mu sync.Mutex
	// hasFailed is set for a process whose latest fetch has failed. mu guards it during a round.
	hasFailed map[catalog.Incarnation]bool
	// isExcluded is accessed only between rounds.
	isExcluded map[catalog.Incarnation]bool
}

func newFetchFailures() *fetchFailures {
	return &fetchFailures{hasFailed: map[catalog.Incarnation]bool{}}
}

func (f *fetchFailures) recordResult(incarnation catalog.Incarnation, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hasFailed[incarnation] = err != nil
}

// excludeWorkers sets isExcluded to the workers that are up and failing, and to those that are down if stall has reached maxStall.
// It reports whether isExcluded has changed. It must be called between rounds.
func (f *fetchFailures) excludeWorkers(health []state.WorkerHealth, stall time.Duration) bool {
	previous := f.isExcluded
	f.isExcluded = map[catalog.Incarnation]bool{}
	for _, worker := range health {
		if worker.IsDown && stall >= maxStall || !worker.IsDown && f.hasFailed[worker.Incarnation] {
			f.isExcluded[worker.Incarnation] = true
		}
	}
	return !maps.Equal(previous, f.isExcluded)
}
