package store

import (
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
)

// A day file can be larger than its segments, and must never cost a worker the room for records. The capacity is
// what the store has plus what is free, so other users of the disk do not count against it. The gap between the limits
// keeps a day file from being evicted and built in turns.
const (
	// No build starts that may fill more than maxBuildFillPercent of the capacity, which is also the limit for repairs.
	maxBuildFillPercent = 80
	// Above maxDayFileFillPercent, the oldest day files are removed.
	maxDayFileFillPercent = 90
)

// diskUsage measures the files of one build, which writes them on one goroutine.
type diskUsage struct {
	byteCount int64
	// bytesAtFullDisk is 0, or byteCount at the time when a write found the disk full.
	bytesAtFullDisk int64
}

// sumDayPartBytesLocked returns the size of the finished parts of version, which a build keeps.
func (r *replica) sumDayPartBytesLocked(version snapshot.Span) (byteCount int64) {
	for _, shared := range r.sharedFiles {
		if shared.id.Span == version {
			byteCount += shared.file.GetSize()
		}
	}
	return byteCount
}

// estimateBuildBytesLocked returns the peak size of the parts and the scratch files of a build from segments of segmentBytes.
func (r *replica) estimateBuildBytesLocked(segmentBytes int64) int64 {
	// The scratch files took 0.6 to 1.9 times the segments' bytes; see docs/internals/day-files.md.
	const scratchShare = 2
	for _, shared := range r.sharedFiles {
		if shared.id.isDictionary() { // It has the keys of slim segments.
			segmentBytes += shared.file.GetSize()
		}
	}
	return max(int64((daybuild.DefaultOptions.DiskShare+scratchShare)*float64(segmentBytes)), r.minDayBuildBytes)
}

// recordFullDiskLocked takes the size of a build's files when the disk became full. The next build needs more free space than that,
// so one that has filled the disk alone is not repeated until the free space grows.
func (r *replica) recordFullDiskLocked(usedBytes int64) {
	const marginDivisor = 4
	r.minDayBuildBytes = max(r.minDayBuildBytes, usedBytes+usedBytes/marginDivisor)
}

// fitsDayFile also applies the limit at which the writes of the build would fail.
// A running build counts with its whole reservation, although the free space already lacks the part that it has written.
func (s *Store) fitsDayFile(byteCount int64, space vfs.Space) bool {
	storedBytes := s.storedBytes.Load()
	byteCount += s.dayReservedBytes.Load()
	return storedBytes+byteCount <= (storedBytes+space.FreeBytes)/100*maxBuildFillPercent && checkScratchReserve(space, byteCount) == nil
}

// maybeLogMissingSpaceLocked explains once why the copy stays among the pending compactions. A running build may still free the space.
func (r *replica) maybeLogMissingSpaceLocked(buildBytes int64, space vfs.Space) {
	if r.hasLoggedMissingSpace || r.store.dayReservedBytes.Load() > 0 {
		return
	}
	r.hasLoggedMissingSpace = true
	r.store.config.Logger.Warn("a day file waits for disk space; queries read the segments",
		"extent", r.extent, "build_bytes", buildBytes, "free_bytes", space.FreeBytes)
}

// maybeEvictDayFiles removes derived files, oldest extent first, until the others and incomingBytes are within maxDayFileFillPercent.
func (s *Store) maybeEvictDayFiles(incomingBytes int64) {
	storedBytes := s.storedBytes.Load()
	excessBytes := storedBytes + incomingBytes - (storedBytes+freeSpaceDivisor*s.getFreeBytes())/100*maxDayFileFillPercent
	if excessBytes <= 0 {
		return
	}
	for _, r := range s.listReplicas() {
		if excessBytes > 0 {
			excessBytes -= r.evictDayFile()
		}
	}
}

// evictDayFile returns the bytes that it has freed. It spares a copy that is damaged, not yet confirmed, or being repaired or deleted.
func (r *replica) evictDayFile() (evictedBytes int64) {
	if !r.exclusiveLock.tryLock() {
		return 0
	}
	defer r.exclusiveLock.Unlock()
	if panics.CallLocked(&r.mu, func() bool { return r.damaged || !r.sealed }) {
		return 0
	}
	if evictedBytes = r.filterSharedFiles(func(*sharedFile) bool { return true }); evictedBytes > 0 {
		r.store.config.Logger.Warn("removing a day file because the disk is nearly full; queries read the segments", "extent", r.extent, "bytes", evictedBytes)
		_ = r.removeFilesInBackground(r.store.ctx, false) // The cleanup tries again.
	}
	return evictedBytes
}
