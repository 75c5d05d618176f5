// Package prefetch asks the processor to load memory ahead of its use. Unlike a load, a request
// does not hold up the instructions after it, so the cache misses of many lookups can overlap.
package prefetch

const cacheLineBytes = 64

// LoadBytes requests data[start:start+size], as far as that lies within data.
func LoadBytes(data []byte, start, size int) {
	end := min(start+size, len(data))
	for start = max(start, 0); start < end; start += cacheLineBytes {
		loadLine(&data[start])
	}
}
