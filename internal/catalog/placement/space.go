package placement

import (
	"math"
	"slices"
)

// MaxFillPercent is the share of a disk up to which repairs and moves fill it. The rest is left to ingest,
// which must go on while the survivors of a long outage take over the data of a whole zone.
const MaxFillPercent = 80

// DiskSpace describes a worker's disk at its last heartbeat. The zero DiskSpace is unknown.
type DiskSpace struct {
	// StoredBytes is the size of the worker's copies. The files of other programs are
	// in neither field, so that a shared disk counts as a smaller one, not as a full one.
	StoredBytes, FreeBytes int64
}

// unreportedPlanCount is the number of repair plans for which a heartbeat may omit a copy that is complete.
const unreportedPlanCount = 4

// workerSpace is a worker's disk, and the copies that are on their way to it.
type workerSpace struct {
	disk DiskSpace
	// queuedRawBytes sums the incomplete copies.
	queuedRawBytes int64
	// pendingRawBytes has, for each of the last plans, queuedRawBytes before that plan plus all copies that were added since.
	pendingRawBytes [unreportedPlanCount]int64
}

// SetDiskSpaces records the disks, by worker. rawBytes sums the complete copies on the workers whose disks are known.
func (t *Topology) SetDiskSpaces(disks []DiskSpace, rawBytes uint64) {
	var storedBytes int64
	for id, disk := range disks {
		t.workers[id].space.disk = disk
		storedBytes += disk.StoredBytes
	}
	t.storedBytesPerRawByte = 1 // Without a measurement, the records count as incompressible.
	if storedBytes > 0 && rawBytes > 0 {
		t.storedBytesPerRawByte = float64(storedBytes) / float64(rawBytes)
	}
}

func (s *workerSpace) getSpareBytes() int64 {
	if s.disk == (DiskSpace{}) {
		return math.MaxInt64
	}
	return (s.disk.StoredBytes+s.disk.FreeBytes)/100*MaxFillPercent - s.disk.StoredBytes
}

// EstimateStoredBytes returns the size of a copy with the cluster's mean compression ratio.
func (t *Topology) EstimateStoredBytes(rawBytes uint64) int64 {
	return int64(float64(rawBytes) * t.storedBytesPerRawByte)
}

// hasSpace reports whether w is expected to stay within MaxFillPercent with its queued copies and one more of rawBytes.
func (t *Topology) hasSpace(w *workerLoad, rawBytes uint64) bool {
	return t.EstimateStoredBytes(uint64(w.space.queuedRawBytes)+rawBytes) < w.space.getSpareBytes()
}

// isCertainToFit reports whether a copy may be queued now. hasSpace relies on the mean compression ratio and on an old heartbeat.
// So a worker gets several copies at a time only if they would fit uncompressed, together with those that the heartbeat may omit.
func (s *workerSpace) isCertainToFit(rawBytes uint64) bool {
	pendingBytes := max(s.queuedRawBytes, slices.Max(s.pendingRawBytes[:]))
	return pendingBytes == 0 || pendingBytes+int64(rawBytes) <= s.getSpareBytes()
}

func (s *workerSpace) startPlan() {
	copy(s.pendingRawBytes[1:], s.pendingRawBytes[:])
	s.pendingRawBytes[0] = s.queuedRawBytes
}

func (s *workerSpace) addPendingCopy(rawBytes uint64) {
	for index := range s.pendingRawBytes {
		s.pendingRawBytes[index] += int64(rawBytes)
	}
}
