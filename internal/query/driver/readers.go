package driver

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
)

// The reader of an extent is the copy that a query asks first. It must be the same for most queries, or both copies would
// cache the same pages. Its choice cannot change an answer. journal/readers.md has the alternatives and the measurements.

const (
	ticksPerDay = 86_400
	// A worker passes extents on if its load exceeds maxLoadPercent of the most that any has as first copies.
	// The copies that take them are cold, so a smaller difference is not worth it.
	maxLoadPercent = 115
	// It does not while its load is within meanLoadPercent of the mean, as it is when a whole zone has failed.
	meanLoadPercent = 105
)

// GetDay returns the number of the UTC day of a time in microseconds.
func GetDay(microseconds int64) int64 { return getTick(microseconds) / ticksPerDay }

// readerPlan assigns a reader to each of extents.
type readerPlan struct {
	extents []*extentView
	// readers is indexed like extents, and has indexes into their replicas.
	readers []uint8
	// loads and isExcluded are indexed by worker. A load is a number of records.
	loads      []uint64
	isExcluded []bool
}

// planReaders returns readers that are not in excluded, where the extent has another copy.
//
// The copies of an extent take turns by its day. All workers change together, so each reads equally many days of any window,
// and the days of a failed worker go to all its partners. A hash would give the busiest of 1,000 workers 40% more days than the mean.
// The days from newestDay on stay with their first copy: their extents are still growing, and a second copy may serve several writers.
func planReaders(extents []*extentView, workerCount int, newestDay int64, excluded []snapshot.WorkerID) *readerPlan {
	for _, extent := range extents {
		workerCount = max(workerCount, int(slices.Max(extent.replicas))+1)
	}
	isExcluded, firstCopyLoads := make([]bool, workerCount), make([]uint64, workerCount)
	for _, worker := range excluded {
		if int(worker) < workerCount {
			isExcluded[worker] = true
		}
	}
	for _, extent := range extents {
		firstCopyLoads[extent.replicas[0]] += extent.recordCount
	}
	var totalLoad, readerCount uint64
	for worker, load := range firstCopyLoads {
		if totalLoad += load; load > 0 && !isExcluded[worker] {
			readerCount++
		}
	}
	maxLoad := max(slices.Max(firstCopyLoads)*maxLoadPercent, totalLoad/max(readerCount, 1)*meanLoadPercent) / 100
	plan := newReaderPlan(extents, isExcluded, newestDay, maxLoad)
	if slices.Max(plan.loads) > maxLoad {
		// The second copies of a single day can be uneven, and whole extents then cannot be leveled.
		if withoutTurns := newReaderPlan(extents, isExcluded, math.MinInt64, maxLoad); slices.Max(withoutTurns.loads) <= maxLoad {
			return withoutTurns
		}
	}
	return plan
}

func newReaderPlan(extents []*extentView, isExcluded []bool, newestDay int64, maxLoad uint64) *readerPlan {
	p := &readerPlan{extents: extents, readers: make([]uint8, len(extents)), loads: make([]uint64, len(isExcluded)), isExcluded: isExcluded}
	for index, extent := range extents {
		count, day := uint64(extent.countCompleteCopies()), extent.maxTick/ticksPerDay
		if day < newestDay {
			p.readers[index] = uint8(uint64(day) % count)
		}
		// Successive turns of an excluded worker start at different copies.
		for step := uint64(0); step+1 < count && isExcluded[p.getReader(index)]; step++ {
			if other := (uint64(p.readers[index]) + 1 + (uint64(day)/count+step)%(count-1)) % count; !isExcluded[extent.replicas[other]] {
				p.readers[index] = uint8(other)
			}
		}
		p.loads[p.getReader(index)] += extent.recordCount
	}
	p.levelLoads(maxLoad)
	return p
}

// countCompleteCopies returns how many of the first replicas can be readers. It is at least 1.
func (e *extentView) countCompleteCopies() int {
	if e.hasIncompleteCopy {
		return 1
	}
	return len(e.replicas)
}

func (p *readerPlan) getReader(index int) snapshot.WorkerID {
	return p.extents[index].replicas[p.readers[index]]
}

// levelLoads moves extents from the workers with more than maxLoad to copies with less load, which may pass on others in turn.
// The partners of a failed worker would otherwise do all its work, and every round waits for the busiest worker.
func (p *readerPlan) levelLoads(maxLoad uint64) {
	if slices.Max(p.loads) <= maxLoad {
		return
	}
	// An extent moves at most once. Queries with different windows try the extents in the same order, and so move mostly the same ones.
	movable := make([][]int, len(p.loads))
	for index := range p.extents {
		movable[p.getReader(index)] = append(movable[p.getReader(index)], index)
	}
	getOrder := func(index int) uint64 { return keyhash.Mix(int64(p.extents[index].id)) }
	isSorted := make([]bool, len(p.loads))
	// Each move lowers the sum of the squares of the loads, so the loop ends.
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for worker := range p.loads {
			if p.loads[worker] <= maxLoad {
				continue
			}
			if !isSorted[worker] {
				slices.SortFunc(movable[worker], func(a, b int) int { return cmp.Compare(getOrder(a), getOrder(b)) })
				isSorted[worker] = true
			}
			if position := p.moveOneExtent(movable[worker]); position >= 0 {
				movable[worker], hasMoved = slices.Delete(movable[worker], position, position+1), true
			}
		}
	}
}

// moveOneExtent gives one of candidates, which have the same reader, to the least loaded worker that then still has less than that reader had.
// It returns its position, or -1 if there is none.
func (p *readerPlan) moveOneExtent(candidates []int) (bestPosition int) {
	bestPosition = -1
	var bestReader int
	var bestLoad uint64
	for position, index := range candidates {
		extent := p.extents[index]
		for reader, worker := range extent.replicas[:extent.countCompleteCopies()] {
			isGain := !p.isExcluded[worker] && p.loads[worker]+extent.recordCount < p.loads[p.getReader(index)]
			if isGain && (bestPosition < 0 || p.loads[worker] < bestLoad) {
				bestPosition, bestReader, bestLoad = position, reader, p.loads[worker]
			}
		}
	}
	if bestPosition >= 0 {
		index := candidates[bestPosition]
		p.loads[p.getReader(index)] -= p.extents[index].recordCount
		p.readers[index] = uint8(bestReader)
		p.loads[p.getReader(index)] += p.extents[index].recordCount
	}
	return bestPosition
}

// listParts returns the parts of the extents, whose replicas start with the reader.
func (p *readerPlan) listParts() []collective.Part {
	parts, rotated := listParts(p.extents), []snapshot.WorkerID(nil)
	for index, reader := range p.readers {
		if replicas, start := parts[index].Replicas, len(rotated); reader > 0 {
			rotated = append(append(rotated, replicas[reader:]...), replicas[:reader]...)
			parts[index].Replicas = rotated[start:len(rotated):len(rotated)]
		}
	}
	return parts
}

// listStandbyExtents returns the extents that have a usable copy besides their reader, each with only one such copy. Successive turns cover all of them.
func (p *readerPlan) listStandbyExtents(turn int) (standby []*extentView) {
	for index, extent := range p.extents {
		count := extent.countCompleteCopies()
		if count == 1 {
			continue
		}
		if other := (int(p.readers[index]) + 1 + turn%(count-1)) % count; !p.isExcluded[extent.replicas[other]] {
			single := *extent
			single.replicas = extent.replicas[other : other+1]
			standby = append(standby, &single)
		}
	}
	return standby
}
