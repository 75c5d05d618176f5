// Package bufferpool recycles the scratch slices of scans, which would otherwise be allocated and cleared for each segment.
//
// All element types share the same pools, and the garbage collector does not scan a buffer, so an element must not contain a pointer.
// A buffer has one owner, who must not use it after Put. Put is optional: a buffer that is not returned is collected.
package bufferpool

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

// GetAllocatedBytes returns the memory of a buffer for size bytes.
func GetAllocatedBytes(size int) int { return getClassBytes(findClass(size)) }

// Get returns an empty slice with at least the given capacity, and
// arbitrary contents. T must not contain pointers, and must be under minBufferBytes/8.
func Get[T any](capacity int) []T {
	var element T
	elementSize := int(unsafe.Sizeof(element))
	class := findClass(capacity * elementSize)
	words, _ := bufferPools[class].Get().(*uint64)
	if words == nil {
		words = unsafe.SliceData(make([]uint64, getClassBytes(class)/8))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(words)), getClassBytes(class)/elementSize)[:0]
}

// GetZeroed is Get for a slice of length zeros.
func GetZeroed[T any](length int) []T {
	buffer := Get[T](length)[:length]
	clear(buffer)
	return buffer
}

// Grow returns buffer, or a copy that replaces it, with capacity for extra more elements.
func Grow[T any](buffer []T, extra int) []T {
	if len(buffer)+extra <= cap(buffer) {
		return buffer
	}
	grown := append(Get[T](max(len(buffer)+extra, 2*cap(buffer))), buffer...)
	Put(buffer)
	return grown
}

// Put recycles nil or a slice that came from Get, with its start and capacity unchanged.
func Put[T any](buffer []T) {
	if cap(buffer) > 0 {
		class := findClass(CountBytes(buffer))
		bufferPools[class].Put((*uint64)(unsafe.Pointer(unsafe.SliceData(buffer))))
	}
}

// CountBytes returns the size of the capacity of buffer.
func CountBytes[T any](buffer []T) int {
	var element T
	return cap(buffer) * int(unsafe.Sizeof(element))
}
