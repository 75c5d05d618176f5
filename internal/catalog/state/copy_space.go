package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CopyRefusals lists, by extent, the workers that have lately refused a copy of it for lack of space.
type CopyRefusals map[snapshot.ExtentID][]snapshot.WorkerID

// ListExtentsToMeasure returns the extents whose sizes the next plan needs, by the worker that would be their source.
// If there are none, that plan is empty.
func (m *Machine) ListExtentsToMeasure(states []placement.CopyVerificationState) map[snapshot.WorkerID][]snapshot.ExtentID {
	planner, recentSince := m.newPlanner(states)
	extentsBySource := map[snapshot.WorkerID][]snapshot.ExtentID{}
	var described placement.Extent
	for t, e := range m.listAllExtents() {
		described = m.describeForPlan(t, e, recentSince[t], described.Copies)
		isFetching := slices.ContainsFunc(e.Copies, func(held extentCopy) bool { return held.IncompleteSince != 0 })
		if !isFetching && planner.GetUrgency(&described) == placement.NoUrgency {
			continue
		}
		if source, isFound := m.findSizeSource(e); isFound {
			extentsBySource[source] = append(extentsBySource[source], e.ID)
		}
	}
	return extentsBySource
}

// findSizeSource returns the first worker that is up with a complete copy of e, or else with any copy.
func (m *Machine) findSizeSource(e *extent) (_ snapshot.WorkerID, isFound bool) {
	index := slices.IndexFunc(e.Copies, m.isLiveCopy)
	if index < 0 {
		index = slices.IndexFunc(e.Copies, func(held extentCopy) bool { return !m.workers[held.Worker].IsDown })
	}
	if index < 0 {
		return 0, false
	}
	return e.Copies[index].Worker, true
}

func (m *Machine) isLiveCopy(held extentCopy) bool {
	return held.IncompleteSince == 0 && !m.workers[held.Worker].IsDown
}

// SetCopySizes tells later plans what the workers have reported about single copies. It is not replicated, and must precede SetDiskSpaces.
func (m *Machine) SetCopySizes(sizes catalog.CopySizes, refusals CopyRefusals) {
	m.copySizes, m.copyRefusals = sizes, refusals
}

// getCopyBytes takes the records to be incompressible unless their source has reported a size.
func (m *Machine) getCopyBytes(e *extent) int64 {
	if size, isMeasured := m.copySizes[e.ID]; isMeasured {
		return size
	}
	return int64(e.Totals.RawBytes)
}

// isRefused reports whether held is a copy of e that its worker cannot fetch for lack of space.
func (m *Machine) isRefused(e *extent, held extentCopy) bool {
	return held.IncompleteSince != 0 && slices.Contains(m.copyRefusals[e.ID], held.Worker)
}

// SetDiskSpaces tells later plans the disk of each worker. Like the stall times, it is not replicated.
func (m *Machine) SetDiskSpaces(disks []placement.DiskSpace) {
	queues := make([]placement.FetchQueue, len(disks))
	for _, e := range m.listAllExtents() {
		for _, held := range e.Copies {
			if m.isRefused(e, held) {
				queues[held.Worker].RefusedCount++
			} else if held.IncompleteSince != 0 && slices.ContainsFunc(e.Copies, m.isLiveCopy) {
				queues[held.Worker].ByteCount += m.getCopyBytes(e)
			}
		}
	}
	m.topology.SetDiskSpaces(disks, queues)
}

// newSizeEstimator returns the size of a copy in sizes, or else an estimate from the mean compression of those.
func (m *Machine) newSizeEstimator(sizes catalog.CopySizes) func(*extent) int64 {
	var storedBytes, rawBytes float64
	for _, e := range m.listAllExtents() {
		if size := sizes[e.ID]; size > 0 {
			storedBytes += float64(size)
			rawBytes += float64(e.Totals.RawBytes)
		}
	}
	ratio := 1.0
	if rawBytes > 0 {
		ratio = storedBytes / rawBytes
	}
	return func(e *extent) int64 {
		if size := sizes[e.ID]; size > 0 {
			return size
		}
		return int64(ratio * float64(e.Totals.RawBytes))
	}
}
