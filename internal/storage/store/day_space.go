package store

import "github.com/shardstat/shardstat/internal/base/panics"

// A day file can be nearly as large as its segments, and must never cost a worker the room for records. The capacity is
// what the store has plus what is free, so other users of the disk do not count against it. The gap between the limits
// keeps a day file from being evicted and built in turns.
const (
	// No build starts that may fill more than maxBuildFillPercent of the capacity, which is also the limit for repairs.
	maxBuildFillPercent = 80
	// Above maxDayFileFillPercent, the oldest day files are removed.
	maxDayFileFillPercent = 90
)

// fitsDayFile takes the result of getFreeBytes. It also applies the limit at which the writes of the build would fail.
func (s *Store) fitsDayFile(byteCount, usableBytes int64) bool {
	storedBytes := s.storedBytes.Load()
	return storedBytes+byteCount <= (storedBytes+freeSpaceDivisor*usableBytes)/100*maxBuildFillPercent &&
		checkScratchSpace(s.config.FS, s.config.Directory, byteCount) == nil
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
