//go:build !purego

package bitpack

// packLayout describes one step of packAVX512 for one width. The step joins its 16 values in pairs, one in each 64-bit lane.
type packLayout struct {
	// shifts moves each pair to its position within its first byte.
	shifts [8]uint64
	// permutations[i] moves the bytes of the lanes i and i+4, which share no byte of the output, and fills the rest with a zero byte.
	permutations [4][64]uint8
}

var packLayouts [maxWidth + 1]packLayout

func init() {
	// A shifted pair has at most 56 bits, so the last byte of a lane is 0.
	const zeroByte = 7
	for width := 1; width <= maxWidth; width++ {
		layout := &packLayouts[width]
		for index := range 4 * 64 {
			layout.permutations[index/64][index%64] = zeroByte
		}
		for lane := range layout.shifts {
			start := 2 * width * lane
			layout.shifts[lane] = uint64(start % 8)
			for target := start / 8; 8*target < start+2*width; target++ {
				layout.permutations[lane%4][target] = uint8(8*lane + target - start/8)
			}
		}
	}
}

func packBlock(data []byte, values []uint32, base uint32, width uint) {
	const stepSize = 16
	if stepCount := len(values) / stepSize; hasAVX512 && width > 0 && stepCount > 0 {
		size := stepCount * 2 * int(width)
		packAVX512(&data[:size][0], &values[0], stepCount, base, int(width), &packLayouts[width])
		data, values = data[size:], values[stepCount*stepSize:]
	}
	packBlockPortable(data, values, base, width)
}

//go:noescape
func packAVX512(data *byte, values *uint32, stepCount int, base uint32, width int, layout *packLayout)
