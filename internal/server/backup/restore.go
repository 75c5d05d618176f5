package backup

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

var errTooFewWorkers = errcode.New(errcode.ShardUnavailable, "a restore needs %d workers that are up, not draining and not full", snapshot.MinReplicaCount)

// errCopiesMustMove ends an attempt whose pending copies fit the disks only if fetched ones move. An attempt never
// deletes its own copies, because a delayed deletion could remove a published one. The next attempt can.
var errCopiesMustMove = errors.New("the remaining copies fit the disks only if fetched copies move")

// maxRestartCount bounds the attempts that errCopiesMustMove adds to one restore.
const maxRestartCount = 2

// Restore fills an empty cluster from the backup of a snapshot, or from the latest one if id is 0.
// After a failure it can be called again, with any backup. The cluster refuses clients until a call has succeeded.
func (m *Manager) Restore(ctx context.Context, location string, id snapshot.ID) (Result, error) {
	return m.runLogged(ctx, "restore", location, func(source *archive.Archive) (Result, error) {
		manifest, err := source.FindManifest(ctx, id)
		if err != nil {
			return Result{}, err
		}
		if err := m.checkWorkerCount(ctx, manifest); err != nil {
			return Result{}, err
		}
		job := &restoreJob{Manager: m, location: location, source: source, manifest: manifest, disks: diskSizes{}, failures: newFetchFailures()}
		return summarizeManifest(manifest), job.restoreBackup(ctx)
	})
}

// checkWorkerCount keeps a restore with too few workers from closing the cluster to clients. If it is closed already,
// the restore proceeds: the workers may be restarting, or be full of the files that cleanUpWorkers deletes.
func (m *Manager) checkWorkerCount(ctx context.Context, manifest *archive.Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	isClosed, err := m.catalog.HasUnfinishedRestore(ctx)
	if err == nil && !isClosed && len(manifest.Extents) > 0 {
		_, _, err = m.planReplicaPairs()
	}
	return err
}

// planReplicaPairs returns the catalog's pair of replicas for each worker that accepts copies, or errTooFewWorkers if there is no pair.
func (m *Manager) planReplicaPairs() (pairs [][]snapshot.WorkerID, zones []string, err error) {
	if pairs, zones, err = m.catalog.PlanReplicaPairs(); err == nil && len(pairs) == 0 {
		err = errTooFewWorkers
	}
	return pairs, zones, err
}

type restoreJob struct {
	*Manager
	location string
	source   *archive.Archive
	manifest *archive.Manifest
	// holders has snapshot.MinReplicaCount elements per extent of manifest: the worker that has fetched each copy, or is to fetch it.
	holders []snapshot.WorkerID
	// incarnations[i] is the process of holders[i] that was asked for the copy, and isFetched[i] is set once it has succeeded.
	incarnations []catalog.Incarnation
	isFetched    []bool
	// isCleanedUp holds the processes that have completed an archive.CleanupRequest of this attempt.
	isCleanedUp map[catalog.Incarnation]bool
	disks       diskSizes
	// isMeasured holds the processes whose reply has been stored in disks.
	isMeasured   map[catalog.Incarnation]bool
	failures     *fetchFailures
	restartCount int
}

// checkIdentities keeps a backup that the catalog would refuse at the end from closing the cluster to clients.
func (j *restoreJob) checkIdentities(ctx context.Context) error {
	if mayConflict, err := j.catalog.HasCountedIDs(ctx); !mayConflict || err != nil {
		return err
	}
	var readErr error
	identities := state.ReadBackupIdentities(func(yield func(kv.Pair) bool) {
		for pair, err := range j.readCatalogPairs(ctx) {
			if readErr = cmp.Or(readErr, err); readErr != nil || !yield(pair) {
				return
			}
		}
	})
	if readErr != nil {
		return readErr
	}
	return j.catalog.CheckBackup(ctx, identities)
}

// readCatalogPairs yields the pairs of the backup in the order of their keys. It ends after an error.
func (j *restoreJob) readCatalogPairs(ctx context.Context) iter.Seq2[kv.Pair, error] {
	return func(yield func(kv.Pair, error) bool) {
		for _, chunk := range j.manifest.CatalogChunks {
			pairs, err := j.source.ReadCatalogChunk(ctx, chunk)
			if err != nil {
				yield(kv.Pair{}, err)
				return
			}
			for _, pair := range pairs {
				if !yield(pair, nil) {
					return
				}
			}
		}
	}
}

func (j *restoreJob) restoreBackup(ctx context.Context) error {
	if err := j.checkIdentities(ctx); err != nil {
		return err
	}
	catalogRestore, err := j.catalog.BeginRestore(ctx)
	if errors.Is(err, service.ErrRestoreFinished) {
		return nil
	}
	for err == nil {
		if err := j.runAttempt(ctx, catalogRestore); !errors.Is(err, errCopiesMustMove) {
			return err
		}
		j.logger.Warn("restarting the restore", "cause", errCopiesMustMove)
		j.restartCount++
		catalogRestore, err = catalogRestore.RestartAttempt(ctx)
	}
	return err
}

func (j *restoreJob) runAttempt(ctx context.Context, catalogRestore *service.Restore) error {
	j.isCleanedUp, j.isMeasured = map[catalog.Incarnation]bool{}, map[catalog.Incarnation]bool{}
	copyCount := len(j.manifest.Extents) * snapshot.MinReplicaCount
	j.holders, j.incarnations, j.isFetched = make([]snapshot.WorkerID, copyCount), make([]catalog.Incarnation, copyCount), make([]bool, copyCount)
	if err := j.fetchExtents(ctx, catalogRestore.GetAttempt()); err != nil {
		return err
	}
	if err := j.restoreCatalog(ctx, catalogRestore); err != nil {
		return err
	}
	for {
		if err := j.publishCopies(ctx, catalogRestore); errcode.Get(err) != errcode.ShardUnavailable || !j.resetLostCopies() {
			return err
		}
		if err := j.fetchExtents(ctx, catalogRestore.GetAttempt()); err != nil {
			return err
		}
	}
}

