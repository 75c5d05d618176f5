//go:build !purego

package bitpack

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// GODEBUG=cpu.avx512f=off selects the AVX2 kernels.
var (
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT && cpu.X86.HasBMI1 && cpu.X86.HasBMI2
	hasAVX512 = hasAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2
)

// selectedLanes[mask] lists the indexes of the bits of mask, for extractAVX2.
var selectedLanes [256][8]uint8

func init() {
	for mask := range selectedLanes {
		lanes := selectedLanes[mask][:0]
		for lane := range (Set{uint64(mask)}).ScanValues() {
			lanes = append(lanes, uint8(lane))
		}
	}
}

func match(data []byte, width int, base uint32, bounds Range, mask *Mask) {
	switch {
	case hasAVX512:
		matchAVX512(&data[0], width, base, bounds.Min, bounds.Max, mask)
	case hasAVX2:
		matchAVX2(&data[0], width, base, bounds.Min, bounds.Max, mask)
	default:
		matchPortable(data, width, base, bounds, mask)
	}
}

// minDenseMask is the number of selected values from which testing all of a block is faster.
const minDenseMask = 32

func matchSet(data []byte, width int, base uint32, set Set, mask *Mask) {
	switch {
	case !hasAVX2 || mask.Count() < minDenseMask:
		matchSetPortable(data, width, base, set, mask)
	case hasAVX512:
		matchSetAVX512(&data[0], width, base, &set[0], uint32(len(set)*64), mask)
	default:
		matchSetAVX2(&data[0], width, base, &set[0], mask)
	}
}

func extract(data []byte, width int, base uint32, bounds Range, mask *Mask, output *[BlockSize]uint32) (count, belowCount int) {
	switch {
	case hasAVX512:
		return extractAVX512(&data[0], width, base, bounds.Min, bounds.Max, mask, output)
	case hasAVX2:
		return extractAVX2(&data[0], width, base, bounds.Min, bounds.Max, mask, output)
	}
	return extractPortable(data, width, base, bounds, mask, output)
}

// HasVectorizedFilter reports whether Array.ExtractFiltered is as fast as Array.Extract.
func HasVectorizedFilter() bool { return hasAVX512 }

func extractFiltered(data []byte, width int, base uint32, bounds Range, filter *Filter, mask *Mask, output *[BlockSize]uint32) int {
	if hasAVX512 {
		return extractFilteredAVX512(&data[0], width, base, bounds.Min, bounds.Max, filter, mask, output)
	}
	return extractFilteredPortable(data, width, base, bounds, filter, mask, output)
}

func matchAtLeast[T Counter](counters []T, minimum T, matches Set) {
	switch data, size := unsafe.Pointer(&counters[0]), unsafe.Sizeof(minimum); {
	case hasAVX512 && size == 1:
		matchUint8AVX512((*uint8)(data), uint32(minimum), &matches[0], len(matches))
	case hasAVX512 && size == 4:
		matchUint32AVX512((*uint32)(data), uint32(minimum), &matches[0], len(matches))
	case hasAVX512:
		matchUint64AVX512((*uint64)(data), uint64(minimum), &matches[0], len(matches))
	case hasAVX2 && size == 1:
		matchUint8AVX2((*uint8)(data), uint32(minimum), &matches[0], len(matches))
	case hasAVX2 && size == 4:
		matchUint32AVX2((*uint32)(data), uint32(minimum), &matches[0], len(matches))
	case hasAVX2:
		matchUint64AVX2((*uint64)(data), uint64(minimum), &matches[0], len(matches))
	default:
		matchAtLeastPortable(counters, minimum, matches)
	}
}

func listValues(set Set, values []uint16) {
	switch {
	case len(set) == 0:
	case hasAVX512:
		listValuesAVX512(set, &values[0])
	case hasAVX2:
		listValuesAVX2(set, &values[0])
	default:
		listValuesPortable(set, values)
	}
}

func findBlockBounds(values *[BlockSize]uint32) (low, high uint32) {
	if hasAVX2 {
		return findBlockBoundsAVX2(values)
	}
	return findBoundsPortable(values[:])
}

//go:noescape
func findBlockBoundsAVX2(values *[BlockSize]uint32) (low, high uint32)

//go:noescape
func listValuesAVX2(set Set, values *uint16)

//go:noescape
func listValuesAVX512(set Set, values *uint16)

//go:noescape
func matchUint8AVX2(counters *uint8, minimum uint32, matches *uint64, wordCount int)

//go:noescape
func matchUint8AVX512(counters *uint8, minimum uint32, matches *uint64, wordCount int)

//go:noescape
func matchUint32AVX2(counters *uint32, minimum uint32, matches *uint64, wordCount int)

//go:noescape
func matchUint32AVX512(counters *uint32, minimum uint32, matches *uint64, wordCount int)

//go:noescape
func matchUint64AVX2(counters *uint64, minimum uint64, matches *uint64, wordCount int)

//go:noescape
func matchUint64AVX512(counters *uint64, minimum uint64, matches *uint64, wordCount int)

//go:noescape
func matchAVX2(data *byte, width int, base, low, high uint32, mask *Mask)

//go:noescape
func matchAVX512(data *byte, width int, base, low, high uint32, mask *Mask)

//go:noescape
func matchSetAVX2(data *byte, width int, base uint32, set *uint64, mask *Mask)

//go:noescape
func matchSetAVX512(data *byte, width int, base uint32, set *uint64, limit uint32, mask *Mask)

//go:noescape
func extractAVX2(data *byte, width int, base, low, high uint32, mask *Mask, output *[BlockSize]uint32) (count, belowCount int)

//go:noescape
func extractAVX512(data *byte, width int, base, low, high uint32, mask *Mask, output *[BlockSize]uint32) (count, belowCount int)

//go:noescape
func extractFilteredAVX512(data *byte, width int, base, low, high uint32, filter *Filter, mask *Mask, output *[BlockSize]uint32) (count int)
