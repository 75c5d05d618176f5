package pagefile

import (
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/memory"
)

// directBufferBytes bounds the reads of one readGroup.
const directBufferBytes = 1 << 20

// DirectBuffers is the memory that direct reads fill. A read that finds none free goes through the operating system's cache.
// It is safe for concurrent use. A nil DirectBuffers has no buffer.
type DirectBuffers struct {
	mu sync.Mutex
	// free is a stack, so a buffer takes physical memory only once that many are in use together.
	free [][]byte
}

// NewDirectBuffers allocates byteCount bytes. It should be called at the start of the process, when
// the heap is still untouched and can get huge pages: a read into those takes 40% less time.
func NewDirectBuffers(byteCount int) *DirectBuffers {
	arena, buffers := make([]byte, byteCount), new(DirectBuffers)
	memory.PreferHugePages(arena)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(arena))) % directBufferBytes)
	for ; start+directBufferBytes <= len(arena); start += directBufferBytes {
		buffers.free = append(buffers.free, arena[start:][:directBufferBytes:directBufferBytes])
	}
	return buffers
}

// maybeTake returns nil if no buffer is free.
func (b *DirectBuffers) maybeTake() (buffer []byte) {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := len(b.free) - 1; last >= 0 {
		buffer, b.free = b.free[last], b.free[:last]
	}
	return buffer
}

func (b *DirectBuffers) release(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free = append(b.free, buffer)
}
