package collective

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/rpc"
)

// Session is one node's state for one query: its byte counts, and a cache that
// saves work between rounds. Losing it never changes a result.
type Session struct {
	id queryID
	// meter counts the calls that the node made, and servedBytes those that it served.
	meter       rpc.Meter
	servedBytes atomic.Uint64

	mu struct {
		sync.Mutex
		// reportedBytes is the part of meter that replies have already reported.
		reportedBytes uint64
		// entries has the most recently used entry last.
		entries []*cacheEntry
	}

	// The sessionTable's mutex guards these.
	userCount int
	lastUse   time.Time
}

// maxCacheEntries bounds a session's values that are not in use. A query with
// groups runs a few searches at a time, but up to thousands in all.
const maxCacheEntries = 8

type cacheEntry struct {
	key      string
	building *semaphore.Weighted
	isBuilt  bool
	content  any
	release  func()
	// The session's mutex guards userCount.
	userCount int
}

// Load returns the session's value for key, and calls build if there is none yet. The
// value is valid until unpin, which must be called after an error too. The release
// function that build returns, if any, runs when the value is evicted or the session ends.
func Load[T any](ctx context.Context, session *Session, key string, build func() (T, func(), error)) (content T, unpin func(), err error) {
	entry := session.pinEntry(key)
	unpin = func() { session.unpinEntry(entry) }
	if err := entry.building.Acquire(ctx, 1); err != nil {
		return content, unpin, err
	}
	defer entry.building.Release(1)
	if entry.isBuilt {
		return entry.content.(T), unpin, nil
	}
	content, release, err := build()
	entry.content, entry.release, entry.isBuilt = content, release, err == nil
	return content, unpin, err
}

func (s *Session) pinEntry(key string) *cacheEntry {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry := s.removeEntryLocked(key)
	if entry == nil {
		entry = &cacheEntry{key: key, building: semaphore.NewWeighted(1)}
	}
	entry.userCount++
	s.mu.entries = append(s.mu.entries, entry)
	return entry
}

// unpinEntry also evicts the least recently used values beyond maxCacheEntries.
func (s *Session) unpinEntry(entry *cacheEntry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry.userCount--
	for len(s.mu.entries) > maxCacheEntries {
		index := slices.IndexFunc(s.mu.entries, func(other *cacheEntry) bool { return other.userCount == 0 })
		if index < 0 {
			return
		}
		if release := s.mu.entries[index].release; release != nil {
			release()
		}
		s.mu.entries = slices.Delete(s.mu.entries, index, index+1)
	}
}

func (s *Session) removeEntryLocked(key string) *cacheEntry {
	index := slices.IndexFunc(s.mu.entries, func(entry *cacheEntry) bool { return entry.key == key })
	if index < 0 {
		return nil
	}
	entry := s.mu.entries[index]
	s.mu.entries = slices.Delete(s.mu.entries, index, index+1)
	return entry
}

// removeEntry drops the value for key, which must have no release function.
func (s *Session) removeEntry(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.removeEntryLocked(key)
}

// reportBytes adds to stats what the node's calls have moved since its last
// report. A reply that arrives late is thus counted by the node's next report.
func (s *Session) reportBytes(stats *Stats) {
	s.mu.Lock()
	defer s.mu.Unlock()
	calledBytes := s.meter.Sent.Load() + s.meter.Received.Load()
	stats.Bytes += calledBytes - s.mu.reportedBytes
	s.mu.reportedBytes = calledBytes
	stats.MaxNodeBytes = max(stats.MaxNodeBytes, calledBytes+s.servedBytes.Load())
}
