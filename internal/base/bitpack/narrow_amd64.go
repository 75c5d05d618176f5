//go:build !purego

package bitpack

// maxNarrowWidth is the width up to which a value lies within two bytes at any bit offset, and 16 values within 16 bytes.
const maxNarrowWidth = 8

// narrowLayout locates 16 values of one width for matchNarrowAVX2.
type narrowLayout struct {
	// shuffles has the indexes of the two bytes that hold each value.
	shuffles [16][2]uint8
	// multipliers moves each of 8 values to the top of those bytes.
	multipliers [8]uint16
}

var narrowLayouts = func() (layouts [maxNarrowWidth + 1]narrowLayout) {
	for width := range layouts {
		for index := range 16 {
			bitOffset := index * width
			layouts[width].shuffles[index] = [2]uint8{uint8(bitOffset / 8), uint8(bitOffset/8 + 1)}
			layouts[width].multipliers[index%8] = 1 << (16 - width - bitOffset%8)
		}
	}
	return layouts
}()

// matchNarrow is match for a width from 1 to maxNarrowWidth, and bounds that overlap the block.
func matchNarrow(data []byte, width int, base uint32, bounds Range, mask *Mask) {
	// AVX2 compares only signed numbers, so both sides have their sign bit inverted.
	const signBit = 1 << 15
	low, high, shift := max(bounds.Min, base)-base, min(bounds.Max-base, 1<<(width&15)-1), (16-width)&15
	matchNarrowAVX2(&data[0], width, &narrowLayouts[width], uint16(low<<shift)^signBit, uint16((high-low+1)<<shift-1)^signBit, mask)
}

//go:noescape
func matchNarrowAVX2(data *byte, width int, layout *narrowLayout, low, limit uint16, mask *Mask)
