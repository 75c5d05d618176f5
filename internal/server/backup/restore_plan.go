package backup

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

const (
	// preferredFillPercent leaves space for the appends after the restore. No extent gives up its second zone for it.
	preferredFillPercent = 50
	// minFillPercent of a disk's usable bytes leaves space for logs and merges. Beyond 100, the leader purges restorable data.
	minFillPercent, fillPercentStep = 85, 5
	// unknownDiskBytes is the usable size of a disk that is not measured.
	unknownDiskBytes = 1 << 48
)

// diskPlan assigns the pending copies of one round to workers, within a limit for each disk.
type diskPlan struct {
	extents []archive.Extent
	disks   diskSizes
	// isExcluded holds the processes whose limit is 0.
	isExcluded map[catalog.Incarnation]bool
	// minRefusedBytes is the size of the smallest extent that each worker has refused for lack of disk space.
	// A worker gets no pending copy of at least that size.
	minRefusedBytes map[snapshot.WorkerID]int64
	// candidates lists the workers to which a copy may move.
	candidates []snapshot.WorkerID
	// holders is a modified copy of restoreJob.holders.
	holders []snapshot.WorkerID
	// health, zones and spareBytes are indexed by the worker's ID. spareBytes is the limit minus the worker's copies in holders.
	health     []state.WorkerHealth
	zones      []string
	spareBytes []int64
}

// fitHoldersToDisks changes the holders of pending so that they stay within the lowest fill limit for which
// it finds a plan. It changes nothing if they are within that limit already. Without a plan, it only avoids excluded workers and repeated refusals.
// It uses a worker that is down only to avoid a limit above minFillPercent, and an excluded one only if no other plan exists.
// Its only error is errCopiesMustMove.
func (j *restoreJob) fitHoldersToDisks(roundIndex int, pending []int, pairs [][]snapshot.WorkerID, plan diskPlan) error {
	var upWorkers, downWorkers []snapshot.WorkerID
	for _, pair := range pairs {
		upWorkers = append(upWorkers, pair[0])
	}
	for _, worker := range plan.health[:len(plan.zones)] {
		id := worker.Incarnation.Worker
		if worker.IsDown && !worker.IsRemoved && !plan.isExcluded[worker.Incarnation] {
			downWorkers = append(downWorkers, id)
		}
	}
	isFound := plan.findHolders(roundIndex, pending, j.holders, upWorkers, downWorkers)
	if !isFound && len(pending) < len(j.holders) && j.restartCount < maxRestartCount {
		// The new attempt keeps the refusals if it can: a copy may need more than its size, for example to merge its logs.
		for _, minRefusedBytes := range []map[snapshot.WorkerID]int64{plan.minRefusedBytes, {}} {
			if plan.canFitNewAttempt(pairs, upWorkers, downWorkers, minRefusedBytes) {
				j.failures.minRefusedBytes = minRefusedBytes
				return errCopiesMustMove
			}
		}
	}
	if !isFound && len(plan.isExcluded) > 0 {
		unrestricted := plan
		unrestricted.isExcluded = nil
		isFound = unrestricted.findHolders(roundIndex, pending, j.holders, upWorkers, downWorkers)
		plan.holders = unrestricted.holders
	}
	if !isFound { // The measurements may be outdated, so the workers' refusals decide.
		plan.disks, plan.candidates = nil, upWorkers
		plan.resetHolders(j.holders, 100)
		plan.moveExcessCopies(roundIndex, pending, false)
		plan.moveExcessCopies(roundIndex, pending, true)
	}
	copy(j.holders, plan.holders)
	return nil
}

// canFitNewAttempt reports whether the first round of a new attempt with minRefusedBytes would find a plan.
func (p *diskPlan) canFitNewAttempt(pairs [][]snapshot.WorkerID, upWorkers, downWorkers []snapshot.WorkerID, minRefusedBytes map[snapshot.WorkerID]int64) bool {
	job := &restoreJob{holders: make([]snapshot.WorkerID, len(p.holders))}
	tasks := listPendingTasks(make([]bool, len(job.holders)))
	job.chooseHolders(0, tasks, pairs, p.zones)
	restarted := *p
	restarted.minRefusedBytes = minRefusedBytes
	return restarted.findHolders(0, tasks, job.holders, upWorkers, downWorkers)
}

// findHolders sets p.holders to a modification of holders with the lowest fill limit, and reports whether it has found one.
func (p *diskPlan) findHolders(roundIndex int, pending []int, holders, upWorkers, downWorkers []snapshot.WorkerID) bool {
	p.candidates, p.spareBytes = upWorkers, make([]int64, len(p.zones))
	p.resetHolders(holders, preferredFillPercent)
	if p.hasTotalSpace(pending) && p.moveExcessCopies(roundIndex, pending, false) {
		return true
	}
	tryLimit := func(fillPercent int64, candidates []snapshot.WorkerID) bool {
		p.candidates = candidates
		p.resetHolders(holders, fillPercent)
		return p.hasTotalSpace(pending) &&
			(p.moveExcessCopies(roundIndex, pending, false) || p.moveExcessCopies(roundIndex, pending, true) || p.packCopies(pending))
	}
	for fillPercent := int64(minFillPercent); fillPercent <= 100; fillPercent += fillPercentStep {
		if tryLimit(fillPercent, upWorkers) || len(downWorkers) > 0 && tryLimit(fillPercent, slices.Concat(upWorkers, downWorkers)) {
			return true
		}
	}
	return false
}

