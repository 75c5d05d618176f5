package reference

import (
	"math/bits"
	"sort"
)

func hashCode(code int64) uint64 {
	high, low := bits.Mul64(uint64(code)^0x2d358dccaa6c78a5, 0x8bb84b93962eacc9)
	return (high ^ low) * 0x9e3779b97f4a7c15
}

// groupIndex maps groups to their indexes. It is asked for every matching record, and is several times faster than a map.
type groupIndex struct {
	groups []Group
	// slots is an open-addressing table of indexes plus 1, at most an eighth full.
	slots []int32
	shift int
}

// newGroupIndex indexes groups, which are distinct.
func newGroupIndex(groups []Group) *groupIndex {
	slotBits := bits.Len(uint(len(groups))) + 3
	index := &groupIndex{groups: groups, slots: make([]int32, 1<<slotBits), shift: 64 - slotBits}
	for row, group := range groups {
		*index.findSlot(group) = int32(row + 1)
	}
	return index
}

func (x *groupIndex) findSlot(group Group) *int32 {
	for slot := int(hashCode(group[0]*0x1_0000_0101+group[1]) >> x.shift); ; slot = (slot + 1) & (len(x.slots) - 1) {
		if entry := &x.slots[slot]; *entry == 0 || x.groups[*entry-1] == group {
			return entry
		}
	}
}

// findGroup returns -1 for an unknown group.
func (x *groupIndex) findGroup(group Group) int { return int(*x.findSlot(group)) - 1 }

// bucketIndex finds the bucket of a position.
type bucketIndex struct {
	buckets []Bucket
	// firstBuckets[prefix] is the first bucket that does not end before the positions with the prefix.
	firstBuckets []int32
	shift        int
}

func (b *Bucket) getLastPosition() uint64 { return b.Start + (1<<b.SizeBits - 1) }

func newBucketIndex(buckets []Bucket) *bucketIndex {
	prefixBits := min(bits.Len(uint(len(buckets)))+4, 24)
	index := &bucketIndex{buckets: buckets, firstBuckets: make([]int32, 1<<prefixBits+1), shift: 64 - prefixBits}
	first := 0
	for prefix := range uint64(1) << prefixBits {
		for first < len(buckets) && buckets[first].getLastPosition() < prefix<<index.shift {
			first++
		}
		index.firstBuckets[prefix] = int32(first)
	}
	index.firstBuckets[1<<prefixBits] = int32(len(buckets))
	return index
}

// findBucket returns -1 if no bucket has position.
func (x *bucketIndex) findBucket(position uint64) int {
	found, end := int(x.firstBuckets[position>>x.shift]), int(x.firstBuckets[position>>x.shift+1])
	if found < end {
		found += sort.Search(end-found, func(offset int) bool { return x.buckets[found+offset].getLastPosition() >= position })
	}
	if found == len(x.buckets) || x.buckets[found].Start > position {
		return -1
	}
	return found
}
