package segment

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// Rankings verify mostly the same keys, whatever their windows. Finding one in a segment reads a page of the hash index, one of hashes and
// one of texts, so the page cache keeps the results instead: a keyTable for the worker, and a lookupResult per entry for each column.
// A result is a fact about one immutable dictionary, and depends on no filter.

const (
	// minCachedDistinctCount leaves out the dictionaries that are smaller than the results would be.
	minCachedDistinctCount = 1 << 12
	// maxLookupHashes keeps one lookup from replacing most of the table.
	maxLookupHashes = maxTableKeys / 4
	// minCacheBytesPerTableByte leaves a small cache to the pages.
	minCacheBytesPerTableByte = 8
	resultsPerBlock           = 512
)

// lookupResult is what is known about the values of one column that have the hash of one entry:
//
//	| generation of the entry: 37 bits | isComplete | hasEntryText | hasCode | code: 24 bits |
type lookupResult uint64

const (
	// hasCode states that the value with the code has the hash.
	hasCode lookupResult = 1 << (codeBits + iota)
	// hasEntryText states that this value has been compared with the entry's text, and equals it.
	hasEntryText
	// isComplete states that no other value has the hash.
	isComplete

	resultGenerationShift = codeBits + iota
)

func (r lookupResult) getCode() uint32 { return uint32(r) % MaxRows }

type (
	resultBlock      [resultsPerBlock]atomic.Uint64
	resultBlockSlots [maxTableKeys / resultsPerBlock]pagecache.Slot[*resultBlock]
)

// KeyLookup is one search for some hashes in any number of columns. It must not outlive a round.
// Several goroutines may use it, but only one may pass each hash to MatchKeys.
type KeyLookup struct {
	table  *keyTable
	hashes []keyhash.Range
	set    *keyhash.RangeSet
	keys   []lookupKey
	// hasSearched is set by AppendSearchedDigests.
	hasSearched atomic.Bool
}

type lookupKey struct {
	// reference is a keyReference. It changes at most once, from 0.
	reference atomic.Uint64
	// text is that of the entry. If isTextRefused, the lookup does without it.
	text                   string
	hasText, isTextRefused bool
}

// HasLookupCache reports whether the column can keep the results of a KeyLookup.
func (c *Column) HasLookupCache() bool {
	return c.DistinctCount >= minCachedDistinctCount && c.segment.file.GetOwner() != nil
}

// NewKeyLookup returns a lookup in the cache of c for the ascending hashes, which set also describes.
// It returns nil unless each range is one hash, and the cache has room.
func (c *Column) NewKeyLookup(hashes []keyhash.Range, set *keyhash.RangeSet) *KeyLookup {
	if len(hashes) > maxLookupHashes || slices.ContainsFunc(hashes, func(each keyhash.Range) bool { return each.End-each.Start != 1 }) {
		return nil
	}
	table, isLoaded := pagecache.LoadShared(c.segment.file.GetOwner(), c.segment.access, keyTableBytes, minCacheBytesPerTableByte, newKeyTable)
	if !isLoaded {
		return nil
	}
	l := &KeyLookup{table: table, hashes: hashes, set: set, keys: make([]lookupKey, len(hashes))}
	table.findEntries(hashes, func(index int, entry *keyEntry) {
		key := &l.keys[index]
		key.reference.Store(uint64(entry.reference))
		key.text, key.hasText = entry.text, entry.hasText
	})
	return l
}

// CountHashes returns the number of the lookup's hashes.
func (l *KeyLookup) CountHashes() int { return len(l.hashes) }

// HasSearched reports whether the lookup has lacked a result, and has searched a column for it.
func (l *KeyLookup) HasSearched() bool { return l.hasSearched.Load() }

// GetText returns the value.Key of the hash at index, once MatchKeys has reported a match for it.
func (l *KeyLookup) GetText(index int) string { return l.keys[index].text }

func (l *KeyLookup) getReference(index int) keyReference {
	return keyReference(l.keys[index].reference.Load())
}

// loadReference adds an entry only once there is a result to keep. Most keys of a rare customer or a flat ranking never have one.
func (l *KeyLookup) loadReference(index int) keyReference {
	if l.getReference(index) == 0 {
		l.keys[index].reference.CompareAndSwap(0, uint64(l.table.addHash(l.hashes[index].Start)))
	}
	return l.getReference(index)
}

// ColumnLookup is a KeyLookup in one column. It is for one goroutine.
type ColumnLookup struct {
	*KeyLookup
	column *Column
	// slots is nil unless the column HasLookupCache.
	slots  *resultBlockSlots
	blocks [len(resultBlockSlots{})]*resultBlock
}

// OpenColumn reads no page.
func (l *KeyLookup) OpenColumn(c *Column) *ColumnLookup {
	opened := &ColumnLookup{KeyLookup: l, column: c}
	if c.HasLookupCache() {
		opened.slots = loadZeroed(c.segment, &c.caches.lookupResults)
	}
	return opened
}

