package bitpack

import (
	"math"
	"unsafe"
)

// Counter is an element of an unpacked array that the kernels can read.
type Counter interface{ uint8 | uint32 }

// CounterPadding is the number of elements that MatchAtLeast needs after the start of its input.
const CounterPadding = BlockSize + paddingBytes

// MatchAtLeast clears the bits of mask whose elements of counters are below minimum.
// counters has at least CounterPadding elements.
func MatchAtLeast[T Counter](counters []T, minimum uint32, mask *Mask) {
	size := int(unsafe.Sizeof(counters[CounterPadding-1]))
	data := unsafe.Slice((*byte)(unsafe.Pointer(&counters[0])), len(counters)*size)
	match(data[:CounterPadding*size], 8*size, 0, Range{Min: minimum, Max: math.MaxUint32}, mask)
}
