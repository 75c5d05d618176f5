// Package store holds a worker's copies of extents. A batch arrives in a write-ahead
// log, is indexed into a segment on the heap, and is merged into a segment file,
// after which its log is removed. Queries read only segments.
//
// Every copy of an extent with the same snapshot.Token is a prefix of the same log, so any
// valid file of such a copy is correct, and the store needs no manifest: the file names
// say what it holds.
//
// Every byte is verified when it comes from the disk. A failed read gives the reader
// errcode.ShardUnavailable, so that the other copy answers, and calls Config.OnDamage.
package store

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Store is the copies of extents in one directory.
type Store struct {
	config Config
	// files is config.FS, and wraps storedFiles.
	files       *indexedFS
	storedFiles *tokenFS
	// logFiles is config.FS for the writers of logs.
	logFiles      vfs.FS
	directoryLock io.Closer
	cache         *sharedCache
	prebuilder    *prebuilder
	pins          pinTable
	// ctx ends with Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines panics.WaitGroup
	// wakeups tells the compactor that a replica has changed.
	wakeups wakeup.Signal
	// keyPrefetches has the requests that wait for runKeyPrefetcher.
	keyPrefetches  chan segment.KeyPrefetch
	preloadTrigger preloadTrigger
	// diskErrors tells MonitorDisk that a read or a write has failed.
	diskErrors                    wakeup.Signal
	isDiskFailing, isProbeBlocked atomic.Bool
	// stalls times every call on the disk. A query may wait for all reads, and for the writes of scratch files.
	stalls *vfs.StallMonitor
	// progress announces the end of each task to waiting queries and writers.
	progress   broadcast
	taskCounts [taskKindCount]atomic.Int64
	// backlogBytes is the sum of the replicas' backlogBytes, and heapBytes that of the parts on the heap.
	backlogBytes, heapBytes atomic.Int64
	admission               writeAdmission
	// isPersistFailing means that the last merge to the disk has failed, or has not started for lack of space.
	isPersistFailing atomic.Bool
	// storedBytes is the size of the parts that are not on the heap, and of the shared files.
	storedBytes atomic.Int64
	// repairReservedBytes is the size of the new copies that RepairWithinFillLimit is fetching.
	repairReservedBytes atomic.Int64
	// lastQueryTime is in Unix nanoseconds.
	lastQueryTime atomic.Int64
	counters      counters
	// scratchFileCount numbers the scratch files.
	scratchFileCount atomic.Int64
	// dayFileStartTime is when Policy.DayFileDelay ends.
	dayFileStartTime time.Time
	dayMemory        dayMemory
	// dayReservedBytes is the disk space that the running builds of day files were admitted with.
	dayReservedBytes atomic.Int64

	mu       sync.RWMutex // Never held together with a replica's mutex.
	replicas map[snapshot.ExtentID]*replica
	// pending holds the replicas that may need compaction, now or after a delay.
	pending map[snapshot.ExtentID]*replica
	// lastDiskFailure is the time of the last failed write.
	lastDiskFailure time.Time
}

// Open recovers the copies in config.Directory from their logs and the metadata of
// their segments, after it has converted the segment files of release 0.1.0. Recovered copies refuse appends, because a restart seals their extents.
func Open(config Config) (*Store, error) {
	stalls := new(vfs.StallMonitor)
	config.FS = stalls.MonitorCalls(config.FS)
	config = config.applyDefaults()
	storedFiles := newTokenFS(config.FS)
	files := newIndexedFS(storedFiles)
	config.FS = files
	if err := config.FS.MakeDirectory(config.Directory); err != nil {
		return nil, err
	}
	if space, err := config.FS.GetSpace(config.Directory); err == nil && space.TotalBytes > 0 {
		config.Policy = config.Policy.applyDiskSize(space.TotalBytes)
	}
	directoryLock, err := config.FS.Lock(config.Directory)
	if err != nil {
		return nil, err
	}
	s := &Store{
		config: config, files: files, storedFiles: storedFiles, logFiles: vfs.LimitSyncedFiles(files, maxOpenLogs), directoryLock: directoryLock,
		cache: newSharedCache(config.Resources.Memory), wakeups: wakeup.NewSignal(),
		prebuilder: newPrebuilder(config.Resources.Memory), dayFileStartTime: time.Now().Add(config.Policy.DayFileDelay),
		replicas: map[snapshot.ExtentID]*replica{}, pending: map[snapshot.ExtentID]*replica{}, diskErrors: wakeup.NewSignal(), stalls: stalls,
		keyPrefetches: make(chan segment.KeyPrefetch, maxPendingPrefetches), preloadTrigger: preloadTrigger{requests: make(chan struct{}, 1)},
	}
	s.admission.progressTime = time.Now()
	s.dayMemory.holders = map[*preemptibleWorkspace]struct{}{}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.recoverReplicas(); err != nil {
		s.Close()
		return nil, err
	}
	s.goroutines.OnPanic = panics.Exit
	s.goroutines.GoLoop(s.ctx, s.runCompactor)
	s.goroutines.GoLoop(s.ctx, s.runScrubber)
	s.goroutines.GoLoop(s.ctx, s.runKeyPrefetcher)
	s.goroutines.GoLoop(s.ctx, s.runPreloader)
	return s, nil
}

// Close stops the background work. Acquired segments stay valid until they are released.
func (s *Store) Close() {
	s.cancel()
	s.goroutines.Wait()
	s.mu.Lock()
	replicas := s.replicas
	s.replicas = nil
	s.mu.Unlock()
	for _, r := range sortReplicas(replicas) {
		_ = r.runExclusively(context.Background(), func() error { // Neither the context nor the function fails.
			r.discardContents()
			return nil
		})
	}
	_ = s.directoryLock.Close()
}

// stallTimeout is far above the time of one call on a disk that is merely busy.
const stallTimeout = 5 * time.Second

// IsDiskStalled reports whether a call that queries may depend on has been waiting for the disk for stallTimeout.
func (s *Store) IsDiskStalled() bool { return s.GetDiskWait() >= stallTimeout }

// GetDiskWait returns for how long the oldest of those calls has been waiting, or 0.
func (s *Store) GetDiskWait() time.Duration { return s.stalls.GetLongestWait() }

func (s *Store) findReplica(extent snapshot.ExtentID) *replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.replicas[extent]
}

// findOrAddReplica returns nil after Close. A replica that it finds may have another token.
func (s *Store) findOrAddReplica(identity snapshot.ExtentIdentity) *replica {
	extent := identity.Extent
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replicas != nil && s.replicas[extent] == nil {
		s.replicas[extent] = newReplica(s, identity)
		s.storedFiles.setTokens(extent, identity.Token)
	}
	return s.replicas[extent]
}

// replaceReplica removes current, which has been discarded. successor may be nil.
func (s *Store) replaceReplica(current, successor *replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.pending, current.extent)
	if delete(s.replicas, current.extent); successor != nil && s.replicas != nil {
		s.replicas[current.extent] = successor
	}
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

// GetLastDiskFailure returns the time of the last failed write, or the zero time.
// A segment that did not fit does not count, since a smaller append still may.
func (s *Store) GetLastDiskFailure() time.Time {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lastDiskFailure
}

func (s *Store) recordDiskFailure(cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastDiskFailure = time.Now()
	s.diskErrors.Notify()
	return newDiskError(cause)
}

func newDiskError(cause error) error {
	return errcode.New(errcode.DiskUnavailable, "disk write failed: %w", cause)
}

func newMissingCopyError(extent snapshot.ExtentID) error {
	return errcode.New(errcode.ShardUnavailable, "this worker has no copy of extent %d", extent)
}
