package dispatch

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
)

// maxProbedWorkers bounds the pings and new connections after a timeout, when every task may be late.
const maxProbedWorkers = 64

// selectUnreachable tells a slow query from an outage. Of the sorted extents, it returns those of which every
// replica is among failedWorkers, is down in the catalog, or was pinged and has not answered when ctx ends.
func (q *query) selectUnreachable(ctx context.Context, ids []snapshot.ExtentID, failedWorkers []snapshot.WorkerID) (unreachable []snapshot.ExtentID) {
	var extents []*snapshot.Extent
	isReplica := map[snapshot.WorkerID]bool{}
	for _, extent := range q.request.Manifest.Extents {
		if _, isListed := slices.BinarySearch(ids, extent.ID); isListed {
			extents = append(extents, extent)
			for _, replica := range extent.Replicas {
				isReplica[replica] = true
			}
		}
	}

	isReachable, pingCount := map[snapshot.WorkerID]bool{}, 0
	answers := make(chan snapshot.WorkerID, maxProbedWorkers)
	for index, worker := range q.config.GetRoster().Workers {
		switch id := snapshot.WorkerID(index); {
		case !isReplica[id] || worker.Down || slices.Contains(failedWorkers, id):
		case pingCount == maxProbedWorkers:
			isReachable[id] = true
		default:
			pingCount++
			q.calls.Go(func() {
				if _, err := driver.Ping.Call(ctx, q.config.Transport, worker.Peer, &struct{}{}); err == nil {
					answers <- id
				}
			})
		}
	}
	hasReachableReplica := func(extent *snapshot.Extent) bool {
		return slices.ContainsFunc(extent.Replicas, func(id snapshot.WorkerID) bool { return isReachable[id] })
	}
	for extents = slices.DeleteFunc(extents, hasReachableReplica); len(extents) > 0 && ctx.Err() == nil; {
		select {
		case id := <-answers:
			isReachable[id] = true
			extents = slices.DeleteFunc(extents, hasReachableReplica)
		case <-ctx.Done():
		}
	}
	for _, extent := range extents {
		unreachable = append(unreachable, extent.ID)
	}
	return unreachable
}
