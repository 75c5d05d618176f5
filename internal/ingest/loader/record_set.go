package loader

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// storedKeyCount is the number of keys that a load stores. The catalog indexes none of them.
	storedKeyCount = 256
	// retainedKeyCount keys are kept of a file, which covers all stored keys of a load with 1/128 of its records.
	retainedKeyCount = 128 * storedKeyCount
	// minComparedKeyCount is the number of keys below which a part of a load's records says too little about the others.
	minComparedKeyCount = storedKeyCount / 2
	keyFractionBits     = 23
)

// recordSet holds the smallest keys of a file's records. The tags of a sketch find a load, and this
// much larger sample measures the overlap with it. That is exact for files of under storedKeyCount records.
type recordSet struct {
	recordCount uint64
	// keys has every key up to maxKey, at least twice if it is repeated. The first sortedCount are ascending.
	keys        []uint32
	sortedCount int
	maxKey      uint32
}

func newRecordSet() *recordSet { return &recordSet{maxKey: math.MaxUint32} }

// computeKey truncates hash to a floating-point number, which keeps the order, and the precision of small hashes.
func computeKey(hash uint64) uint32 {
	exponent := max(0, bits.Len64(hash)-keyFractionBits-1)
	return uint32(exponent<<keyFractionBits) + uint32(hash>>exponent)
}

func (s *recordSet) addHash(hash uint64) {
	s.recordCount++
	if key := computeKey(hash); key <= s.maxKey {
		if s.keys = append(s.keys, key); len(s.keys) >= 2*retainedKeyCount {
			s.compactKeys()
		}
	}
}

// compactKeys sorts the keys, and keeps at most two copies of each and about retainedKeyCount in all.
func (s *recordSet) compactKeys() {
	if s.sortedCount == len(s.keys) {
		return
	}
	slices.Sort(s.keys)
	compacted := s.keys[:0]
	for _, key := range s.keys {
		if len(compacted) < 2 || compacted[len(compacted)-2] != key {
			compacted = append(compacted, key)
		}
	}
	if s.keys = compacted; len(s.keys) >= retainedKeyCount {
		s.maxKey = s.keys[retainedKeyCount-1]
		s.keys = s.listKeys(s.maxKey)
	}
	s.sortedCount = len(s.keys)
}

// listKeys returns the keys up to maxKey. They must be sorted.
func (s *recordSet) listKeys(maxKey uint32) []uint32 {
	count, _ := slices.BinarySearchFunc(s.keys, maxKey, func(key, maxKey uint32) int {
		if key > maxKey {
			return 1
		}
		return -1
	})
	return s.keys[:count]
}

// encode returns the value of LoadAttributes.Sample: recordCount and the differences of the smallest keys, as varints in base64.
func (s *recordSet) encode(recordCount uint64) string {
	s.compactKeys()
	keys := s.keys
	if len(keys) >= storedKeyCount {
		keys = s.listKeys(keys[storedKeyCount-1])
	}
	encoded, previous := binary.AppendUvarint(nil, recordCount), uint32(0)
	for _, key := range keys {
		encoded, previous = binary.AppendUvarint(encoded, uint64(key-previous)), key
	}
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// decodeRecordSet returns an empty set if sample is empty or malformed.
func decodeRecordSet(sample string) *recordSet {
	encoded, err := base64.RawURLEncoding.DecodeString(sample)
	decoded, key := newRecordSet(), uint32(0)
	for index := 0; len(encoded) > 0; index++ {
		number, size := binary.Uvarint(encoded)
		if err != nil || size <= 0 {
			return newRecordSet()
		}
		if encoded = encoded[size:]; index == 0 {
			decoded.recordCount = number
		} else {
			key += uint32(number)
			decoded.keys = append(decoded.keys, key)
		}
	}
	if len(decoded.keys) >= storedKeyCount {
		decoded.maxKey = key
	}
	return decoded
}

// setOverlap counts the distinct keys of a file and a load, within the range that both samples cover.
type setOverlap struct {
	// sharedCount keys occur once in each. repeatedCount keys occur in both and are repeated in one, as in unrelated files.
	sharedCount, repeatedCount int
	// missingCount keys occur only in the load, and addedCount only in the file.
	missingCount, addedCount int
	// isConclusive is set if the range has all of the load's stored keys, or at least minComparedKeyCount.
	isConclusive bool
}

func (s *recordSet) compareWith(stored *recordSet) (result setOverlap) {
	s.compactKeys()
	maxKey := min(s.maxKey, stored.maxKey)
	fileKeys, storedKeys := s.listKeys(maxKey), stored.listKeys(maxKey)
	result.isConclusive = len(storedKeys) >= min(minComparedKeyCount, len(stored.keys))
	countsByKey := map[uint32][2]int{}
	for side, keys := range [][]uint32{fileKeys, storedKeys} {
		for _, key := range keys {
			counts := countsByKey[key]
			counts[side]++
			countsByKey[key] = counts
		}
	}
	for _, counts := range countsByKey {
		switch {
		case counts[0] == 0:
			result.missingCount++
		case counts[1] == 0:
			result.addedCount++
		case counts == [2]int{1, 1}:
			result.sharedCount++
		default:
			result.repeatedCount++
		}
	}
	return result
}

// isDistinctive reports whether the common keys say anything about the files.
func (o setOverlap) isDistinctive() bool { return o.sharedCount >= max(2, o.repeatedCount) }

// hasNearlyAllOfLoad reports whether the file has 95% of the load's records, or differs from a small load in one.
func (o setOverlap) hasNearlyAllOfLoad() bool {
	return o.isConclusive && o.isDistinctive() && (19*o.missingCount <= o.sharedCount || (o.missingCount == 1 && o.addedCount <= 1))
}

// isPartOfLoad reports whether all of the file's records are the load's.
func (o setOverlap) isPartOfLoad() bool {
	return o.isConclusive && o.isDistinctive() && o.addedCount == 0
}

// isContained reports whether the file has most of the load's records, or the load three quarters of the file's.
func (o setOverlap) isContained() bool {
	return o.isDistinctive() && (o.sharedCount > o.missingCount || (o.sharedCount > 2 && o.sharedCount > 3*o.addedCount))
}
