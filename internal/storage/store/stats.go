package store

import (
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// counters holds the totals of Stats.
type counters struct {
	logBytes, segmentBytes, fetchedBytes, scrubbedBytes, repairProgressBytes, damageCount, throttledNanoseconds atomic.Int64
	// These are no totals, but the current Stats.PendingPrefetchCount and Stats.PendingPreloadCount.
	pendingPrefetchCount, pendingPreloadCount atomic.Int64
}

// Stats summarizes a Store.
type Stats struct {
	ExtentCount, SegmentCount int
	// SegmentBytes is the size of the segments, in memory or on disk.
	SegmentBytes int
	// DayFileCount copies have a complete day file. DayFileBytes is the size of the parts of all, dictionaries included.
	DayFileCount int
	DayFileBytes int64
	// DerivedBytes is the part of DayFileBytes that no slim segment needs.
	DerivedBytes int64
	// SlimSegmentCount segments have their key texts in a day file.
	SlimSegmentCount int
	// PendingCompactionCount is 0 once no copy awaits indexing, a merge or its day file.
	PendingCompactionCount int
	// PendingPrefetchCount is the number of requests for a segment.KeyPrefetch that are waiting or running.
	PendingPrefetchCount int64
	// PendingPreloadCount is that of the passes that preload sections.
	PendingPreloadCount int64
	// QuarantinedBytes is the size of the files of the copies in the quarantine.
	QuarantinedBytes int64
	// BacklogBytes is the decoded size of the batches that are not indexed yet.
	BacklogBytes int64
	// HeapBytes is the size of the segments that are not on the disk yet.
	HeapBytes int64
	Cache     pagecache.Stats

	// The remaining fields are totals since Open.
	WrittenLogBytes, WrittenSegmentBytes, ScrubbedBytes int64
	// FetchedBytes is the part of WrittenSegmentBytes that other copies have merged.
	FetchedBytes int64
	// RepairProgressBytes is the work of repairs, without that which an earlier attempt had done too.
	RepairProgressBytes int64
	// DamageCount counts the copies that were found to be damaged.
	DamageCount int64
	// ThrottledSeconds is the time for which appends have waited for indexing.
	ThrottledSeconds float64
}

// GetStats returns the current totals. It reads the disk unless that IsDiskFailing.
func (s *Store) GetStats() Stats {
	stats := s.GetStatsFromMemory()
	if !s.IsDiskFailing() {
		stats.QuarantinedBytes = s.measureQuarantinedFiles()
	}
	return stats
}

// GetStatsFromMemory is GetStats without QuarantinedBytes. It never waits for the disk.
func (s *Store) GetStatsFromMemory() Stats {
	stats := Stats{
		BacklogBytes: s.backlogBytes.Load(), HeapBytes: s.heapBytes.Load(), Cache: s.cache.GetStats(),
		WrittenLogBytes: s.counters.logBytes.Load(), WrittenSegmentBytes: s.counters.segmentBytes.Load(),
		ScrubbedBytes: s.counters.scrubbedBytes.Load(), DamageCount: s.counters.damageCount.Load(), RepairProgressBytes: s.counters.repairProgressBytes.Load(),
		FetchedBytes: s.counters.fetchedBytes.Load(), ThrottledSeconds: float64(s.counters.throttledNanoseconds.Load()) / 1e9,
		PendingPrefetchCount: s.counters.pendingPrefetchCount.Load(), PendingPreloadCount: s.counters.pendingPreloadCount.Load(),
	}
	for _, r := range s.listReplicas() {
		panics.RunLocked(&r.mu, func() {
			stats.ExtentCount++
			stats.SegmentCount += len(r.parts)
			for _, p := range r.parts {
				if stats.SegmentBytes += int(p.file.GetSize()); p.dictionary != nil {
					stats.SlimSegmentCount++
				}
			}
			for _, shared := range r.sharedFiles {
				if stats.DayFileBytes += shared.file.GetSize(); !r.isPrimaryLocked(shared) {
					stats.DerivedBytes += shared.file.GetSize()
				}
			}
			if findManifest(r.sharedFiles) != nil {
				stats.DayFileCount++
			}
		})
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	stats.PendingCompactionCount = len(s.pending)
	return stats
}
