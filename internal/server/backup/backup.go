package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

const (
	// snapshotTimeout outlasts several elections.
	snapshotTimeout = 20 * time.Second
	// A chunk of the catalog ends at a key that its hash selects, so that a change elsewhere leaves the chunk as it was.
	meanChunkBytes = 512 << 10
	maxChunkBytes  = 2 * meanChunkBytes
	// maxParallelChunks hides the latency of the location.
	maxParallelChunks = 4
)

// BackUp writes everything that is retained in a new snapshot to location. It reads back what it writes.
// It checks the files that it shares with the latest backup by their sizes, or with isFullCheck by their digests, and replaces lost ones.
func (m *Manager) BackUp(ctx context.Context, location string, isFullCheck bool) (Result, error) {
	return m.runLogged(ctx, "backup", location, func(target *archive.Archive) (Result, error) {
		job := &backupJob{Manager: m, target: target, request: archive.BackupRequest{Location: location, IsFullCheck: isFullCheck}}
		if err := job.writeBackup(ctx); err != nil {
			return Result{}, err
		}
		result := summarizeManifest(&job.manifest)
		result.WrittenBytes = job.writtenBytes.Load()
		return result, nil
	})
}

type backupJob struct {
	*Manager
	target *archive.Archive
	// request has the fields that all extents share.
	request      archive.BackupRequest
	manifest     archive.Manifest
	writtenBytes atomic.Int64
}

func (j *backupJob) writeBackup(ctx context.Context) error {
	export, err := j.openExport(ctx)
	if err != nil {
		return err
	}
	defer export.Close()
	j.manifest = archive.Manifest{ClusterID: catalog.ClusterID(j.catalog.GetConsensusStatus().ClusterID), Snapshot: export.Snapshot}
	previous, err := j.listPreviousExtents(ctx, export.Extents)
	if err != nil {
		return err
	}
	if err := j.writeCatalog(ctx, export); err != nil {
		return err
	}
	if err := j.writeExtents(ctx, export.Extents, previous); err != nil {
		return err
	}
	// Another cluster may have completed its first backup meanwhile.
	if _, err := j.findPreviousBackup(ctx); err != nil {
		return err
	}
	return j.target.PutManifest(ctx, &j.manifest)
}

func (j *backupJob) openExport(ctx context.Context) (*service.Export, error) {
	for startTime := time.Now(); ; {
		snapshotContext, cancel := context.WithTimeout(ctx, snapshotTimeout)
		export, err := j.catalog.OpenExport(snapshotContext)
		cancel()
		switch {
		case errors.Is(err, service.ErrUnconfirmed):
			err = j.catalog.WaitForConfirmations(ctx)
		case errors.Is(err, service.ErrUnkeptIDs):
			err = j.keepPurgedIDs(ctx, startTime)
		default:
			return export, err
		}
		if err != nil {
			return nil, err
		}
	}
}

// keepPurgedIDs makes one attempt. It returns nil if the caller should open the export again, also after a failure within maxStall of startTime.
func (j *backupJob) keepPurgedIDs(ctx context.Context, startTime time.Time) error {
	err := j.catalog.KeepPurgedIDs(ctx)
	if err == nil {
		return nil
	}
	if time.Since(startTime) < maxStall {
		return clock.Sleep(ctx, roundDelay)
	}
	return errcode.New(errcode.ShardUnavailable, "the backup needs a worker with a copy, unless all copies are lost and their workers removed: %w", err)
}

// listPreviousExtents returns the extents of the backup whose files this one can share.
func (j *backupJob) listPreviousExtents(ctx context.Context, retained []state.RetainedExtent) (map[snapshot.ExtentID]*archive.Extent, error) {
	previous, err := j.findPreviousBackup(ctx)
	if previous == nil {
		return nil, err
	}
	extents := map[snapshot.ExtentID]*archive.Extent{}
	for index, extent := range previous.Extents {
		extents[extent.Batches.Extent] = &previous.Extents[index]
	}
	for _, extent := range retained {
		if catalog.Revision(previous.Snapshot.ID) < extent.ConfirmedAt {
			delete(extents, extent.Extent)
		}
	}
	return extents, nil
}

