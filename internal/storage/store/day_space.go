package store

// A day file can be nearly as large as its segments, and must never cost a worker the room for records. The capacity is
// what the store has plus what is free, so other users of the disk do not count against it. The gap between the limits
// keeps a day file from being evicted and built in turns.
const (
	// No build starts that may fill more than maxBuildFillPercent of the capacity, which is also the limit for repairs.
	maxBuildFillPercent = 80
	// Above maxDayFileFillPercent, the oldest day files are removed.
	maxDayFileFillPercent = 90
)

// fitsDayFile takes the result of getFreeBytes.
func (s *Store) fitsDayFile(byteCount, usableBytes int64) bool {
	storedBytes := s.storedBytes.Load()
	return storedBytes+byteCount <= (storedBytes+freeSpaceDivisor*usableBytes)/100*maxBuildFillPercent
}

// maybeEvictDayFiles leaves derived files to the cleanup, oldest extent first, until the others are within maxDayFileFillPercent.
func (s *Store) maybeEvictDayFiles() {
	storedBytes := s.storedBytes.Load()
	excessBytes := storedBytes - (storedBytes+freeSpaceDivisor*s.getFreeBytes())/100*maxDayFileFillPercent
	if excessBytes <= 0 {
		return
	}
	for _, r := range s.listReplicas() {
		// The cleanup removes nothing from a damaged copy.
		if excessBytes <= 0 || r.isDamaged() {
			continue
		}
		if evictedBytes := r.filterSharedFiles(func(*sharedFile) bool { return true }); evictedBytes > 0 {
			s.config.Logger.Warn("removing a day file because the disk is nearly full; queries read the segments", "extent", r.extent, "bytes", evictedBytes)
			excessBytes -= evictedBytes
		}
	}
}
