//go:build !purego

package bitpack

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasPOPCNT

func match(data []byte, width int, base uint32, bounds Range, mask *Mask) {
	if hasAVX512 {
		matchAVX512(&data[0], width, base, bounds.Min, bounds.Max, mask)
	} else {
		matchPortable(data, width, base, bounds, mask)
	}
}

func matchSet(data []byte, width int, base uint32, set Set, mask *Mask) {
	if hasAVX512 {
		matchSetAVX512(&data[0], width, base, &set[0], uint32(len(set)*64), mask)
	} else {
		matchSetPortable(data, width, base, set, mask)
	}
}

func extract(data []byte, width int, base uint32, bounds Range, mask *Mask, output *[BlockSize]uint32) (count, belowCount int) {
	if hasAVX512 {
		return extractAVX512(&data[0], width, base, bounds.Min, bounds.Max, mask, output)
	}
	return extractPortable(data, width, base, bounds, mask, output)
}

func matchAtLeast[T Counter](counters []T, minimum T, matches Set) {
	switch data := unsafe.Pointer(&counters[0]); {
	case !hasAVX512:
		matchAtLeastPortable(counters, minimum, matches)
	case unsafe.Sizeof(minimum) == 1:
		matchUint8AVX512((*uint8)(data), uint32(minimum), &matches[0], len(matches))
	default:
		matchUint32AVX512((*uint32)(data), uint32(minimum), &matches[0], len(matches))
	}
}

//go:noescape
func matchUint8AVX512(counters *uint8, minimum uint32, matches *uint64, wordCount int)

//go:noescape
func matchUint32AVX512(counters *uint32, minimum uint32, matches *uint64, wordCount int)

//go:noescape
func matchAVX512(data *byte, width int, base, low, high uint32, mask *Mask)

//go:noescape
func matchSetAVX512(data *byte, width int, base uint32, set *uint64, limit uint32, mask *Mask)

//go:noescape
func extractAVX512(data *byte, width int, base, low, high uint32, mask *Mask, output *[BlockSize]uint32) (count, belowCount int)
