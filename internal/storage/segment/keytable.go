package segment

import (
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

const (
	keyIndexBits = 16
	// maxTableKeys is several times the keys that lead in a day's rankings on 1,000 workers. See journal/key-cache.md.
	maxTableKeys = 1 << keyIndexBits
	// maxTableTextBytes limits all texts of a keyTable together, and maxCachedTextBytes one of them.
	maxTableTextBytes, maxCachedTextBytes = 96 * maxTableKeys, 4 << 10
	// keyTableBytes allows for an entry, its element of the map, and the rounding of its text's allocation.
	keyTableBytes = maxTableTextBytes + 96*maxTableKeys
	// maxKeyUseCount is the number of passes of the CLOCK algorithm that an unused entry can survive.
	maxKeyUseCount = 3
)

// keyReference is the generation of an entry of a keyTable above its index, or 0 for no entry. No two entries of a process ever have the
// same reference, so a fact that is stored under one cannot be taken for a fact about a later entry.
type keyReference uint64

func (r keyReference) getIndex() int         { return int(r % maxTableKeys) }
func (r keyReference) getGeneration() uint64 { return uint64(r) >> keyIndexBits }

// lastGeneration grows with each pass over a table, including the first. A lookupResult has 37 bits for it.
var lastGeneration atomic.Uint64

// keyTable numbers the hashes that a worker has looked up, and holds one value.Key for each. All segments and columns share it.
type keyTable struct {
	mu      sync.Mutex
	entries []keyEntry
	indexes map[keyhash.Hash]uint32
	// nextIndex is the next entry to fill or replace, and generation is that of the current pass.
	nextIndex  int
	generation uint64
	textBytes  int
}

type keyEntry struct {
	hash      keyhash.Hash
	reference keyReference
	// text never changes once hasText is set.
	text     string
	hasText  bool
	useCount uint8
}

func newKeyTable() *keyTable { return &keyTable{indexes: map[keyhash.Hash]uint32{}} }

// findEntries calls visit with the index of each of the single hashes that has an entry, and counts that as a use.
func (t *keyTable) findEntries(hashes []keyhash.Range, visit func(index int, entry *keyEntry)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for index := range hashes {
		if entryIndex, isFound := t.indexes[hashes[index].Start]; isFound {
			entry := &t.entries[entryIndex]
			entry.useCount = min(entry.useCount+1, maxKeyUseCount)
			visit(index, entry)
		}
	}
}

// addHash returns the reference of the entry of hash, which it adds if there is none.
func (t *keyTable) addHash(hash keyhash.Hash) keyReference {
	t.mu.Lock()
	defer t.mu.Unlock()
	if index, isFound := t.indexes[hash]; isFound {
		return t.entries[index].reference
	}
	index := t.freeEntryLocked()
	reference := keyReference(t.generation<<keyIndexBits | uint64(index))
	t.entries[index], t.indexes[hash] = keyEntry{hash: hash, reference: reference}, uint32(index)
	return reference
}

// freeEntryLocked returns an index that it has not yet returned in the current generation.
func (t *keyTable) freeEntryLocked() int {
	for {
		index := t.nextIndex
		t.nextIndex = (index + 1) % maxTableKeys
		if index == 0 {
			t.generation = lastGeneration.Add(1)
		}
		if index == len(t.entries) {
			t.entries = append(t.entries, keyEntry{})
			return index
		}
		entry := &t.entries[index]
		if entry.useCount == 0 {
			delete(t.indexes, entry.hash)
			t.textBytes -= len(entry.text)
			return index
		}
		entry.useCount--
	}
}

// maybeSetText returns the text of an entry, which becomes text if the entry has none. It returns false if the entry has been replaced, or if
// there is no room.
func (t *keyTable) maybeSetText(reference keyReference, text []byte) (string, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := &t.entries[reference.getIndex()]
	if entry.reference != reference {
		return "", false
	}
	if !entry.hasText && len(text) <= min(maxCachedTextBytes, maxTableTextBytes-t.textBytes) {
		entry.text, entry.hasText = string(text), true
		t.textBytes += len(text)
	}
	return entry.text, entry.hasText
}
