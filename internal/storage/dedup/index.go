package dedup

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// WindowIDCount is the number of later IDs of its shard during which an ID is recognized whatever its time.
const WindowIDCount = 1_000_000

// idleTimeout is how long a worker keeps the cache of a shard that it does not write.
const idleTimeout = 10 * time.Minute

// Config configures an Index.
type Config struct {
	Self      rpc.Peer
	Transport rpc.Transport
	Catalog   *catalog.Client
	Store     *store.Store
	Cores     *cpu.Scheduler
	// Memory is the node's budget. Nil is unlimited.
	Memory *memory.Budget
	Tuning Tuning
}

// Tuning lets a test reach rare states with few records. The zero value is that of production.
type Tuning struct {
	// WindowIDCount replaces the constant of that name unless it is 0.
	WindowIDCount uint64
	// IgnoredHashBits is the number of bits that are removed from each hash, so that IDs collide.
	IgnoredHashBits uint
	// MaxCacheBytes limits all caches together. If it is 0, they get a tenth of the budget, which is half of memory.Ingest.
	MaxCacheBytes int64
}

// Index is one worker's view of the IDs of all shards. It is safe for concurrent use.
type Index struct {
	config Config
	// cacheBytes is the part of memory.Ingest that the caches hold.
	cacheBytes atomic.Int64

	// mu guards the fields below, and the userCount, lastUseTime and claims of each shard. It is the innermost lock.
	mu            sync.Mutex
	shards        map[shardKey]*shard
	lastSweepTime time.Time
}

type shardKey struct {
	table schema.TableID
	name  string
}

// NewIndex returns an empty Index, and adds to mux the procedures that read the worker's copies.
func NewIndex(config Config, mux *rpc.Mux) *Index {
	config.Tuning.WindowIDCount = cmp.Or(config.Tuning.WindowIDCount, WindowIDCount)
	config.Tuning.MaxCacheBytes = cmp.Or(config.Tuning.MaxCacheBytes, config.Memory.GetTotalBytes()/10)
	x := &Index{config: config, shards: map[shardKey]*shard{}}
	config.Memory.SetCacheEvictor(memory.Ingest, x.evictCaches)
	listHashesProcedure.Handle(mux, x.serveHashes)
	catalog.ListIDDigestsProcedure.Handle(mux, x.serveDigests)
	findIDsProcedure.Handle(mux, x.serveLookup)
	return x
}

// retainShard returns the shard of key. Its user must call releaseShardLocked.
func (x *Index) retainShard(key shardKey) *shard {
	x.mu.Lock()
	defer x.mu.Unlock()
	if time.Since(x.lastSweepTime) > idleTimeout {
		x.lastSweepTime = time.Now()
		for key, s := range x.shards {
			if s.userCount == 0 && time.Since(s.lastUseTime) > idleTimeout {
				s.dropCaches()
				delete(x.shards, key)
			}
		}
	}
	s := x.shards[key]
	if s == nil {
		s = &shard{index: x, key: key, commitLock: semaphore.NewWeighted(1), stateLock: semaphore.NewWeighted(1), caches: map[uint64]*hashCache{}}
		x.shards[key] = s
	}
	s.userCount++
	return s
}

func (x *Index) releaseShardLocked(s *shard) { s.userCount, s.lastUseTime = s.userCount-1, time.Now() }

// evictCaches runs before a request is refused for lack of memory, and helps only one that could never fit beside the caches.
// Under overload an eviction would slow every request, and so prolong the overload.
func (x *Index) evictCaches(requestBytes int64) {
	if requestBytes+x.cacheBytes.Load() <= x.config.Memory.GetMaxReservationBytes(memory.Ingest) {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, s := range x.shards {
		if s.stateLock.TryAcquire(1) { // A wait could be for the caller itself.
			s.dropCaches()
			s.stateLock.Release(1)
		}
	}
}

// newPosition is random, because a catalog that is restored or rolled back would repeat the values of a counter.
func newPosition() catalog.Position { return catalog.Position(max(rand.Uint64(), 1)) }
