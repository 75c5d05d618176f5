package dispatch

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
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
	// In a saturated cluster every worker is late, and the checks would add to that load. So once healthy workers
	// have needed more than slowSlack, new suspects are ignored for backoffFactor times the excess.
	backoffFactor = 20
	// maxSpeedCheckCount bounds the suspects of one check, and so the workers that are known to be slow.
	maxSpeedCheckCount = 32
	// hostNeighborCount is the number of IDs on either side of a slow worker among which others of its host are checked.
	hostNeighborCount = 8
)

// speedChecker is the state of RunSpeedChecks.
type speedChecker struct {
	*Dispatcher
	// random has a fixed seed, so that a seed of the simulation reproduces its trace.
	random *rand.Rand
	// maxDuration is the most that a worker may take, by the latest references. It is 0 before the first.
	maxDuration time.Duration
	// Until backoffEnd, only the workers that are known to be slow are checked.
	backoffEnd time.Time
}

// RunSpeedChecks checks the suspects as they are reported, and the slow workers repeatedly, until ctx ends.
func (d *Dispatcher) RunSpeedChecks(ctx context.Context) {
	checker := speedChecker{Dispatcher: d, random: rand.New(rand.NewPCG(0, 0))}
	for clock.Sleep(ctx, minSpeedCheckPause) == nil {
		if workers := d.suspects.takeDueChecks(maxSpeedCheckCount, checker.backoffEnd); len(workers) > 0 {
			checker.checkSpeeds(ctx, d.getRoster(), workers)
		}
	}
}

// checkSpeeds times a suspect twice, since one stall of its process can be as long as a slow computation, and the second time beside
// references. In an overloaded cluster those are slow too. The times of a throttled process vary by a factor of five, so one of them
// clears a worker only if it is within half the limit. Otherwise the mean of the two decides, and a slow worker stays slow.
func (c *speedChecker) checkSpeeds(ctx context.Context, roster *snapshot.Roster, workers []snapshot.WorkerID) {
	workers = slices.DeleteFunc(workers, func(worker snapshot.WorkerID) bool {
		return int(worker) >= len(roster.Workers) || roster.Workers[worker].Down
	})
	if len(roster.Workers)-len(listDownWorkers(roster)) < 2 { // The computation would only delay the queries of a worker that has no reference.
		return
	}
	var undecided []snapshot.WorkerID
	var firstDurations, healthyDurations []time.Duration
	defer func() { c.startBackoff(healthyDurations) }()
	for index, duration := range c.measureSpeeds(ctx, roster, workers) {
		if worker, isSlow := workers[index], duration > c.maxDuration/2; isSlow && !c.suspects.isKnownSlow(worker) {
			undecided, firstDurations = append(undecided, worker), append(firstDurations, duration)
		} else if c.suspects.recordSpeed(worker, isSlow); !isSlow {
			healthyDurations = append(healthyDurations, duration)
		}
	}
	references := chooseReferences(c.random, roster, undecided, c.suspects.listAvoided(roster, 0))
	if len(undecided) == 0 || len(references) == 0 {
		for _, worker := range undecided {
			c.suspects.recordSpeed(worker, false)
		}
		return
	}
	durations := c.measureSpeeds(ctx, roster, slices.Concat(undecided, references))
	healthyDurations = durations[len(undecided):]
	maxDuration := slowFactor*findMedian(healthyDurations) + slowSlack
	// Slow references let every suspect pass, which also postpones its next check.
	isConclusive := maxDuration < maxMeasuredDuration
	if isConclusive {
		c.maxDuration = maxDuration
	}
	for index, worker := range undecided {
		first, second := firstDurations[index], durations[index]
		isSlow := isConclusive && min(first, second) > maxDuration/2 && (first+second)/2 > maxDuration
		if c.suspects.recordSpeed(worker, isSlow); isSlow {
			c.suspects.requestChecks(listHostNeighbors(roster, worker))
			healthyDurations = nil // A backoff would drop those requests.
		}
	}
}

// startBackoff sets backoffEnd from the durations of workers that are not slow, if there are any.
func (c *speedChecker) startBackoff(healthyDurations []time.Duration) {
	if len(healthyDurations) > 0 {
		c.backoffEnd = time.Now().Add(backoffFactor * (min(findMedian(healthyDurations), maxMeasuredDuration) - slowSlack))
	}
}

// findMedian returns the upper middle element of durations, which must not be empty.
func findMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}

// chooseReferences draws up to referenceCount workers that are in neither suspects nor avoided. It
// takes the host neighbors of suspects last, because they are as slow if their machine is.
func chooseReferences(random *rand.Rand, roster *snapshot.Roster, suspects, avoided []snapshot.WorkerID) []snapshot.WorkerID {
	var neighbors, preferred, others []snapshot.WorkerID
	for _, worker := range suspects {
		neighbors = append(neighbors, listHostNeighbors(roster, worker)...)
	}
	for _, index := range random.Perm(len(roster.Workers)) {
		switch worker := snapshot.WorkerID(index); {
		case len(preferred) == referenceCount:
			return preferred
		case slices.Contains(suspects, worker) || slices.Contains(avoided, worker):
		case slices.Contains(neighbors, worker):
			others = append(others, worker)
		default:
			preferred = append(preferred, worker)
		}
	}
	return append(preferred, others...)[:min(len(preferred)+len(others), referenceCount)]
}

// measureSpeeds returns speedCheckTimeout for the workers that do not answer.
func (d *Dispatcher) measureSpeeds(ctx context.Context, roster *snapshot.Roster, workers []snapshot.WorkerID) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, speedCheckTimeout)
	defer cancel()
	durations := slices.Repeat([]time.Duration{speedCheckTimeout}, len(workers))
	var calls panics.WaitGroup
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
