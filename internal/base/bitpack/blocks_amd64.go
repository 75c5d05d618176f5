//go:build !purego

package bitpack

// maxNarrowWidth is the width up to which a value lies within two bytes at any bit offset, and 16 values within 16 bytes.
const maxNarrowWidth = 8

// blockLayout tells splitBlocksAVX2 which bytes hold each value of one width, and how to move it to their top.
type blockLayout struct {
	wideShuffle       [8][4]uint8
	wideShifts        [8]uint32
	narrowShuffles    [16][2]uint8
	narrowMultipliers [8]uint16
}

var blockLayouts [maxWidth + 1]blockLayout

func init() {
	for width := range blockLayouts {
		layout := &blockLayouts[width]
		for index := range layout.wideShuffle {
			bitOffset := index*width - index/4*(width/2*8)
			first := uint8(bitOffset / 8)
			layout.wideShuffle[index], layout.wideShifts[index] = [4]uint8{first, first + 1, first + 2, first + 3}, uint32(32-width-bitOffset%8)
		}
		for index := 0; width <= maxNarrowWidth && index < len(layout.narrowShuffles); index++ {
			first := uint8(index * width / 8)
			layout.narrowShuffles[index], layout.narrowMultipliers[index%8] = [2]uint8{first, first + 1}, 1<<(16-width-index*width%8)
		}
	}
}

// splitBlocks is splitBlocksPortable, but its result is arbitrary unless needsBelowCount.
func splitBlocks(a *Array, firstBlock int, bounds Range, masks []Mask, needsBelowCount bool) (belowCount int) {
	if !hasAVX2 || len(masks) == 0 {
		return splitBlocksPortable(a, firstBlock, bounds, masks)
	}
	blocks := a.Blocks[firstBlock:][:len(masks)]
	a.getBits(blocks[len(blocks)-1]) // The kernel checks no bounds, and offsets ascend.
	return splitBlocksAVX2(&a.Data[0], &blocks[0], masks, bounds.Min, bounds.Max, maxNarrowWidth*convertToInt(!needsBelowCount))
}

// splitBlocksAVX2 counts no values in blocks up to narrowLimit bits wide, which it tests twice as fast.
//
//go:noescape
func splitBlocksAVX2(data *byte, blocks *Block, masks []Mask, low, high uint32, narrowLimit int) (belowCount int)
