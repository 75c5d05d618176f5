package loader

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
)

const (
	// sketchSize is the number of hashes in a sketch. The catalog indexes each of them.
	sketchSize = 10
	// maxEvictedCount bounds the URL of a search. A file of n records evicts about sketchSize * ln(n / sketchSize) hashes.
	maxEvictedCount = 250
)

// sketch holds the smallest of a set of hashes. Two sets that overlap
// share a like part of their sketches, wherever in the files the common elements are.
type sketch struct {
	// tagPrefix begins the tags that store the sketch with a load.
	tagPrefix string
	// entries is ascending.
	entries []sketchEntry
	// evictedHashes are those of the sketches of the set's prefixes that are no longer among the smallest.
	evictedHashes []uint64
}

type sketchEntry struct {
	hash  uint64
	count int
}

// newSketch returns the sketch that tags store.
func newSketch(tagPrefix string, tags []string) sketch {
	created := sketch{tagPrefix: tagPrefix}
	for _, tag := range tags {
		encoded, hasPrefix := strings.CutPrefix(tag, tagPrefix)
		if hash, err := base64.RawURLEncoding.DecodeString(encoded); hasPrefix && err == nil && len(hash) == 8 {
			created.entries = append(created.entries, sketchEntry{hash: binary.BigEndian.Uint64(hash)})
		}
	}
	return created
}

func (s *sketch) findEntry(hash uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.entries, hash, func(entry sketchEntry, hash uint64) int { return cmp.Compare(entry.hash, hash) })
}

func (s *sketch) addHash(hash uint64) {
	if len(s.entries) >= sketchSize && hash > s.entries[sketchSize-1].hash {
		return
	}
	index, isFound := s.findEntry(hash)
	if isFound {
		s.entries[index].count++
		return
	}
	if s.entries = slices.Insert(s.entries, index, sketchEntry{hash: hash, count: 1}); len(s.entries) > sketchSize {
		if len(s.evictedHashes) < maxEvictedCount {
			s.evictedHashes = append(s.evictedHashes, s.entries[sketchSize].hash)
		}
		s.entries = s.entries[:sketchSize]
	}
}

func (s *sketch) formatTag(hash uint64) string {
	return s.tagPrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, hash))
}

// listTags omits the hashes that occur more than once in the file, because unrelated files may have them too.
func (s *sketch) listTags() (tags []string) {
	for _, entry := range s.entries {
		if entry.count <= 1 {
			tags = append(tags, s.formatTag(entry.hash))
		}
	}
	return tags
}

// listProbes returns the tags of the sketches of all prefixes of the set.
func (s *sketch) listProbes() []string {
	probes := s.listTags()
	for _, hash := range s.evictedHashes {
		probes = append(probes, s.formatTag(hash))
	}
	return probes
}

// compareWith returns the number of hashes in the sketch that tags store which this set is known to
// have. isContained is set if there are at least two, and most of one set is estimated to be in the other.
func (s *sketch) compareWith(tags []string) (sharedCount int, isContained bool) {
	stored := newSketch(s.tagPrefix, tags).entries
	for _, entry := range stored {
		if _, isFound := s.findEntry(entry.hash); isFound || slices.Contains(s.evictedHashes, entry.hash) {
			sharedCount++
		}
	}
	if sharedCount < 2 {
		return sharedCount, false
	}
	// The stored sketch says nothing about the hashes above its largest.
	maxHash := stored[len(stored)-1].hash
	comparableCount, _ := s.findEntry(maxHash + 1)
	for _, hash := range s.evictedHashes {
		if hash <= maxHash {
			comparableCount++
		}
	}
	return sharedCount, 2*sharedCount > len(stored) || (sharedCount > 2 && 4*sharedCount > 3*comparableCount)
}
