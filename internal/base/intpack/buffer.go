package intpack

import "sync"

// Buffer holds a sequence. The kernels read and write whole vectors, so it has spare capacity.
type Buffer [MaxCount + laneCount]int64

var bufferPool = sync.Pool{New: func() any { return new(Buffer) }}

// TakeBuffer returns a buffer with arbitrary values.
func TakeBuffer() *Buffer { return bufferPool.Get().(*Buffer) }

// TakeBuffers returns count results of TakeBuffer.
func TakeBuffers(count int) []*Buffer {
	buffers := make([]*Buffer, count)
	for index := range buffers {
		buffers[index] = TakeBuffer()
	}
	return buffers
}

// ReleaseBuffers lets TakeBuffer return buffers again. The caller no longer uses them.
func ReleaseBuffers(buffers ...*Buffer) {
	for _, buffer := range buffers {
		bufferPool.Put(buffer)
	}
}

// bufferStack lends buffers to the levels of a cascade. It costs less than the pool, which matters for a lookup.
type bufferStack []*Buffer

func (s *bufferStack) take() *Buffer {
	if len(*s) == 0 {
		return new(Buffer)
	}
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}

func (s *bufferStack) release(buffers ...*Buffer) { *s = append(*s, buffers...) }
