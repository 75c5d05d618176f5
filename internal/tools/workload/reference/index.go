package reference

import "math/bits"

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

// bitmap is a set of small integers.
type bitmap []uint64

func newBitmap(size int) bitmap { return make(bitmap, (size+63)/64) }

func (b bitmap) add(member int) { b[member/64] |= 1 << (member % 64) }

// getBit returns 1 for a member, and otherwise 0.
func (b bitmap) getBit(member uint64) int { return int(b[member/64] >> (member % 64) & 1) }

// keepRowsByHash returns the rows whose hash has its top prefixBits bits in prefixes. The result uses buffer.
//
//go:noinline
func keepRowsByHash(rows []int32, hashes []uint64, prefixes bitmap, prefixBits int, buffer *rowBuffer) []int32 {
	keptCount, shift := 0, uint(64-prefixBits)%64
	for _, row := range rows {
		buffer[uint(keptCount)%maxChunkRows] = row
		keptCount += prefixes.getBit(hashes[row] >> shift)
	}
	return buffer[:keptCount]
}
