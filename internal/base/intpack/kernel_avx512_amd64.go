//go:build !purego

package intpack

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

// GODEBUG=cpu.avx512f=off selects the AVX2 kernels.
var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI && cpu.X86.HasPOPCNT && cpu.X86.HasBMI2

// These tables have the permutation for each byte of a bitmap, as 4 bits per lane. A broadcast and a shift make those the
// indexes of a permute instruction, which needs the processor's only shuffle port once, where an expansion needs it twice.
var runLanes, interleavedLanes, selectedLanes [256]uint32

// laneShifts has the position of each lane's 4 bits.
var laneShifts = [laneCount]uint64{0, 4, 8, 12, 16, 20, 24, 28}

func init() {
	for mask := range 256 {
		for lane := range laneCount {
			setBelow := bits.OnesCount(uint(mask) % (1 << lane))
			runLanes[mask] |= uint32(setBelow) << laneShifts[lane]
			if mask>>lane&1 == 0 {
				interleavedLanes[mask] |= uint32(lane-setBelow) << laneShifts[lane]
				continue
			}
			interleavedLanes[mask] |= uint32(laneCount+setBelow) << laneShifts[lane]
			selectedLanes[mask] |= uint32(lane) << laneShifts[setBelow]
		}
	}
}

//go:noescape
func unpackAVX512(data []byte, width int, base int64, vectorCount int, output *int64)

//go:noescape
func interleaveAVX512(marks []byte, unmarked, marked *int64, unmarkedMask, vectorCount int, output *int64)

//go:noescape
func expandRunsAVX512(ends []byte, runs *int64, vectorCount int, output *int64)

//go:noescape
func convertDecimalsAVX512(divisor float64, vectorCount int, values *int64)

//go:noescape
func accumulateAVX512(first int64, vectorCount int, values *Buffer)

//go:noescape
func markChangesAVX512(values *Buffer, vectorCount int, changes *Bitmap)

//go:noescape
func findBoundsAVX512(values *Buffer, vectorCount int) (low, high int64)

//go:noescape
func compressAVX512(selection []byte, values *int64, vectorCount int, output *int64) (selectedCount int)

//go:noescape
func matchSpanAVX512(values *int64, vectorCount int, low int64, span uint64, selection []byte)

//go:noescape
func matchSetAVX512(values *int64, vectorCount int, set []uint64, selection []byte)
