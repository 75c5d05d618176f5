package scan

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// bufferPools[n] holds pointer-free buffers of 1<<n bytes.
var bufferPools [bits.UintSize]sync.Pool

const minBufferBytes = 1024

// getBuffer returns an empty slice with at least the given capacity, and
// arbitrary contents. T must not contain pointers, and must be under minBufferBytes/2.
func getBuffer[T any](capacity int) []T {
	var element T
	elementSize := int(unsafe.Sizeof(element))
	class := bits.Len(uint(max(capacity*elementSize, minBufferBytes) - 1))
	words, _ := bufferPools[class].Get().(*uint64)
	if words == nil {
		words = unsafe.SliceData(make([]uint64, 1<<class/8))
	}
	return unsafe.Slice((*T)(unsafe.Pointer(words)), 1<<class/elementSize)[:0]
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
		class := bits.Len(uint(countBytes(buffer[:cap(buffer)]) - 1))
		bufferPools[class].Put((*uint64)(unsafe.Pointer(unsafe.SliceData(buffer))))
	}
}

func countBytes[T any](buffer []T) int {
	var element T
	return len(buffer) * int(unsafe.Sizeof(element))
}

// defaultCacheBytes limits what an operator keeps between rounds. Past it, each round scans again.
const defaultCacheBytes = 24 << 20

// memoryBudget accounts for the memory that an operator keeps between calls.
type memoryBudget struct {
	limitBytes int
	usedBytes  atomic.Int64
}

func (b *memoryBudget) add(size int) { b.usedBytes.Add(int64(size)) }

// maybeReserve adds size bytes and returns true, if they fit.
func (b *memoryBudget) maybeReserve(size int) bool {
	if b.usedBytes.Add(int64(size)) > int64(b.limitBytes) {
		b.add(-size)
		return false
	}
	return true
}