func (p *diskPlan) resetHolders(holders []snapshot.WorkerID, fillPercent int64) {
	for id := range p.spareBytes {
		p.spareBytes[id] = unknownDiskBytes
		if p.isExcluded[p.health[id].Incarnation] {
			p.spareBytes[id] = 0
		} else if disk := p.disks[snapshot.WorkerID(id)].Disk; disk.TotalBytes > 0 {
			p.spareBytes[id] = min(disk.GetUsableBytes(), unknownDiskBytes) * fillPercent / 100
		}
	}
	p.holders = slices.Clone(holders)
	for task, holder := range holders {
		p.spareBytes[holder] -= p.getCopyBytes(task, holder)
	}
}

func (p *diskPlan) getFileBytes(task int) int64 {
	return p.extents[task/snapshot.MinReplicaCount].FileBytes
}

func (p *diskPlan) getCopyBytes(task int, worker snapshot.WorkerID) int64 {
	return p.getFileBytes(task) + p.disks[worker].CopyOverheadBytes
}

// getOtherTask returns the task of the other copy of the same extent.
func getOtherTask(task int) int { return task + 1 - 2*(task%snapshot.MinReplicaCount) }

// listSpareBytesWithout returns spareBytes as if tasks had no holders.
func (p *diskPlan) listSpareBytesWithout(tasks []int) []int64 {
	spareBytes := slices.Clone(p.spareBytes)
	for _, task := range tasks {
		spareBytes[p.holders[task]] += p.getCopyBytes(task, p.holders[task])
	}
	return spareBytes
}

// hasTotalSpace is a necessary condition for a plan. It takes linear time, unlike the search.
func (p *diskPlan) hasTotalSpace(pending []int) bool {
	var totalBytes int64
	spareBytes := p.listSpareBytesWithout(pending)
	for _, worker := range p.candidates {
		totalBytes += max(spareBytes[worker], 0)
	}
	for _, task := range pending {
		totalBytes -= p.getFileBytes(task)
	}
	return totalBytes >= 0
}

// moveExcessCopies moves copies from the workers above their limits. An extent keeps its second zone unless mayShareZone is set.
// All other copies keep their pairs. It reports whether each holder of pending is then within its limit.
func (p *diskPlan) moveExcessCopies(roundIndex int, pending []int, mayShareZone bool) bool {
	isExcess := func(task int) bool { return p.spareBytes[p.holders[task]] < 0 || p.isRefused(task, p.holders[task]) }
	cursor := roundIndex
	for _, task := range pending {
		holder, otherHolder := p.holders[task], p.holders[getOtherTask(task)]
		for end := cursor + len(p.candidates); cursor < end && isExcess(task); cursor++ {
			worker := p.candidates[cursor%len(p.candidates)]
			losesZone := p.zones[worker] == p.zones[otherHolder] && p.zones[holder] != p.zones[otherHolder]
			if worker != otherHolder && (mayShareZone || !losesZone) && p.hasSpace(task, worker) {
				p.spareBytes[holder] += p.getCopyBytes(task, holder)
				p.assignCopy(task, worker)
			}
		}
	}
	return !slices.ContainsFunc(pending, isExcess)
}

func (p *diskPlan) hasSpace(task int, worker snapshot.WorkerID) bool {
	return p.spareBytes[worker] >= p.getCopyBytes(task, worker) && !p.isRefused(task, worker)
}

func (p *diskPlan) isRefused(task int, worker snapshot.WorkerID) bool {
	refusedBytes, hasRefused := p.minRefusedBytes[worker]
	return hasRefused && p.getFileBytes(task) >= refusedBytes
}

func (p *diskPlan) assignCopy(task int, worker snapshot.WorkerID) {
	p.holders[task] = worker
	p.spareBytes[worker] -= p.getCopyBytes(task, worker)
}

// packCopies assigns all of pending again, the largest first, each to the worker with the most spare bytes, outside the other
// copy's zone if possible. So a large disk gets a copy of every extent if the others need that. It reports whether all fit.
func (p *diskPlan) packCopies(pending []int) bool {
	p.spareBytes = p.listSpareBytesWithout(pending)
	isUnassigned := make([]bool, len(p.holders))
	for _, task := range pending {
		isUnassigned[task] = true
	}
	compareSizes := func(a, b int) int { return cmp.Compare(p.getFileBytes(b), p.getFileBytes(a)) }
	for _, task := range slices.SortedStableFunc(slices.Values(pending), compareSizes) {
		worker, isFound := p.findEmptiestWorker(task, !isUnassigned[getOtherTask(task)])
		if !isFound {
			return false
		}
		p.assignCopy(task, worker)
		isUnassigned[task] = false
	}
	return true
}

func (p *diskPlan) findEmptiestWorker(task int, hasOtherHolder bool) (best snapshot.WorkerID, isFound bool) {
	otherHolder, bestSharesZone := p.holders[getOtherTask(task)], false
	for _, worker := range p.candidates {
		sharesZone := hasOtherHolder && p.zones[worker] == p.zones[otherHolder]
		isBetter := !isFound || bestSharesZone && !sharesZone || sharesZone == bestSharesZone && p.spareBytes[worker] > p.spareBytes[best]
		if isBetter && (!hasOtherHolder || worker != otherHolder) && p.hasSpace(task, worker) {
			best, bestSharesZone, isFound = worker, sharesZone, true
		}
	}
	return best, isFound
}
