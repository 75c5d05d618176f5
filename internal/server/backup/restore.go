package backup

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

var errTooFewWorkers = errcode.New(errcode.ShardUnavailable, "a restore needs %d workers that are up, not draining and not full", placement.ReplicaCount)

// Restore fills an empty cluster from the backup of a snapshot, or from the latest one if id is 0.
// After a failure it can be called again, with any backup. The cluster refuses clients until a call has succeeded.
func (m *Manager) Restore(ctx context.Context, location string, id snapshot.ID) (Result, error) {
	return m.runLogged(ctx, "restore", location, func(source *archive.Archive) (Result, error) {
		manifest, err := source.FindManifest(ctx, id)
		if err != nil {
			return Result{}, err
		}
		if len(manifest.Extents) > 0 && len(m.catalog.PlanReplicaPairs()) == 0 {
			return Result{}, errTooFewWorkers
		}
		job := &restoreJob{Manager: m, location: location, source: source, manifest: manifest}
		return summarizeManifest(manifest), job.restoreBackup(ctx)
	})
}

type restoreJob struct {
	*Manager
	location string
	source   *archive.Archive
	manifest *archive.Manifest
	// holders has placement.ReplicaCount elements per extent of manifest: the worker that has fetched each copy, or is to fetch it.
	holders []snapshot.WorkerID
}

func (j *restoreJob) restoreBackup(ctx context.Context) error {
	catalogImport, err := j.catalog.BeginImport(ctx)
	if err != nil {
		return err
	}
	if err := j.fetchExtents(ctx); err != nil {
		return err
	}
	if err := j.importCatalog(ctx, catalogImport); err != nil {
		return err
	}
	for index, extent := range j.manifest.Extents {
		if err := catalogImport.AddCopies(ctx, extent.Batches.Extent, j.getHolders(index)); err != nil {
			return err
		}
	}
	return catalogImport.Finish(ctx)
}

func (j *restoreJob) getHolders(extentIndex int) []snapshot.WorkerID {
	return j.holders[extentIndex*placement.ReplicaCount:][:placement.ReplicaCount]
}

func (j *restoreJob) importCatalog(ctx context.Context, catalogImport *service.Import) error {
	for _, chunk := range j.manifest.CatalogChunks {
		pairs, err := j.source.ReadCatalogChunk(ctx, chunk)
		if err != nil {
			return err
		}
		for _, pair := range pairs {
			if err := catalogImport.AddPair(ctx, pair); err != nil {
				return err
			}
		}
	}
	return nil
}

// fetchExtents has one task per element of holders.
func (j *restoreJob) fetchExtents(ctx context.Context) error {
	j.holders = make([]snapshot.WorkerID, len(j.manifest.Extents)*placement.ReplicaCount)
	return j.runTasks(ctx, taskSet{taskCount: len(j.holders), planRound: j.planFetches, runTask: func(ctx context.Context, worker rpc.Peer, task int) error {
		request := &archive.RestoreRequest{Location: j.location, Extent: j.manifest.Extents[task/placement.ReplicaCount]}
		_, err := archive.RestoreProcedure.Call(ctx, j.transport, worker, request)
		return err
	}})
}

// planFetches deals the extents to pairs of workers in turn. That spreads every time window over the cluster,
// and a repeated restore finds its earlier copies. A failed copy moves to a worker of the next pair.
func (j *restoreJob) planFetches(roundIndex int, pending []int) (map[rpc.Peer][]int, error) {
	pairs, queues := j.catalog.PlanReplicaPairs(), map[rpc.Peer][]int{}
	if len(pairs) == 0 {
		return nil, errTooFewWorkers
	}
	workers := j.catalog.GetRoster().Workers
	for _, task := range pending {
		extentIndex, copyIndex := task/placement.ReplicaCount, task%placement.ReplicaCount
		pair, holders := pairs[(extentIndex+roundIndex)%len(pairs)], j.getHolders(extentIndex)
		holders[copyIndex] = pair[copyIndex]
		otherIndex := 1 - copyIndex
		_, isOtherPending := slices.BinarySearch(pending, task-copyIndex+otherIndex)
		if !isOtherPending && holders[otherIndex] == pair[copyIndex] {
			holders[copyIndex] = pair[otherIndex]
		}
		peer := workers[holders[copyIndex]].Peer
		queues[peer] = append(queues[peer], task)
	}
	return queues, nil
}
