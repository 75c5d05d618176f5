//go:build !purego

package intpack

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

// The AVX2 kernels cover the loops that take most of a scan. GODEBUG=cpu.avx2=off selects the portable ones.
var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

// nibbleTable has one vector for each 4 bits of a bitmap. A permutation has the indexes of both halves of each 64-bit lane.
type nibbleTable [16][8]uint32

// runNibbles gives each lane the index of its rank among the set bits, which also expands a vector to those lanes.
// selectedNibbles moves the lanes of the set bits to the front, and blendNibbles has their signs set.
var runNibbles, selectedNibbles, blendNibbles nibbleTable

// groupLayout locates the 8 values of a packed group. Each pair of values lies within the 16 bytes from its offset.
type groupLayout struct {
	shuffles [laneCount][8]byte
	shifts   [laneCount]uint64
	offsets  [laneCount / 2]int
	mask     uint64
}

var groupLayouts [65]groupLayout

func init() {
	for mask := range 16 {
		for lane := range 4 {
			setBelow := bits.OnesCount(uint(mask) % (1 << lane))
			for half := range 2 {
				runNibbles[mask][2*lane+half] = uint32(2*setBelow + half)
				if mask>>lane&1 != 0 {
					selectedNibbles[mask][2*setBelow+half], blendNibbles[mask][2*lane+half] = uint32(2*lane+half), 1<<31
				}
			}
		}
	}
	for width := range groupLayouts {
		layout := &groupLayouts[width]
		layout.mask = 1<<width - 1
		for lane := range laneCount {
			layout.offsets[lane/2], layout.shifts[lane] = lane&^1*width/8, uint64(lane*width%8)
			for index := range layout.shuffles[lane] {
				layout.shuffles[lane][index] = byte(lane*width/8 - layout.offsets[lane/2] + index)
			}
		}
	}
}

// unpackGroupsAVX2 requires loadBytes beyond the last group.
func unpackGroupsAVX2(data []byte, width int, base int64, vectorCount int, output *int64) {
	unpackAVX2(data, width, &groupLayouts[width], base, vectorCount, output)
}

//go:noescape
func unpackAVX2(data []byte, width int, layout *groupLayout, base int64, vectorCount int, output *int64)

//go:noescape
func interleaveAVX2(marks []byte, unmarked, marked *int64, unmarkedMask, vectorCount int, output *int64)

//go:noescape
func expandRunsAVX2(ends []byte, runs *int64, vectorCount int, output *int64)

//go:noescape
func compressAVX2(selection []byte, values *int64, vectorCount int, output *int64) (selectedCount int)

//go:noescape
func matchSpanAVX2(values *int64, vectorCount int, low int64, span uint64, selection []byte)
