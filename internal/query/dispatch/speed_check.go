package dispatch

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
)

// A late task says little about its worker: it may have more data, or a cold cache. To learn from clients' queries alone, several
// of them must wait for a slow machine, and another whenever its avoidance ends. So the dispatcher times a fixed computation
// on each suspect, and avoids it for exactly as long as that is slow. See journal/slow-workers.md.
const (
	// speedCheckInterval separates the checks of a slow worker, and minSpeedCheckPause any two checks.
	speedCheckInterval, minSpeedCheckPause = time.Second, 100 * time.Millisecond
	// A worker is slow if it fails to answer within speedCheckTimeout, or needs slowFactor times as long as
	// the median of referenceCount others plus slowSlack. The slack covers a few time slices of other goroutines.
	speedCheckTimeout = 500 * time.Millisecond
	slowFactor        = 4
	slowSlack         = 30 * time.Millisecond
	referenceCount    = 3
	// maxMeasuredDuration ends the computation on a slow worker, which would otherwise delay the result.
	maxMeasuredDuration = 200 * time.Millisecond
	// maxSpeedCheckCount bounds the suspects of one check, and so the workers that are known to be slow.
	maxSpeedCheckCount = 32
	// hostNeighborCount is the number of IDs on either side of a slow worker among which others of its host are checked.
	hostNeighborCount = 8
)

// speedChecker is the state of RunSpeedChecks.
type speedChecker struct {
	*Dispatcher
	// maxDuration is the most that a worker may take, by the latest references. It is 0 before the first.
	maxDuration time.Duration
}

// RunSpeedChecks checks the suspects as they are reported, and the slow workers repeatedly, until ctx ends.
func (d *Dispatcher) RunSpeedChecks(ctx context.Context) {
	checker := speedChecker{Dispatcher: d}
	for clock.Sleep(ctx, minSpeedCheckPause) == nil {
		if workers := d.suspects.takeDueChecks(maxSpeedCheckCount); len(workers) > 0 {
			checker.checkSpeeds(ctx, d.getRoster(), workers)
		}
	}
}

// checkSpeeds finds a worker slow only if it is so twice, since one stall of its process can be as
// long, and the second time beside references. In an overloaded cluster those are slow too.
func (c *speedChecker) checkSpeeds(ctx context.Context, roster *snapshot.Roster, workers []snapshot.WorkerID) {
	workers = slices.DeleteFunc(workers, func(worker snapshot.WorkerID) bool {
		return int(worker) >= len(roster.Workers) || roster.Workers[worker].Down
	})
	if len(roster.Workers)-len(listDownWorkers(roster)) < 2 { // The computation would only delay the queries of a worker that has no reference.
		return
	}
	var undecided []snapshot.WorkerID
	for index, duration := range c.measureSpeeds(ctx, roster, workers) {
		if worker, isSlow := workers[index], duration > c.maxDuration; isSlow && !c.suspects.isKnownSlow(worker) {
			undecided = append(undecided, worker)
		} else {
			c.suspects.recordSpeed(worker, isSlow)
		}
	}
	references := chooseReferences(len(roster.Workers), slices.Concat(undecided, c.suspects.listAvoided(roster, 0)))
	if len(undecided) == 0 || len(references) == 0 {
		for _, worker := range undecided {
			c.suspects.recordSpeed(worker, false)
		}
		return
	}
	durations := c.measureSpeeds(ctx, roster, slices.Concat(undecided, references))
	maxDuration := slowFactor*slices.Sorted(slices.Values(durations[len(undecided):]))[len(references)/2] + slowSlack
	// Slow references let every suspect pass, which also postpones its next check.
	isConclusive := maxDuration < maxMeasuredDuration
	if isConclusive {
		c.maxDuration = maxDuration
	}
	for index, worker := range undecided {
		isSlow := isConclusive && durations[index] > maxDuration
		if c.suspects.recordSpeed(worker, isSlow); isSlow {
			c.suspects.requestChecks(listHostNeighbors(roster, worker))
		}
	}
}

// chooseReferences draws up to referenceCount workers that are not in excluded.
func chooseReferences(workerCount int, excluded []snapshot.WorkerID) (references []snapshot.WorkerID) {
	for _, index := range rand.Perm(workerCount) {
		if worker := snapshot.WorkerID(index); len(references) < referenceCount && !slices.Contains(excluded, worker) {
			references = append(references, worker)
		}
	}
	return references
}

// measureSpeeds returns speedCheckTimeout for the workers that do not answer.
func (d *Dispatcher) measureSpeeds(ctx context.Context, roster *snapshot.Roster, workers []snapshot.WorkerID) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, speedCheckTimeout)
	defer cancel()
	durations := slices.Repeat([]time.Duration{speedCheckTimeout}, len(workers))
	var calls sync.WaitGroup
	for index, worker := range workers {
		calls.Go(func() {
			if duration, err := driver.MeasureSpeed.Call(ctx, d.config.Transport, roster.Workers[worker].Peer, new(maxMeasuredDuration)); err == nil {
				durations[index] = *duration
			}
		})
	}
	calls.Wait()
	return durations
}

// listHostNeighbors returns the workers near worker that have its host. Those of one machine register together.
func listHostNeighbors(roster *snapshot.Roster, worker snapshot.WorkerID) (neighbors []snapshot.WorkerID) {
	for index := max(0, int(worker)-hostNeighborCount); index <= min(len(roster.Workers)-1, int(worker)+hostNeighborCount); index++ {
		if index != int(worker) && getHost(roster, index) == getHost(roster, int(worker)) {
			neighbors = append(neighbors, snapshot.WorkerID(index))
		}
	}
	return neighbors
}

// getHost returns the host of the worker at index, or "" if its address has no port.
func getHost(roster *snapshot.Roster, index int) string {
	host, _, _ := net.SplitHostPort(roster.Workers[index].Peer.Address)
	return host
}
