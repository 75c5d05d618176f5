package scan

import (
	"math/bits"
	"sync"
	"unsafe"
)

// bufferPools[n] holds pointer-free buffers of getClassBytes(n) bytes.
var bufferPools [classesPerDoubling * bits.UintSize]sync.Pool

const (
	minBufferBytes = 1024
	// classesPerDoubling keeps the unused part of a buffer below a fifth.
	classesPerDoubling = 4
)

// findClass returns the class of the smallest buffers with at least size bytes.
func findClass(size int) int {
	last := uint(max(size, minBufferBytes) - 1)
	exponent := bits.Len(last/classesPerDoubling) - 1
	return exponent*classesPerDoubling + int(last>>exponent) - classesPerDoubling
}

func getClassBytes(class int) int {
	return (classesPerDoubling + class%classesPerDoubling + 1) << (class / classesPerDoubling)
}

// getBufferBytes returns the memory of a buffer for size bytes.
func getBufferBytes(size int) int { return getClassBytes(findClass(size)) }

// getBuffer returns an empty slice with at least the given capacity, and
// arbitrary contents. T must not contain pointers, and must be under minBufferBytes/8.
func getBuffer[T any](capacity int) []T {
	var element T
	elementSize := int(unsafe.Sizeof(element))
	class := findClass(capacity * elementSize)
	words, _ := bufferPools[class].Get().(*uint64)
	if words == nil {
		words = unsafe.SliceData(make([]uint64, getClassBytes(class)/8))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(words)), getClassBytes(class)/elementSize)[:0]
}

// getZeroedBuffer is getBuffer for a slice of length zeros.
func getZeroedBuffer[T any](length int) []T {
	buffer := getBuffer[T](length)[:length]
	clear(buffer)
	return buffer
}

// growBuffer returns buffer, or a copy that replaces it, with capacity for extra more elements.
func growBuffer[T any](buffer []T, extra int) []T {
	if len(buffer)+extra <= cap(buffer) {
		return buffer
	}
	grown := append(getBuffer[T](max(len(buffer)+extra, 2*cap(buffer))), buffer...)
	putBuffer(buffer)
	return grown
}

// putBuffer recycles nil or a slice that came from getBuffer, with its start and capacity unchanged.
func putBuffer[T any](buffer []T) {
	if cap(buffer) > 0 {
		class := findClass(countBytes(buffer))
		bufferPools[class].Put((*uint64)(unsafe.Pointer(unsafe.SliceData(buffer))))
	}
}

// countBytes returns the size of the capacity of buffer.
func countBytes[T any](buffer []T) int {
	var element T
	return cap(buffer) * int(unsafe.Sizeof(element))
}