func (j *restoreJob) publishCopies(ctx context.Context, catalogRestore *service.Restore) error {
	for index, extent := range j.manifest.Extents {
		if err := catalogRestore.AddCopies(ctx, extent.Batches.Extent, j.getHolders(index)); err != nil {
			return err
		}
	}
	isHolder := map[catalog.Incarnation]bool{}
	for _, incarnation := range j.incarnations {
		isHolder[incarnation] = true
	}
	return catalogRestore.Finish(ctx, slices.Collect(maps.Keys(isHolder))...)
}

// resetLostCopies makes the tasks of the workers that are down or have restarted pending again, since
// no repair runs during a restore. It also resets j.failures, and reports whether there are any such tasks.
func (j *restoreJob) resetLostCopies() bool {
	health, err := j.catalog.ListWorkerHealth()
	if err != nil {
		return false
	}
	for task, holder := range j.holders {
		j.isFetched[task] = !health[holder].IsDown && health[holder].Incarnation == j.incarnations[task]
	}
	j.failures.resetResults(health)
	return slices.Contains(j.isFetched, false)
}

func (j *restoreJob) getHolders(extentIndex int) []snapshot.WorkerID {
	return j.holders[extentIndex*snapshot.MinReplicaCount:][:snapshot.MinReplicaCount]
}

func (j *restoreJob) restoreCatalog(ctx context.Context, catalogRestore *service.Restore) error {
	for pair, err := range j.readCatalogPairs(ctx) {
		if err != nil {
			return err
		}
		if err := catalogRestore.AddPair(ctx, pair); err != nil {
			return err
		}
	}
	return nil
}

// fetchExtents has one task per element of holders.
func (j *restoreJob) fetchExtents(ctx context.Context, attempt catalog.Revision) error {
	planRound := func(roundIndex int, pending []int) (map[rpc.Peer][]int, error) {
		j.measureDisks(ctx, attempt)
		queues, err := j.planFetches(roundIndex, pending)
		j.cleanUpWorkers(ctx, attempt, queues)
		return queues, err
	}
	runTask := func(ctx context.Context, worker rpc.Peer, task int) error {
		request := &archive.RestoreRequest{Location: j.location, Extent: j.manifest.Extents[task/snapshot.MinReplicaCount], Attempt: attempt}
		_, err := archive.RestoreProcedure.Call(ctx, j.transport, worker, request)
		if errcode.Get(err) == errcode.TooLarge {
			j.failures.recordRefusal(j.holders[task], request.Extent.FileBytes)
		} else {
			j.failures.recordResult(j.incarnations[task], err)
		}
		return err
	}
	handleStall := func(stall time.Duration) bool {
		health, err := j.catalog.ListWorkerHealth()
		return err == nil && j.failures.excludeWorkers(health, stall)
	}
	return j.runTasks(ctx, taskSet{isDone: j.isFetched, planRound: planRound, runTask: runTask, handleStall: handleStall})
}

func (j *restoreJob) planFetches(roundIndex int, pending []int) (map[rpc.Peer][]int, error) {
	pairs, zones, err := j.planReplicaPairs()
	if err != nil {
		return nil, err
	}
	health, err := j.catalog.ListWorkerHealth()
	if err != nil {
		return nil, err
	}
	j.chooseHolders(roundIndex, pending, pairs, zones)
	plan := diskPlan{
		extents: j.manifest.Extents, disks: j.disks, health: health, zones: zones,
		isExcluded: j.failures.isExcluded, minRefusedBytes: j.failures.minRefusedBytes,
	}
	if err := j.fitHoldersToDisks(roundIndex, pending, pairs, plan); err != nil {
		return nil, err
	}
	workers, queues := j.catalog.GetRoster().Workers, map[rpc.Peer][]int{}
	for _, task := range pending {
		j.incarnations[task] = health[j.holders[task]].Incarnation
		peer := workers[j.holders[task]].Peer
		if health[j.holders[task]].IsDown { // No fetch runs: moving copies is expensive, and the plan changes if the worker stays down or has a small disk.
			return nil, errcode.New(errcode.ShardUnavailable, "worker %s is down, and the restore needs its disk space", peer.Name)
		}
		queues[peer] = append(queues[peer], task)
	}
	return queues, nil
}

// chooseHolders deals the extents to pairs of workers in turn. That spreads every time window over the cluster, and a
// repeated restore finds its earlier copies. A failed copy moves to the worker of the next pair that is apart from the other copy.
func (j *restoreJob) chooseHolders(roundIndex int, pending []int, pairs [][]snapshot.WorkerID, zones []string) {
	for _, task := range pending {
		extentIndex, copyIndex := task/snapshot.MinReplicaCount, task%snapshot.MinReplicaCount
		pair, holders, otherIndex := pairs[(extentIndex+roundIndex)%len(pairs)], j.getHolders(extentIndex), 1-copyIndex
		if _, isOtherPending := slices.BinarySearch(pending, getOtherTask(task)); isOtherPending {
			holders[copyIndex] = pair[copyIndex]
			continue
		}
		// Only the first elements of pairs cover all workers.
		chosen, alternative, otherHolder := pair[0], pair[1], holders[otherIndex]
		canSeparateZones := zones[chosen] == zones[otherHolder] && zones[alternative] != zones[otherHolder]
		if chosen == otherHolder || canSeparateZones {
			chosen = alternative
		}
		holders[copyIndex] = chosen
	}
}
