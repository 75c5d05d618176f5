package dispatch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A copy that no query reads has an empty cache, and needs 4 to 10 times the CPU time when its partner fails. So the dispatcher
// repeats a few of its queries on those copies, on idle cores. That records which pages are hot, where a rule could only guess it.
// The page cache protects only the pages that several queries use, so the repetitions displace little.
const (
	// Queries that take longer than maxShortDuration have warm-ups of their own, whose long pauses do not delay those of the others.
	maxShortDuration = time.Second
	// The pause after a warm-up is warmupPauseFactor times the duration of its query, and at least minWarmupPause.
	// That of a long or a cached query is instead measured on the warm-up, which reads far more.
	warmupPauseFactor = 100
	minWarmupPause    = 5 * time.Second
	// warmupTimeout bounds the time for which a warm-up holds memory. A disk fills a page cache in about that time.
	warmupTimeout = 10 * time.Second
	// maxWarmupWorkersPerHost bounds the processes that a warm-up makes runnable on one host. Its low priority holds only
	// within each process, so more of them would take the cores from other workers' queries and writes. See journal/warm-up-stall.md.
	maxWarmupWorkersPerHost = 16
)

// warmupSource is a query that was answered in duration.
type warmupSource struct {
	request  Request
	duration time.Duration
	// isCached means that cached results have shortened duration. A warm-up uses none.
	isCached bool
}

// warmupSources has the latest short, long and cached query that no warm-up has repeated, or nil.
type warmupSources struct{ short, long, cached atomic.Pointer[warmupSource] }

func (d *Dispatcher) offerWarmup(request *Request, duration time.Duration, isCached bool) {
	if request.Method == "" && !request.IsExportPage {
		// The callbacks and the reservation end with the client's request.
		source := *request
		source.RefreshManifest, source.OnState, source.ResultMemory, source.NoCache = nil, nil, nil, true
		latest := &d.warmupSources.short
		if duration > maxShortDuration {
			latest = &d.warmupSources.long
		} else if isCached {
			latest = &d.warmupSources.cached
		}
		latest.Store(&warmupSource{source, duration, isCached})
	}
}

// RunWarmups repeats the latest queries on the copies that they have not read, again and again until ctx ends.
func (d *Dispatcher) RunWarmups(ctx context.Context) {
	var loops panics.WaitGroup
	loops.GoLoop(ctx, func(ctx context.Context) { d.repeatQueries(ctx, &d.warmupSources.long) })
	loops.GoLoop(ctx, func(ctx context.Context) { d.repeatQueries(ctx, &d.warmupSources.short) })
	loops.GoLoop(ctx, func(ctx context.Context) { d.repeatQueries(ctx, &d.warmupSources.cached) })
	loops.Wait()
}

func (d *Dispatcher) repeatQueries(ctx context.Context, latest *atomic.Pointer[warmupSource]) {
	for turn, pause := 0, minWarmupPause; clock.Sleep(ctx, pause) == nil; {
		pause = minWarmupPause
		if source := latest.Swap(nil); source != nil {
			turn++
			startTime, duration := time.Now(), source.duration
			if d.runWarmup(ctx, source.request, turn); duration > maxShortDuration {
				duration = max(maxShortDuration, time.Since(startTime))
			} else if source.isCached {
				duration = time.Since(startTime)
			}
			pause = max(pause, warmupPauseFactor*duration)
		}
	}
}

// runWarmup ignores the outcome. It holds no lease on its snapshot, so a failure says nothing about the workers.
func (d *Dispatcher) runWarmup(ctx context.Context, request Request, turn int) {
	ctx, cancel := context.WithTimeout(ctx, warmupTimeout)
	defer cancel()
	q, roster := newQuery(d, request), d.getRoster()
	if len(roster.Workers) == 0 { // A recovery from an old log has lost every registration.
		return
	}
	call := q.newDriverCall(roster, q.chooseDriver(roster, nil), nil)
	call.request.WarmupTurn, call.request.WarmupWorkers, call.beforeSend = turn, chooseWarmupWorkers(roster), func(int) {}
	_, _ = call.run(ctx)
}

// chooseWarmupWorkers returns driver.Request.WarmupWorkers: a random sample of each host's workers, or nil if that has all of them.
func chooseWarmupWorkers(roster *snapshot.Roster) (chosen []snapshot.WorkerID) {
	countsByHost := map[string]int{}
	for _, index := range rand.Perm(len(roster.Workers)) {
		if host := getHost(roster, index); countsByHost[host] < maxWarmupWorkersPerHost {
			countsByHost[host]++
			chosen = append(chosen, snapshot.WorkerID(index))
		}
	}
	if len(chosen) == len(roster.Workers) {
		return nil
	}
	slices.Sort(chosen)
	return chosen
}
