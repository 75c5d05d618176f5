package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

// spaceLimits records the smallest extent that each worker has refused for lack of disk space. It is safe for concurrent use.
type spaceLimits struct {
	mu              sync.Mutex
	minRefusedBytes map[snapshot.WorkerID]int64
}

func newSpaceLimits() *spaceLimits {
	return &spaceLimits{minRefusedBytes: map[snapshot.WorkerID]int64{}}
}

func (l *spaceLimits) recordRefusal(worker snapshot.WorkerID, fileBytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mayFitLocked(worker, fileBytes) {
		l.minRefusedBytes[worker] = fileBytes
	}
}

func (l *spaceLimits) mayFitLocked(worker snapshot.WorkerID, fileBytes int64) bool {
	refusedBytes, hasRefused := l.minRefusedBytes[worker]
	return !hasRefused || fileBytes < refusedBytes
}

// findHolderWithSpace returns j.holders[task], unless limits rules that worker out and not every other one.
// It then prefers a worker outside the zone of the other copy. Each worker that accepts copies is the first of one of pairs.
func (j *restoreJob) findHolderWithSpace(roundIndex, task int, pairs [][]snapshot.WorkerID, zones []string, limits *spaceLimits) snapshot.WorkerID {
	limits.mu.Lock()
	defer limits.mu.Unlock()
	extentIndex, chosen := task/placement.ReplicaCount, j.holders[task]
	fileBytes, otherHolder := j.manifest.Extents[extentIndex].FileBytes, j.getHolders(extentIndex)[1-task%placement.ReplicaCount]
	if limits.mayFitLocked(chosen, fileBytes) {
		return chosen
	}
	var inOtherZone, inSameZone []snapshot.WorkerID
	for _, pair := range pairs {
		switch worker := pair[0]; {
		case worker == otherHolder || !limits.mayFitLocked(worker, fileBytes):
		case zones[worker] == zones[otherHolder]:
			inSameZone = append(inSameZone, worker)
		default:
			inOtherZone = append(inOtherZone, worker)
		}
	}
	for _, candidates := range [][]snapshot.WorkerID{inOtherZone, inSameZone} {
		if len(candidates) > 0 {
			return candidates[(extentIndex+roundIndex)%len(candidates)]
		}
	}
	return chosen
}

// cleanUpWorkers has each worker that is in queues or full delete the files of earlier attempts, except for the extents of its queue.
// A failed call is repeated in the next round. It does not stop the fetches, for which the space may suffice anyway.
func (j *restoreJob) cleanUpWorkers(ctx context.Context, attempt catalog.Revision, queues map[rpc.Peer][]int) {
	health, err := j.catalog.ListWorkerHealth()
	if err != nil {
		return
	}
	// The index of a cleanup task is the worker's ID.
	workers, cleanupQueues := j.catalog.GetRoster().Workers, map[rpc.Peer][]int{}
	for id, worker := range health {
		if peer := workers[id].Peer; !j.isCleanedUp[worker.Incarnation] && !worker.IsDown && (worker.IsDiskFull || len(queues[peer]) > 0) {
			cleanupQueues[peer] = []int{id}
		}
	}
	runTask := func(ctx context.Context, worker rpc.Peer, _ int) error {
		request := &archive.CleanupRequest{Attempt: attempt, Location: j.location, Snapshot: j.manifest.Snapshot.ID}
		for _, task := range queues[worker] {
			request.KeptExtents = append(request.KeptExtents, j.manifest.Extents[task/placement.ReplicaCount].Batches.Extent)
		}
		slices.Sort(request.KeptExtents)
		_, err := archive.CleanupProcedure.Call(ctx, j.transport, worker, request)
		return err
	}
	round := &taskRound{Manager: j.Manager, taskSet: taskSet{isDone: make([]bool, len(health)), runTask: runTask}}
	err = round.runQueues(ctx, cleanupQueues)
	if err = cmp.Or(err, round.lastErr); err != nil {
		j.logger.Warn("cannot delete the files of earlier restore attempts", "error", err)
	}
	for id, isDone := range round.isDone {
		if isDone {
			j.isCleanedUp[health[id].Incarnation] = true
		}
	}
}

// diskSizes holds the replies of the workers that have been measured.
type diskSizes map[snapshot.WorkerID]archive.SpaceReply

// measureDisks adds the workers that are up to j.disks, again after each restart. A failed call is repeated in the next round.
func (j *restoreJob) measureDisks(ctx context.Context) {
	health, err := j.catalog.ListWorkerHealth()
	if err != nil {
		return
	}
	// The index of a task is the worker's ID.
	workers, queues := j.catalog.GetRoster().Workers, map[rpc.Peer][]int{}
	for id, worker := range health {
		if !j.isMeasured[worker.Incarnation] && !worker.IsDown {
			queues[workers[id].Peer] = []int{id}
		}
	}
	replies := make([]*archive.SpaceReply, len(workers))
	runTask := func(ctx context.Context, worker rpc.Peer, id int) (err error) {
		replies[id], err = archive.SpaceProcedure.Call(ctx, j.transport, worker, &struct{}{})
		return err
	}
	round := &taskRound{Manager: j.Manager, taskSet: taskSet{isDone: make([]bool, len(workers)), runTask: runTask}}
	err = round.runQueues(ctx, queues)
	if err = cmp.Or(err, round.lastErr); err != nil {
		j.logger.Warn("cannot measure a disk for the restore", "error", err)
	}
	for id, isDone := range round.isDone {
		if isDone {
			j.disks[snapshot.WorkerID(id)], j.isMeasured[health[id].Incarnation] = *replies[id], true
		}
	}
}
