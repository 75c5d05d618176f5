package topk

import "github.com/shardstat/shardstat/internal/base/keyhash"

// maxDisplacement is the number of slots that one insertion probes at most. Uniform hashes in a half-empty table exceed it too rarely to matter.
const maxDisplacement = 64

// slotTable is an ordered hash table with linear probing (Amble and Knuth, 1974), whose hash function ascends with the prefix.
type slotTable struct {
	// keys has the complement of each slot's prefix, so the used slots descend, and an empty one is 0.
	keys, counters []uint64
	// The first slot to probe is (prefix - firstPrefix) * scale >> keyhash.Bits. At least maxDisplacement slots follow it.
	firstPrefix, scale uint64
}

// addRun adds excesses that are positive, and whose sums do not overflow. If it returns false, the contents are undefined.
//
//go:noinline
func (t *slotTable) addRun(run *bucketRun) bool {
	keys, counters, excesses := t.keys, t.counters[:len(t.keys)], run.excesses[:len(run.prefixes)]
	firstPrefix, scale := t.firstPrefix, t.scale
	for index, prefix := range run.prefixes {
		key, excess, slot := ^prefix, excesses[index], (prefix-firstPrefix)*scale>>keyhash.Bits
		// Testing both for an empty slot and for key takes one branch, which is predictable.
		for end := slot + maxDisplacement - 1; min(keys[slot], keys[slot]^key) != 0; slot++ {
			if slot == end {
				return false
			}
			if keys[slot] < key {
				key, excess, keys[slot], counters[slot] = keys[slot], counters[slot], key, excess
			}
		}
		keys[slot] = key
		counters[slot] += excess
	}
	return true
}

// drain moves the given slots to output, which has as many buckets.
func (t *slotTable) drain(slots []uint16, output *bucketRun) {
	prefixes, excesses := output.prefixes[:len(slots)], output.excesses[:len(slots)]
	for index, slot := range slots {
		prefixes[index], excesses[index] = ^t.keys[slot], t.counters[slot]
		t.keys[slot], t.counters[slot] = 0, 0
	}
}
