package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

// callWorkers runs call concurrently for each worker that is up, is not in isDone, and is accepted by isSelected. It adds
// the successful ones to isDone, and returns one of the errors. So a failed call is repeated in the next round.
func (j *restoreJob) callWorkers(
	ctx context.Context, isDone map[catalog.Incarnation]bool, isSelected func(rpc.Peer, state.WorkerHealth) bool,
	call func(ctx context.Context, worker rpc.Peer, workerID int) error,
) error {
	health, err := j.catalog.ListWorkerHealth()
	if err != nil {
		return err
	}
	// The index of a task is the worker's ID.
	workers, queues := j.catalog.GetRoster().Workers, map[rpc.Peer][]int{}
	for id, worker := range health {
		if peer := workers[id].Peer; !isDone[worker.Incarnation] && !worker.IsDown && isSelected(peer, worker) {
			queues[peer] = []int{id}
		}
	}
	round := &taskRound{Manager: j.Manager, taskSet: taskSet{isDone: make([]bool, len(health)), runTask: call}}
	err = round.runQueues(ctx, queues)
	for id, hasSucceeded := range round.isDone {
		if hasSucceeded {
			isDone[health[id].Incarnation] = true
		}
	}
	return cmp.Or(err, round.lastErr)
}

// cleanUpWorkers has each worker that is in queues or full delete the files of earlier attempts, except for the extents of its queue.
// A failed call does not stop the fetches, for which the space may suffice anyway.
func (j *restoreJob) cleanUpWorkers(ctx context.Context, attempt catalog.Revision, queues map[rpc.Peer][]int) {
	needsSpace := func(worker rpc.Peer, health state.WorkerHealth) bool {
		return health.IsDiskFull || len(queues[worker]) > 0
	}
	err := j.callWorkers(ctx, j.isCleanedUp, needsSpace, func(ctx context.Context, worker rpc.Peer, _ int) error {
		request := &archive.CleanupRequest{Attempt: attempt, Location: j.location, Snapshot: j.manifest.Snapshot.ID}
		for _, task := range queues[worker] {
			request.KeptExtents = append(request.KeptExtents, j.manifest.Extents[task/snapshot.MinReplicaCount].Batches.Extent)
		}
		slices.Sort(request.KeptExtents)
		_, err := archive.CleanupProcedure.Call(ctx, j.transport, worker, request)
		return err
	})
	if err != nil {
		j.logger.Warn("cannot delete the files of earlier restore attempts", "error", err)
	}
}

// diskSizes holds the replies of the workers that have been measured.
type diskSizes map[snapshot.WorkerID]archive.SpaceReply

// measureDisks adds the workers that are up to j.disks, again after each restart.
func (j *restoreJob) measureDisks(ctx context.Context, attempt catalog.Revision) {
	var disksLock sync.Mutex
	isSelected := func(rpc.Peer, state.WorkerHealth) bool { return true }
	err := j.callWorkers(ctx, j.isMeasured, isSelected, func(ctx context.Context, worker rpc.Peer, workerID int) error {
		reply, err := archive.SpaceProcedure.Call(ctx, j.transport, worker, &attempt)
		if err == nil {
			disksLock.Lock()
			defer disksLock.Unlock()
			j.disks[snapshot.WorkerID(workerID)] = *reply
		}
		return err
	})
	if err != nil {
		j.logger.Warn("cannot measure a disk for the restore", "error", err)
	}
}