func (j *backupJob) writeCatalog(ctx context.Context, export *service.Export) error {
	group, ctx := panics.NewErrorGroupWithContext(ctx)
	group.SetLimit(maxParallelChunks)
	var chunks []*archive.Object
	var pending []kv.Pair
	pendingBytes, headerChunkIndex := 0, 0
	startChunk := func() {
		chunk, pairs := new(archive.Object), pending
		chunks, pending, pendingBytes = append(chunks, chunk), nil, 0
		group.Go(func() (err error) {
			var writtenBytes int64
			*chunk, writtenBytes, err = j.target.PutCatalogChunk(ctx, pairs)
			j.writtenBytes.Add(writtenBytes)
			return err
		})
	}
	visitErr := export.VisitPairs(func(pair kv.Pair) error {
		if state.IsHeaderKey(pair.Key) {
			headerChunkIndex = len(chunks)
		}
		size := len(pair.Key) + len(pair.Value)
		pending, pendingBytes = append(pending, pair), pendingBytes+size
		if pendingBytes >= maxChunkBytes || xxh3.Hash(pair.Key)%meanChunkBytes < uint64(size) {
			startChunk()
		}
		return ctx.Err()
	})
	if visitErr == nil && len(pending) > 0 {
		startChunk()
	}
	if err := cmp.Or(group.Wait(), visitErr); err != nil {
		return err
	}
	for _, chunk := range chunks {
		j.manifest.CatalogChunks = append(j.manifest.CatalogChunks, *chunk)
	}
	j.request.HeaderChunk = *chunks[headerChunkIndex]
	return nil
}

func (j *backupJob) writeExtents(ctx context.Context, extents []state.RetainedExtent, previous map[snapshot.ExtentID]*archive.Extent) error {
	j.manifest.Extents = make([]archive.Extent, len(extents))
	planRound := func(roundIndex int, pending []int) (queues map[rpc.Peer][]int, err error) {
		queues = map[rpc.Peer][]int{}
		for _, task := range pending {
			holders, readErr := j.catalog.ListReadableCopies(extents[task].Extent)
			if readErr != nil {
				return nil, readErr
			}
			if len(holders) == 0 {
				err = fmt.Errorf("no worker that is up has a copy of extent %d", extents[task].Extent)
				continue
			}
			if len(holders) == 1 && err == nil {
				err = fmt.Errorf("no worker that is up has a second copy of extent %d", extents[task].Extent)
			}
			// An extent starts at the same copy in each backup, whose files an interrupted backup has already written.
			holder := holders[roundIndex%len(holders)]
			queues[holder] = append(queues[holder], task)
		}
		return queues, err
	}
	runTask := func(ctx context.Context, worker rpc.Peer, task int) error {
		request := j.request
		request.Batches, request.Previous = extents[task].BatchRange, previous[extents[task].Extent]
		reply, err := archive.BackupProcedure.Call(ctx, j.transport, worker, &request)
		if err != nil {
			return err
		}
		j.manifest.Extents[task] = reply.Extent
		j.writtenBytes.Add(reply.WrittenBytes)
		if request.Previous != nil && *request.Previous == reply.Extent && reply.WrittenBytes == 0 {
			return nil
		}
		if err = j.target.CheckIndex(ctx, &reply.Extent); archive.IsObjectLost(err) {
			return errcode.New(errcode.InvalidInput, "the coordinator does not see what the worker wrote, so the nodes do not share the location: %w", err)
		}
		return err
	}
	return j.runTasks(ctx, taskSet{isDone: make([]bool, len(extents)), planRound: planRound, runTask: runTask})
}
