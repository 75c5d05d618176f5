package topk

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// collisionSample measures how often neighboring keys share a scaled hash. Such keys inflate the pilot's bound and the bounds of
// their buckets, so a sweep in key order would verify them all and still prove nothing. See journal/flat-rounds.md.
type collisionSample struct{ pairCount, collisionCount int }

// addKeys adds the pairs of neighbors among keys, which are distinct and sorted in either direction.
func (c *collisionSample) addKeys(scale *scaler, keys []int64) {
	for index := 1; index < len(keys); index++ {
		if c.pairCount++; scale.hashKey(keys[index-1]) == scale.hashKey(keys[index]) {
			c.collisionCount++
		}
	}
}

// isClustered reports whether the sample has far more collisions than a hash function would cause among maxKeyCount keys.
func (c *collisionSample) isClustered(maxKeyCount uint64) bool {
	// With this slack, random keys exceed the limit in fewer than 1 of 10,000 samples.
	const maxExcessFactor, slackCount = 2, 10
	expectedCount := float64(c.pairCount) * float64(maxKeyCount) / float64(keyhash.All.End)
	return float64(c.collisionCount) > maxExcessFactor*expectedCount+slackCount
}

// areKeysClustered samples the task's keys at the start of each of pieceCount equal pieces of the hash space.
func (s *scaledScan) areKeysClustered(pieceCount int) bool {
	var sample collisionSample
	var keys []int64
	for piece := range keyhash.Hash(pieceCount) {
		keys = s.listFirstKeys(keys, piece*(keyhash.All.End/keyhash.Hash(pieceCount)))
		sample.addKeys(&s.scaler, keys)
	}
	return sample.isClustered(uint64(s.countAllKeysBelow(keyhash.All.End)))
}

// listFirstKeys overwrites buffer with the first distinct keys of all lists whose hash is at least start, in ascending order.
func (s *scaledScan) listFirstKeys(buffer []int64, start keyhash.Hash) []int64 {
	const sampledEntryCount = 256
	listLimit := max(sampledEntryCount/max(len(s.lists), 1), 2)
	keys, lastKey := buffer[:0], int64(math.MaxInt64)
	for _, list := range s.lists {
		index := s.countKeysBelow(list, start)
		for end := min(index+listLimit, list.CountKeys()); index < end; {
			block, _ := list.ReadBlock(index)
			block = block[:min(len(block), end-index)]
			keys, index = append(keys, block...), index+len(block)
		}
		// Beyond the last key of a truncated list, adjacent entries of keys need not be neighbors.
		if index < list.CountKeys() {
			lastKey = min(lastKey, keys[len(keys)-1])
		}
	}
	keys = slices.DeleteFunc(keys, func(key int64) bool { return key > lastKey })
	slices.Sort(keys)
	return slices.Compact(keys)
}
