package placement

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// MaxFillPercent is the share of a disk up to which repairs and moves fill it. The rest is left to ingest,
// which must go on while the survivors of a long outage take over the data of a whole zone.
const MaxFillPercent = 80

// DiskSpace describes a worker's disk at its last heartbeat. The zero DiskSpace is unknown.
type DiskSpace struct {
	// StoredBytes is the size of the worker's copies. The files of other programs are
	// in neither field, so that a shared disk counts as a smaller one, not as a full one.
	StoredBytes, FreeBytes int64
	// ReservedBytes is the part of FreeBytes that the worker keeps from repairs, however little it stores.
	ReservedBytes int64
}

// unreportedPlanCount is the number of repair plans for which a heartbeat may omit a copy that is complete.
const unreportedPlanCount = 4

// FetchQueue describes the incomplete copies of one worker.
type FetchQueue struct {
	// ByteCount sums those that it can fetch.
	ByteCount int64
	// RefusedCount counts those that it has refused for lack of space.
	RefusedCount int
}

// workerSpace is a worker's disk, and the copies that are on their way to it.
type workerSpace struct {
	disk  DiskSpace
	queue FetchQueue
	// pendingBytes has, for each of the last plans, queue.ByteCount before that plan plus all copies that were added since.
	pendingBytes [unreportedPlanCount]int64
}

// SetDiskSpaces records the disks and the queues, by worker.
func (t *Topology) SetDiskSpaces(disks []DiskSpace, queues []FetchQueue) {
	for id, disk := range disks {
		t.workers[id].space.disk, t.workers[id].space.queue = disk, queues[id]
	}
}

func (s *workerSpace) getSpareBytes() int64 {
	if s.disk == (DiskSpace{}) {
		return math.MaxInt64
	}
	limitBytes := (s.disk.StoredBytes + s.disk.FreeBytes) / 100 * MaxFillPercent
	return min(limitBytes-s.disk.StoredBytes, s.disk.FreeBytes-s.disk.ReservedBytes)
}

// countFetches counts the incomplete copies that the worker has not refused.
func (w *workerLoad) countFetches() int { return max(w.incompleteCount-w.space.queue.RefusedCount, 0) }

// hasSpace reports whether the worker id is expected to stay within MaxFillPercent with its queued copies and one of extent.
func (t *Topology) hasSpace(id snapshot.WorkerID, extent *Extent) bool {
	space := &t.workers[id].space
	return !extent.isRefusedBy(id) && space.queue.ByteCount+extent.CopyBytes < space.getSpareBytes()
}

// isCertainToFit reports whether a copy may be queued now. hasSpace relies on an old heartbeat, which may omit the latest copies.
func (s *workerSpace) isCertainToFit(copyBytes int64) bool {
	return max(s.queue.ByteCount, slices.Max(s.pendingBytes[:]))+copyBytes <= s.getSpareBytes()
}

func (s *workerSpace) startPlan() {
	copy(s.pendingBytes[1:], s.pendingBytes[:])
	s.pendingBytes[0] = s.queue.ByteCount
}

func (s *workerSpace) addPendingCopy(copyBytes int64) {
	for index := range s.pendingBytes {
		s.pendingBytes[index] += copyBytes
	}
}
