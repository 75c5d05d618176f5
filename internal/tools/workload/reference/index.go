package reference

import (
	"math/bits"
	"slices"
)

func hashCode(code int64) uint64 {
	high, low := bits.Mul64(uint64(code)^0x2d358dccaa6c78a5, 0x8bb84b93962eacc9)
	return (high ^ low) * 0x9e3779b97f4a7c15
}

// maxDirectCode bounds the codes that index an array instead of a hash table.
const maxDirectCode = 1 << 17

// groupIndex maps groups to their indexes. It is asked for every matching record, and is several times faster than a map.
type groupIndex struct {
	groups []Group
	// slots is an open-addressing table of indexes plus 1, at most a quarter full.
	slots []int32
	shift uint
	// direct is set if every group is one small code. It maps the code to the index, and ends with -1.
	direct []int32
}

// newGroupIndex indexes groups, which are distinct.
func newGroupIndex(groups []Group) *groupIndex {
	slotBits := bits.Len(uint(len(groups))) + 2
	index := &groupIndex{groups: groups, slots: make([]int32, 1<<slotBits), shift: uint(64 - slotBits)}
	isDirect, maxCode := true, int64(0)
	for row, group := range groups {
		*index.findSlot(group) = int32(row + 1)
		isDirect, maxCode = isDirect && uint64(group[0]) < maxDirectCode && group[1] == 0, max(maxCode, group[0])
	}
	if isDirect {
		index.direct = slices.Repeat([]int32{-1}, int(maxCode)+2)
		for row, group := range groups {
			index.direct[group[0]] = int32(row)
		}
	}
	return index
}

func (x *groupIndex) findSlot(group Group) *int32 {
	for slot := int(hashCode(group[0]*0x1_0000_0101+group[1]) >> (x.shift % 64)); ; slot = (slot + 1) & (len(x.slots) - 1) {
		if entry := &x.slots[slot]; *entry == 0 || x.groups[*entry-1] == group {
			return entry
		}
	}
}

// findGroup returns -1 for an unknown group.
func (x *groupIndex) findGroup(group Group) int { return int(*x.findSlot(group)) - 1 }

// findCodes sets indexes[i] to findGroup of the one key codes[rows[i]]&mask, without the trailing zeros of mask.
func (x *groupIndex) findCodes(codes []int64, mask int64, rows, indexes []int32) {
	shift, direct := uint(bits.TrailingZeros64(uint64(mask)))%64, x.direct
	if direct == nil {
		for index, row := range rows {
			indexes[index] = int32(x.findGroup(Group{codes[row] & mask >> shift}))
		}
		return
	}
	for index, row := range rows {
		indexes[index] = direct[min(uint64(codes[row]&mask>>shift), uint64(len(direct)-1))]
	}
}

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
