//go:build !purego

package bitpack

// riceLayout maps the 64-bit lanes of a vector to the shift bytes that hold their low bits.
type riceLayout struct {
	// bitOffsets is the position of each lane's bits within their first byte.
	bitOffsets [8]uint64
	// laneBytes selects, for each byte of the lanes, a packed byte.
	laneBytes [64]uint8
	// packedBytes selects, for each packed byte, its source among the even lanes and among the odd
	// ones. If shift >= 8, it has at most one in each.
	packedBytes [2][64]uint8
}

// riceLayouts is indexed by shift.
var riceLayouts [maxRiceShift + 1]riceLayout

func init() {
	const zeroByte = maxRiceShift / 8 // The first lane's bits end before it.
	for shift := range riceLayouts {
		layout := &riceLayouts[shift]
		for index := range 64 {
			layout.packedBytes[0][index], layout.packedBytes[1][index] = zeroByte, zeroByte
		}
		for laneByte := range 64 {
			lane := laneByte / 8
			packedByte := lane*shift/8 + laneByte%8
			layout.bitOffsets[lane], layout.laneBytes[laneByte] = uint64(lane*shift%8), uint8(packedByte)
			if 8*packedByte < (lane+1)*shift {
				layout.packedBytes[lane%2][packedByte] = uint8(laneByte)
			}
		}
	}
}

func packRice(lowBits []byte, unary Set, numbers []uint64, sequence Sequence, shift int) int {
	if !hasAVX512 {
		return packRicePortable(lowBits, unary, numbers, sequence, shift)
	}
	unaryBits := packRiceAVX512(&lowBits[0], &unary[0], 64*(len(unary)-1), numbers, sequence, shift, &riceLayouts[shift])
	if unaryBits < 0 {
		panic("bitpack: the numbers of an ascending Sequence do not ascend")
	}
	return unaryBits
}

func unpackRice(numbers []uint64, lowBits []byte, unaryEnds []uint16, sequence Sequence, shift int) {
	if hasAVX512 {
		unpackRiceAVX512(numbers, &lowBits[0], &unaryEnds[0], sequence, shift, &riceLayouts[shift])
	} else {
		unpackRicePortable(numbers, lowBits, unaryEnds, sequence, shift)
	}
}

// packRiceAVX512 returns -1 instead of exceeding maxUnaryBits.
//
//go:noescape
func packRiceAVX512(lowBits *byte, unary *uint64, maxUnaryBits int, numbers []uint64, sequence Sequence, shift int, layout *riceLayout) (unaryBits int)

//go:noescape
func unpackRiceAVX512(numbers []uint64, lowBits *byte, unaryEnds *uint16, sequence Sequence, shift int, layout *riceLayout)
