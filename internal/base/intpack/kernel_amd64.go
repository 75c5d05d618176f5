//go:build !purego

package intpack

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

// GODEBUG=cpu.avx512f=off selects the portable loops.
var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI && cpu.X86.HasPOPCNT && cpu.X86.HasBMI2

// runOffsets[ends][lane] is the number of runs that end before lane, for expandRunsAVX512.
var runOffsets [256][laneCount]uint8

func init() {
	for ends := range runOffsets {
		for lane := range laneCount {
			runOffsets[ends][lane] = uint8(bits.OnesCount(uint(ends) % (1 << lane)))
		}
	}
}

//go:noescape
func unpackAVX512(data []byte, width int, base int64, vectorCount int, output *Buffer)

//go:noescape
func interleaveAVX512(marks *Bitmap, unmarked, marked *Buffer, vectorCount int, output *Buffer)

//go:noescape
func expandRunsAVX512(ends *Bitmap, runs *Buffer, vectorCount int, output *Buffer)

//go:noescape
func accumulateAVX512(first int64, vectorCount int, values *Buffer)

//go:noescape
func markChangesAVX512(values *Buffer, vectorCount int, changes *Bitmap)

//go:noescape
func findBoundsAVX512(values *Buffer, vectorCount int) (low, high int64)

//go:noescape
func compressAVX512(selection *Bitmap, values *Buffer, vectorCount int, output *Buffer) (selectedCount int)

//go:noescape
func matchSpanAVX512(values *Buffer, vectorCount int, low int64, span uint64, selection *Bitmap)

//go:noescape
func matchSetAVX512(values *Buffer, vectorCount int, set []uint64, selection *Bitmap)
