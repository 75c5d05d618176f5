// Package lru caches the most recently used of a few values.
package lru

import (
	"slices"
	"sync"
)

// Cache keeps the most recently used values. It is safe for concurrent use.
// Every operation scans all entries, which suits a capacity of some dozens.
type Cache[Key comparable, Value any] struct {
	capacity int

	mu sync.Mutex
	// entries has the most recently used entry last. len(entries) <= capacity.
	entries []entry[Key, Value]
}

type entry[Key comparable, Value any] struct {
	key   Key
	value *Value
}

// New returns an empty cache of at most capacity values.
func New[Key comparable, Value any](capacity int) *Cache[Key, Value] {
	return &Cache[Key, Value]{capacity: capacity}
}

// Find returns the value of key and marks it as used, or returns nil.
func (c *Cache[Key, Value]) Find(key Key) *Value {
	c.mu.Lock()
	defer c.mu.Unlock()
	value := c.removeLocked(key)
	if value != nil {
		c.entries = append(c.entries, entry[Key, Value]{key, value})
	}
	return value
}

// Put sets the value of key, and evicts the least recently used value of a full cache.
func (c *Cache[Key, Value]) Put(key Key, value *Value) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeLocked(key)
	c.entries = append(c.entries, entry[Key, Value]{key, value})
	c.entries = slices.Delete(c.entries, 0, max(0, len(c.entries)-c.capacity))
}

func (c *Cache[Key, Value]) removeLocked(key Key) *Value {
	index := slices.IndexFunc(c.entries, func(candidate entry[Key, Value]) bool { return candidate.key == key })
	if index < 0 {
		return nil
	}
	value := c.entries[index].value
	c.entries = slices.Delete(c.entries, index, index+1)
	return value
}
