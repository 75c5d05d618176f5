package loader

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
)

const (
	// sketchSize is the number of hashes that are stored with a load. The catalog indexes each of them.
	sketchSize = 10
	// probeCount is the number of hashes that a new file searches for. They include
	// the stored hashes of any loaded part of more than about sketchSize / probeCount of the file.
	probeCount = 1000
	// maxEvictedCount bounds a search. A file of n records evicts about sketchSize * ln(n / probeCount) hashes.
	maxEvictedCount = 250
	// minHashesPerRepeat bounds the share of the possible elements that a distinctive set has to about 4%.
	minHashesPerRepeat = 50
)

// sketch holds the smallest of a set of hashes. Two sets that overlap
// share a like part of their sketches, wherever in the files the common elements are.
type sketch struct {
	// tagPrefix begins the tags that store the sketch with a load.
	tagPrefix string
	// entries is ascending.
	entries []sketchEntry
	// evicted are the elements of the sketches of the set's prefixes that are no longer among the smallest.
	evicted []window
}

type sketchEntry struct {
	// window has no recordHashes in a sketch of records.
	window
	count int
	// wasTag is set if the hash has been among the sketchSize smallest.
	wasTag bool
}

func (e sketchEntry) isPrefixTag() bool { return e.wasTag && e.count <= 1 }

// newSketch returns the sketch that tags store.
func newSketch(tagPrefix string, tags []string) sketch {
	created := sketch{tagPrefix: tagPrefix}
	for _, tag := range tags {
		encoded, hasPrefix := strings.CutPrefix(tag, tagPrefix)
		if hash, err := base64.RawURLEncoding.DecodeString(encoded); hasPrefix && err == nil && len(hash) == 8 {
			created.entries = append(created.entries, sketchEntry{window: window{hash: binary.BigEndian.Uint64(hash)}})
		}
	}
	return created
}

func (s sketch) listWindows() (windows []window) {
	for _, entry := range s.entries {
		windows = append(windows, entry.window)
	}
	return windows
}

func (s *sketch) findEntry(hash uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.entries, hash, func(entry sketchEntry, hash uint64) int { return cmp.Compare(entry.hash, hash) })
}

func (s *sketch) addElement(element window) {
	if len(s.entries) >= probeCount && element.hash > s.entries[probeCount-1].hash {
		return
	}
	index, isFound := s.findEntry(element.hash)
	if isFound {
		s.entries[index].count++
		return
	}
	if s.entries = slices.Insert(s.entries, index, sketchEntry{window: element, count: 1, wasTag: index < sketchSize}); len(s.entries) > probeCount {
		if evicted := s.entries[probeCount]; evicted.isPrefixTag() && len(s.evicted) < maxEvictedCount {
			s.evicted = append(s.evicted, evicted.window)
		}
		s.entries = s.entries[:probeCount]
	}
}

func (s *sketch) formatTag(hash uint64) string {
	return s.tagPrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, hash))
}

func (s *sketch) listTags() []string { return s.listFirstTags(sketchSize) }

func (s sketch) listAllTags() []string { return s.listFirstTags(len(s.entries)) }

// listFirstTags omits the hashes that occur more than once in the file, because unrelated files may have them too.
func (s *sketch) listFirstTags(count int) (tags []string) {
	for _, entry := range s.entries[:min(count, len(s.entries))] {
		if entry.count <= 1 {
			tags = append(tags, s.formatTag(entry.hash))
		}
	}
	return tags
}

// listProbes returns the tags of the smallest hashes, and those of the sketches of all prefixes of the set.
func (s *sketch) listProbes() []string {
	probes := s.listFirstTags(probeCount)
	for _, element := range s.evicted {
		probes = append(probes, s.formatTag(element.hash))
	}
	return probes
}

func (s *sketch) countRepeatedHashes() (count int) {
	for _, entry := range s.entries {
		if entry.count > 1 {
			count++
		}
	}
	return count
}

// overlap compares a file with the sketch of a load.
type overlap struct {
	// The file is known to have sharedCount of the load's storedCount hashes.
	sharedCount, storedCount int
	// comparableCount is the number of the file's hashes that the load's sketch would have if the load had them.
	comparableCount int
}

func (o overlap) countMissingHashes() int { return o.storedCount - o.sharedCount }

// isContained reports whether most of one set is estimated to be in the other.
func (o overlap) isContained() bool {
	return (o.sharedCount >= 2 && 2*o.sharedCount > o.storedCount) || (o.sharedCount > 2 && 4*o.sharedCount > 3*o.comparableCount)
}

// isMutual reports whether most of each set is estimated to be in the other.
func (o overlap) isMutual() bool { return 2*o.sharedCount > max(o.storedCount, o.comparableCount) }

// listSharedElements returns the elements of the set that tags store.
func (s *sketch) listSharedElements(tags []string) (shared []window) {
	// A large set that repeats its elements has many of a small one's by chance, so only its prefixes are compared.
	isDistinctive := s.countRepeatedHashes()*minHashesPerRepeat <= len(s.entries)
	for _, stored := range newSketch(s.tagPrefix, tags).entries {
		if index, isFound := s.findEntry(stored.hash); isFound && (isDistinctive || s.entries[index].isPrefixTag()) {
			shared = append(shared, s.entries[index].window)
		} else if index := slices.IndexFunc(s.evicted, func(element window) bool { return element.hash == stored.hash }); index >= 0 {
			shared = append(shared, s.evicted[index])
		}
	}
	return shared
}

// compareWith compares the set with the sketch that tags store.
func (s *sketch) compareWith(tags []string) overlap {
	stored := newSketch(s.tagPrefix, tags).entries
	result := overlap{storedCount: len(stored)}
	if len(stored) == 0 {
		return result
	}
	result.sharedCount = len(s.listSharedElements(tags))
	// The stored sketch says nothing about the hashes above its largest.
	maxHash := stored[len(stored)-1].hash
	result.comparableCount, _ = s.findEntry(maxHash + 1)
	for _, element := range s.evicted {
		if element.hash <= maxHash {
			result.comparableCount++
		}
	}
	return result
}
