package backup

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

const (
	// preferredFillPercent leaves space for the appends after the restore. No extent gives up its second zone for it.
	preferredFillPercent = 50
	// minFillPercent of a disk's usable bytes leaves space for the copies' summaries. Beyond 100, the leader purges restorable data.
	minFillPercent, fillPercentStep = 85, 5
	// unknownDiskBytes is the usable size of a disk that is not measured.
	unknownDiskBytes = 1 << 48
	// maxStalledPlanCount is the number of rounds without progress after which a restore ignores the disks' sizes,
	// because the only workers with space below the limit may be those that fail.
	maxStalledPlanCount = int(maxDiskStall / roundDelay / 2)
)

// diskPlan assigns the pending copies of one round to workers, within a limit for each disk.
type diskPlan struct {
	extents []archive.Extent
	disks   diskSizes
	// candidates lists the workers that accept copies.
	candidates []snapshot.WorkerID
	// holders is a modified copy of restoreJob.holders.
	holders []snapshot.WorkerID
	// zones and spareBytes are indexed by the worker's ID. spareBytes is the limit minus the worker's copies in holders.
	zones      []string
	spareBytes []int64
}

// fitHoldersToDisks changes the holders of pending so that they stay within the lowest fill limit for which
// it finds a plan. It changes nothing if they are within that limit already, or if it finds no plan.
func (j *restoreJob) fitHoldersToDisks(roundIndex int, pending []int, pairs [][]snapshot.WorkerID, zones []string, disks diskSizes) {
	plan := &diskPlan{extents: j.manifest.Extents, disks: disks, zones: zones, spareBytes: make([]int64, len(zones))}
	for _, pair := range pairs {
		plan.candidates = append(plan.candidates, pair[0])
	}
	plan.resetHolders(j.holders, preferredFillPercent)
	if plan.hasTotalSpace(pending) && plan.moveExcessCopies(roundIndex, pending, false) {
		copy(j.holders, plan.holders)
		return
	}
	for fillPercent := int64(minFillPercent); fillPercent <= 100; fillPercent += fillPercentStep {
		plan.resetHolders(j.holders, fillPercent)
		if plan.hasTotalSpace(pending) &&
			(plan.moveExcessCopies(roundIndex, pending, false) || plan.moveExcessCopies(roundIndex, pending, true) || plan.packCopies(pending)) {
			copy(j.holders, plan.holders)
			return
		}
	}
}

func (p *diskPlan) resetHolders(holders []snapshot.WorkerID, fillPercent int64) {
	for id := range p.spareBytes {
		p.spareBytes[id] = unknownDiskBytes
		if disk := p.disks[snapshot.WorkerID(id)].Disk; disk.TotalBytes > 0 {
			p.spareBytes[id] = min(disk.GetUsableBytes(), unknownDiskBytes) * fillPercent / 100
		}
	}
	p.holders = slices.Clone(holders)
	for task, holder := range holders {
		p.spareBytes[holder] -= p.getCopyBytes(task, holder)
	}
}

func (p *diskPlan) getFileBytes(task int) int64 {
	return p.extents[task/placement.ReplicaCount].FileBytes
}

func (p *diskPlan) getCopyBytes(task int, worker snapshot.WorkerID) int64 {
	return p.getFileBytes(task) + p.disks[worker].CopyOverheadBytes
}

// getOtherTask returns the task of the other copy of the same extent.
func getOtherTask(task int) int { return task + 1 - 2*(task%placement.ReplicaCount) }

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
	isExcess := func(task int) bool { return p.spareBytes[p.holders[task]] < 0 }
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
	return p.spareBytes[worker] >= p.getCopyBytes(task, worker)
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