func loadZeroed[T any](s *Segment, slot *pagecache.Slot[*T]) *T {
	loaded, err := slot.Load(s.file.GetOwner(), s.access, func() (created *T, costBytes int, _ error) {
		return new(T), int(unsafe.Sizeof(*created)), nil
	})
	RaiseReadError(err)
	return loaded
}

// getResult returns 0 if nothing is known.
func (l *ColumnLookup) getResult(reference keyReference) lookupResult {
	if reference == 0 || l.slots == nil {
		return 0
	}
	blockIndex := reference.getIndex() / resultsPerBlock
	if l.blocks[blockIndex] == nil {
		block, isCached := l.slots[blockIndex].Find(l.column.segment.access)
		if !isCached {
			return 0
		}
		l.blocks[blockIndex] = block
	}
	result := l.blocks[blockIndex][reference.getIndex()%resultsPerBlock].Load()
	if result>>resultGenerationShift != reference.getGeneration() {
		return 0
	}
	return lookupResult(result % (1 << resultGenerationShift))
}

// addResult keeps the earlier facts about the same code. Of two concurrent calls, one may be lost.
func (l *ColumnLookup) addResult(reference keyReference, result lookupResult) {
	if l.slots == nil {
		return
	}
	if earlier := l.getResult(reference); earlier&hasCode != 0 && earlier.getCode() == result.getCode() {
		result |= earlier
	}
	blockIndex := reference.getIndex() / resultsPerBlock
	if l.blocks[blockIndex] == nil {
		l.blocks[blockIndex] = loadZeroed(l.column.segment, &l.slots[blockIndex])
	}
	l.blocks[blockIndex][reference.getIndex()%resultsPerBlock].Store(reference.getGeneration()<<resultGenerationShift | uint64(result))
}

// ListCachedDigests returns the digests of all values with the hashes whose results are complete, and the other hashes.
func (l *ColumnLookup) ListCachedDigests() (digests []Digest, unknown []keyhash.Range) {
	digests = make([]Digest, 0, len(l.hashes))
	for index, hashes := range l.hashes {
		switch result := l.getResult(l.getReference(index)); {
		case result&isComplete == 0:
			unknown = append(slices.Grow(unknown, len(l.hashes)-index), hashes)
		case result&hasCode != 0:
			digests = append(digests, NewDigest(hashes.Start, result.getCode()))
		}
	}
	return digests, unknown
}

// AppendSearchedDigests is Column.AppendDigestsInRanges for some of the lookup's hashes, and keeps the results.
// A hash that several values of the column share gets none.
func (l *ColumnLookup) AppendSearchedDigests(digests []Digest, hashes []keyhash.Range) []Digest {
	start := len(digests)
	l.hasSearched.Store(true)
	digests = l.column.AppendDigestsInRanges(digests, hashes)
	found := digests[start:]
	slices.Sort(found)
	for _, each := range hashes {
		count := 0
		for count < len(found) && found[count].GetHash() == each.Start {
			count++
		}
		switch count {
		case 0:
			l.addResult(l.loadReference(l.set.FindIndex(each.Start)), isComplete)
		case 1:
			l.addResult(l.loadReference(l.set.FindIndex(each.Start)), isComplete|hasCode|lookupResult(found[0].GetCode()))
		}
		found = found[count:]
	}
	return digests
}

// MatchKeys calls visit, in no particular order, for each of digests whose value is GetText of its hash. It passes the positions in digests
// and in the lookup's hashes. Codes ascend. It reads only the values that no earlier lookup has found equal. The first value of a hash
// becomes its text, if the table has room. Within one KeyLookup, equal values either all match or all do not.
func (l *ColumnLookup) MatchKeys(digests []Digest, visit func(position, hashIndex int)) {
	var unread keyBatch
	for position, digest := range digests {
		index := l.set.FindIndex(digest.GetHash())
		if l.isMatchedAt(index, digest) {
			visit(position, index)
		} else {
			unread.add(position, digest.GetCode())
		}
	}
	for offset, text := range l.column.scanKeys(unread.codes, l.slots == nil) {
		position := unread.indexes[offset]
		index := l.set.FindIndex(digests[position].GetHash())
		if l.matchText(index, text) {
			l.addResult(l.getReference(index), hasEntryText|hasCode|lookupResult(unread.codes[offset]))
			visit(position, index)
		}
	}
}

// IsMatched reports whether MatchKeys would visit digest without reading its value.
func (l *ColumnLookup) IsMatched(digest Digest) bool {
	return l.isMatchedAt(l.set.FindIndex(digest.GetHash()), digest)
}

func (l *ColumnLookup) isMatchedAt(index int, digest Digest) bool {
	result := l.getResult(l.getReference(index))
	return l.keys[index].hasText && result&hasEntryText != 0 && result.getCode() == digest.GetCode()
}

func (l *KeyLookup) matchText(index int, text []byte) bool {
	key := &l.keys[index]
	if !key.hasText && !key.isTextRefused {
		key.text, key.hasText = l.table.maybeSetText(l.loadReference(index), text)
		key.isTextRefused = !key.hasText
	}
	return key.hasText && key.text == string(text)
}
