package driver

import (
	"slices"
	"sync"
)

// recentCache keeps the capacity most recently used values. It is safe for concurrent use.
type recentCache[K comparable, V any] struct {
	capacity int
	mu       sync.Mutex
	// entries has the most recently used entry last.
	entries []recentEntry[K, V]
}

type recentEntry[K comparable, V any] struct {
	key     K
	content *V
}

// find returns the value for key, or nil.
func (c *recentCache[K, V]) find(key K) *V {
	c.mu.Lock()
	defer c.mu.Unlock()
	content := c.removeLocked(key)
	if content != nil {
		c.entries = append(c.entries, recentEntry[K, V]{key, content})
	}
	return content
}

func (c *recentCache[K, V]) add(key K, content *V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeLocked(key)
	c.entries = append(c.entries, recentEntry[K, V]{key, content})
	c.entries = slices.Delete(c.entries, 0, max(0, len(c.entries)-c.capacity))
}

func (c *recentCache[K, V]) removeLocked(key K) *V {
	index := slices.IndexFunc(c.entries, func(entry recentEntry[K, V]) bool { return entry.key == key })
	if index < 0 {
		return nil
	}
	content := c.entries[index].content
	c.entries = slices.Delete(c.entries, index, index+1)
	return content
}
