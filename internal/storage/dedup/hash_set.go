package dedup

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/model/value"
)

const hashBytes = 8

// hashID is never 0. Workers exchange its results.
func (x *Index) hashID(id value.Key) uint64 {
	return max(xxh3.HashString(string(id))>>x.config.Tuning.IgnoredHashBits, 1)
}

// hashSet is an open-addressing table of hashes other than 0. Its zero value is empty. Unlike a map, it has a size
// that can be reserved, and the cache misses of consecutive lookups overlap.
type hashSet struct {
	// slots has a power of two of elements, of which at most three quarters are used.
	slots []uint64
	count int
}

// countSlots returns the size of a hashSet for hashCount hashes.
func countSlots(hashCount int) int { return 1 << bits.Len(uint(hashCount+hashCount/3)) }

func newHashSet(hashCount int) hashSet { return hashSet{slots: make([]uint64, countSlots(hashCount))} }

// findSlot returns the slot that has hash, or the empty one that would.
func (s *hashSet) findSlot(hash uint64) *uint64 {
	for position := hash; ; position++ {
		if slot := &s.slots[position&uint64(len(s.slots)-1)]; *slot == hash || *slot == 0 {
			return slot
		}
	}
}

func (s *hashSet) contains(hash uint64) bool { return s.count > 0 && *s.findSlot(hash) != 0 }

// add requires room for hash.
func (s *hashSet) add(hash uint64) (isNew bool) {
	slot := s.findSlot(hash)
	if isNew = *slot == 0; isNew {
		*slot = hash
		s.count++
	}
	return isNew
}
