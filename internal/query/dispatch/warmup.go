package dispatch

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

// A copy that no query reads has an empty cache, and needs 4 to 10 times the CPU time when its partner fails. So the dispatcher
// repeats a few of its queries on those copies, on idle cores. That records which pages are hot, where a rule could only guess it.
// The page cache protects only the pages that several queries use, so the repetitions displace little.
const (
	// maxWarmupSourceDuration leaves out the large scans, whose pages would not stay cached.
	maxWarmupSourceDuration = time.Second
	// The pause after a warm-up is warmupPauseFactor times the duration of its query, and at least minWarmupPause.
	warmupPauseFactor = 100
	minWarmupPause    = 5 * time.Second
	warmupTimeout     = 10 * time.Second
)

// warmupSource is a query that was answered in duration.
type warmupSource struct {
	request  Request
	duration time.Duration
}

func (d *Dispatcher) offerWarmup(request *Request, duration time.Duration) {
	if duration <= maxWarmupSourceDuration && request.Method == "" && !request.IsExportPage {
		// The callbacks and the reservation end with the client's request.
		source := *request
		source.RefreshManifest, source.OnState, source.ResultMemory, source.NoCache = nil, nil, nil, true
		d.warmupSource.Store(&warmupSource{source, duration})
	}
}

// RunWarmups repeats the latest short query on the copies that it has not read, again and again until ctx ends.
func (d *Dispatcher) RunWarmups(ctx context.Context) {
	for turn, pause := 0, minWarmupPause; clock.Sleep(ctx, pause) == nil; {
		pause = minWarmupPause
		if source := d.warmupSource.Swap(nil); source != nil {
			turn++
			d.runWarmup(ctx, source.request, turn)
			pause = max(pause, warmupPauseFactor*source.duration)
		}
	}
}

// runWarmup ignores the outcome. It holds no lease on its snapshot, so a failure says nothing about the workers.
func (d *Dispatcher) runWarmup(ctx context.Context, request Request, turn int) {
	ctx, cancel := context.WithTimeout(ctx, warmupTimeout)
	defer cancel()
	q, roster := newQuery(d, request), d.getRoster()
	call := q.newDriverCall(roster, q.chooseDriver(roster, nil), nil)
	call.request.WarmupTurn, call.beforeSend = turn, func(int) {}
	_, _ = call.run(ctx)
}
