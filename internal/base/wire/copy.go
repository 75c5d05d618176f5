package wire

import "slices"

// copyChunkBytes bounds one copy. The runtime cannot preempt a copy, and one of many megabytes into new pages takes
// 100 ms or more. A garbage collection waits for it on the other threads, which stalls every request of the node.
const copyChunkBytes = 256 << 10

// Clone returns a copy of a message of any size, without stalling other goroutines.
func Clone(message []byte) []byte { return appendInChunks(make([]byte, 0, len(message)), message) }

// Grow makes room for byteCount more bytes. It at least doubles the buffer, where append would add a quarter and copy each byte four times.
func (w *Writer) Grow(byteCount int) {
	if cap(w.Buffer)-len(w.Buffer) < byteCount {
		w.Buffer = appendInChunks(make([]byte, 0, 2*len(w.Buffer)+byteCount), w.Buffer)
	}
}

func appendInChunks(buffer, data []byte) []byte {
	for chunk := range slices.Chunk(data, copyChunkBytes) {
		buffer = appendChunk(buffer, chunk)
	}
	return buffer
}

// appendChunk is a function of its own, because the entry of a function is where a goroutine notices a preemption.
//
//go:noinline
func appendChunk(buffer, chunk []byte) []byte { return append(buffer, chunk...) }
