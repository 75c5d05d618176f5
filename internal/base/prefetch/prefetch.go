// Package prefetch asks the processor to load memory ahead of its use. Unlike a load, a request
// does not hold up the instructions after it, so the cache misses of many lookups can overlap.
package prefetch

import "unsafe"

const cacheLineBytes = 64

// LoadBytes requests data[start:start+size], as far as that lies within data.
func LoadBytes(data []byte, start, size int) {
	end := min(start+size, len(data))
	for start = max(start, 0); start < end; start += cacheLineBytes {
		loadLine(&data[start])
	}
}

// LoadElement requests table[index], if that lies within the capacity of table.
func LoadElement[T any](table []T, index int) {
	if uint(index) < uint(cap(table)) {
		loadLine((*byte)(unsafe.Pointer(&table[:cap(table)][index])))
	}
}

// LoadElements requests table[index-first] for each of indexes. A request outside table is harmless.
func LoadElements[T any](table []T, indexes []uint32, first uint32) {
	var element T
	loadLines(unsafe.Pointer(unsafe.SliceData(table)), unsafe.Sizeof(element), indexes, first)
}
