// Package store holds a worker's copies of extents. A copy is durable segments,
// then in-memory segments, then a tail of batches that are only in the
// write-ahead log. A background goroutine moves batches towards the first form.
//
// Every copy of an extent is a prefix of the same log, so any valid file is
// correct wherever it came from, and the store needs no manifest: the file names
// say what it holds.
package store

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// Policy is DefaultPolicy if zero.
	Policy Policy
	// Seed spreads the compactions and scrubs of different workers over time.
	Seed   uint64
	Logger *slog.Logger
	// OnIdle, if set, is called whenever compaction has finished all its work.
	OnIdle func()
	// RunLongTask, if set, runs each background build or merge that takes milliseconds.
	RunLongTask func(task func())
	// OnDamage, if set, is called once when a copy is found to be damaged. It must not block.
	OnDamage func(snapshot.ExtentID)
}

// Store is the copies of extents in one directory.
type Store struct {
	config        Config
	directoryLock io.Closer
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	// wakeups tells the compactor that a replica has changed.
	wakeups wakeup.Signal
	// unverifiedCount counts the recovered replicas that await their first verification.
	unverifiedCount atomic.Int64

	mu       sync.RWMutex // Never held together with a replica's mutex.
	replicas map[snapshot.ExtentID]*replica
	// pending holds the replicas that may need compaction, now or after a delay.
	pending map[snapshot.ExtentID]*replica
	// lastDiskFailure is the time of the last failed write.
	lastDiskFailure time.Time
}

// Open recovers the copies in config.Directory, and starts to verify them in the
// background. Recovered copies refuse appends, because a restart seals their extents.
func Open(config Config) (*Store, error) {
	config.Policy = cmp.Or(config.Policy, DefaultPolicy).applyJitter(config.Seed)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if err := config.FS.MakeDirectory(config.Directory); err != nil {
		return nil, err
	}
	directoryLock, err := config.FS.Lock(config.Directory)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Store{
		config: config, directoryLock: directoryLock, cancel: cancel, wakeups: wakeup.NewSignal(),
		replicas: map[snapshot.ExtentID]*replica{}, pending: map[snapshot.ExtentID]*replica{},
	}
	if err := s.recoverReplicas(); err != nil {
		s.Close()
		return nil, err
	}
	recovered := s.listReplicas()
	s.unverifiedCount.Store(int64(len(recovered)))
	s.goroutines.Go(func() { s.runCompactor(ctx) })
	s.goroutines.Go(func() { s.runScrubber(ctx, recovered, rand.New(rand.NewPCG(config.Seed, 1))) })
	return s, nil
}

// Close stops the background work. Acquired segments stay valid until they are released.
func (s *Store) Close() {
	s.cancel()
	s.goroutines.Wait()
	s.mu.Lock()
	replicas := sortReplicas(s.replicas)
	s.replicas = nil
	s.mu.Unlock()
	for _, r := range replicas {
		r.fileLock.acquire()
		r.replaceContents(nil)
		r.fileLock.release()
	}
	_ = s.directoryLock.Close()
}

func (s *Store) findReplica(extent snapshot.ExtentID) *replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.replicas[extent]
}

// findOrAddReplica returns nil after Close.
func (s *Store) findOrAddReplica(extent snapshot.ExtentID) *replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replicas != nil && s.replicas[extent] == nil {
		s.replicas[extent] = newReplica(s, extent)
	}
	return s.replicas[extent]
}

func (s *Store) listReplicas() []*replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return sortReplicas(s.replicas)
}

func sortReplicas(replicas map[snapshot.ExtentID]*replica) []*replica {
	return slices.SortedFunc(maps.Values(replicas), func(a, b *replica) int { return cmp.Compare(a.extent, b.extent) })
}

// ListExtents returns the extents of which the store has a copy, in ascending order.
func (s *Store) ListExtents() []snapshot.ExtentID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Sorted(maps.Keys(s.replicas))
}

// Stats summarizes a Store.
type Stats struct {
	ExtentCount, SegmentCount int
	// SegmentBytes is the size of the segments, in memory or on disk.
	SegmentBytes int
	// PendingCompactionCount is 0 once no copy awaits compaction or its first verification.
	PendingCompactionCount int
}

// GetStats returns the current totals.
func (s *Store) GetStats() Stats {
	var stats Stats
	for _, r := range s.listReplicas() {
		r.mu.Lock()
		stats.ExtentCount++
		stats.SegmentCount += len(r.parts)
		for _, p := range r.parts {
			stats.SegmentBytes += len(p.data)
		}
		r.mu.Unlock()
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	stats.PendingCompactionCount = len(s.pending) + int(s.unverifiedCount.Load())
	return stats
}

// GetLastDiskFailure returns the time of the last failed write, or the zero time.
func (s *Store) GetLastDiskFailure() time.Time {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lastDiskFailure
}

func (s *Store) recordDiskFailure(cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastDiskFailure = time.Now()
	return errcode.New(errcode.DiskUnavailable, "disk write failed: %w", cause)
}

func newMissingCopyError(extent snapshot.ExtentID) error {
	return errcode.New(errcode.ShardUnavailable, "this worker has no copy of extent %d", extent)
}
