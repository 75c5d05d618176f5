package dispatch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/driver"
	"github.com/shardstat/shardstat/internal/snapshot"
)

// maxProbedExtents bounds the pings after a timeout, when every extent may be late.
const maxProbedExtents = 32

// selectUnreachable tells a slow query from an outage. Of the first of the sorted extents, it returns
// those of which every replica is among failedWorkers or does not answer a ping before ctx ends.
func (q *query) selectUnreachable(ctx context.Context, extents []snapshot.ExtentID, failedWorkers []snapshot.WorkerID) (unreachable []snapshot.ExtentID) {
	extents = extents[:min(len(extents), maxProbedExtents)]
	isReachable := make([]bool, len(extents))
	var pings sync.WaitGroup
	for _, extent := range q.request.Manifest.Extents {
		if index, isListed := slices.BinarySearch(extents, extent.ID); isListed {
			replicas := slices.DeleteFunc(slices.Clone(extent.Replicas), func(worker snapshot.WorkerID) bool { return slices.Contains(failedWorkers, worker) })
			pings.Go(func() { isReachable[index] = q.pingAny(ctx, replicas) })
		}
	}
	pings.Wait()
	for index, extent := range extents {
		if !isReachable[index] {
			unreachable = append(unreachable, extent)
		}
	}
	return unreachable
}

// pingAny reports whether one of workers answers before ctx ends.
func (d *Dispatcher) pingAny(ctx context.Context, workers []snapshot.WorkerID) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasAnswer atomic.Bool
	var pings sync.WaitGroup
	for index, worker := range d.config.GetRoster().Workers {
		if slices.Contains(workers, snapshot.WorkerID(index)) {
			pings.Go(func() {
				if _, err := driver.Ping.Call(ctx, d.config.Transport, worker.Peer, &struct{}{}); err == nil {
					hasAnswer.Store(true)
					cancel()
				}
			})
		}
	}
	pings.Wait()
	return hasAnswer.Load()
}
