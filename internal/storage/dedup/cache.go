package dedup

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// hashCache has the hash of every ID in the batches of covered. It may have others, which only cost a lookup.
type hashCache struct {
	hashes  hashSet
	covered catalog.IDRuns
	// sources is that of the last listing. It lacks the extents that the worker has opened since.
	sources map[snapshot.ExtentID]catalog.IDSource
	index   *Index
	memory  *memory.Reservation
}

// observeSources must follow each listing. If the position has moved, a restore may have given
// an extent's ID to other records, so only the runs whose token is known and unchanged stay covered.
func (c *hashCache) observeSources(sources map[snapshot.ExtentID]catalog.IDSource, hasMoved bool) {
	c.covered = slices.DeleteFunc(c.covered, func(run catalog.IDRun) bool {
		previous, wasListed := c.sources[run.Extent]
		current, isListed := sources[run.Extent]
		return !isListed || hasMoved && (!wasListed || previous.Token != current.Token)
	})
	c.sources = sources
}

// maybeMakeRoom reports whether the memory budget allows hashCount hashes in all.
func (c *hashCache) maybeMakeRoom(hashCount int) bool {
	slotCount, previous := countSlots(hashCount), c.hashes
	if slotCount <= len(previous.slots) {
		return true
	}
	byteCount := int64(hashBytes * slotCount)
	if c.index.cacheBytes.Add(byteCount) > c.index.config.Tuning.MaxCacheBytes {
		c.index.cacheBytes.Add(-byteCount)
		return false
	}
	c.memory.Charge(byteCount) // If requests fill the class now, later ones are refused until the caches have their share.
	c.hashes = newHashSet(hashCount)
	for _, hash := range previous.slots {
		if hash != 0 {
			c.hashes.add(hash)
		}
	}
	c.releaseSet(previous)
	return true
}

func (c *hashCache) releaseSet(set hashSet) {
	c.memory.Shrink(int64(hashBytes * len(set.slots)))
	c.index.cacheBytes.Add(-int64(hashBytes * len(set.slots)))
}

type generation struct {
	number uint64
	runs   catalog.IDRuns
}

// listGenerations returns those of the window, the current one first.
func (s *shard) listGenerations() []generation {
	generations := []generation{{s.window.Generation, s.window.Current}}
	if s.window.Generation > 0 {
		generations = append(generations, generation{s.window.Generation - 1, s.window.Previous})
	}
	return generations
}

// getCache returns the cache of a generation, which may be empty.
func (s *shard) getCache(generation uint64) *hashCache {
	if s.caches[generation] == nil {
		s.caches[generation] = &hashCache{index: s.index, memory: s.index.config.Memory.NewReservation(memory.Ingest, "the cache of record IDs")}
	}
	return s.caches[generation]
}

func (s *shard) dropCache(generation uint64) {
	cache := s.getCache(generation)
	cache.releaseSet(cache.hashes)
	delete(s.caches, generation)
}

func (s *shard) dropCaches() {
	for generation := range s.caches {
		s.dropCache(generation)
	}
}

func (s *shard) dropArchivedCaches() {
	for generation := range s.caches {
		if generation != s.window.Generation && generation+1 != s.window.Generation {
			s.dropCache(generation)
		}
	}
}

// cacheCommit follows the worker's own commit of claims, which has added runs to the current generation.
func (s *shard) cacheCommit(claims []*Claim, runs catalog.IDRuns) {
	s.dropArchivedCaches()
	cache := s.getCache(s.window.Generation)
	if !cache.maybeMakeRoom(cache.hashes.count + int(runs.CountIDs())) {
		s.dropCache(s.window.Generation)
		return
	}
	for _, claim := range claims {
		for index := range claim.records {
			cache.hashes.add(claim.records[index].hash)
		}
	}
	for _, run := range runs {
		cache.covered.Add(run)
	}
}

// fillCaches reads the hashes of the window's batches that the caches lack, as far as memory allows. It
// ignores failures: without a complete cache all IDs are looked up, which reports a batch that cannot be read.
func (s *shard) fillCaches(ctx context.Context, listing *catalog.IDListing, hasMoved bool) {
	s.dropArchivedCaches()
	for _, generation := range s.listGenerations() {
		cache := s.getCache(generation.number)
		cache.observeSources(listing.Sources, hasMoved)
		if !cache.maybeMakeRoom(int(generation.runs.CountIDs())) {
			s.dropCache(generation.number)
			continue
		}
		var mu sync.Mutex
		group := panics.NewErrorGroup()
		group.SetLimit(maxParallelReads)
		for _, run := range generation.runs.Subtract(cache.covered) {
			group.Go(func() error {
				reservation := s.index.config.Memory.NewReservation(memory.Ingest, "the hashes of record IDs")
				defer reservation.Release()
				source := newSource(listing, run)
				hashes, err := callReplicas(memory.WithReservation(ctx, reservation), s.index, listHashesProcedure, listing.Sources[run.Extent].Replicas, &source)
				if err == nil {
					panics.RunLocked(&mu, func() { cache.maybeAddRun(run, *hashes) })
				}
				return err
			})
		}
		_ = group.Wait()
	}
}

// maybeAddRun adds the reply of listHashesProcedure for run if memory allows.
func (c *hashCache) maybeAddRun(run catalog.IDRun, hashes []byte) {
	if c.maybeMakeRoom(c.hashes.count + len(hashes)/hashBytes) {
		for hash := range slices.Chunk(hashes, hashBytes) {
			c.hashes.add(binary.LittleEndian.Uint64(hash))
		}
		c.covered.Add(run)
	}
}
