package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	pairLevel = 0
	// rootLevel is high enough for its one range to stay near maxRangePairs in a file of maxFileBytes.
	rootLevel     = 5
	maxRangePairs = 128
	checksumBytes = 8
)

// minimumKey is the smallest valid key, and the start of the first range of every level.
var minimumKey = []byte{0}

// digestTree is a hash tree over key ranges, with one bucket per level. It is needed
// because bbolt checksums only its two meta pages.
//
// Every stored value ends in a checksum of its key and value. The store's pairs are
// in pairLevel. Each higher level divides the level below into ranges, and maps the
// start of each range to its digest, which exposes a missing, an extra or a stale pair.
// A range ends where the next one starts. rootLevel has one pair.
type digestTree [rootLevel + 1]bucketReader

// bucketReader reads the keys of one level, and their values with the checksum.
type bucketReader interface {
	scanFrom(start []byte) iter.Seq2[[]byte, []byte]
	// findFloor returns the last pair with key <= limit, or nil.
	findFloor(limit []byte) (key, stored []byte)
}

func getBucketName(level int) []byte { return fmt.Appendf(nil, "level %d", level) }

// pair is a key and a value with their checksum.
type pair struct {
	key, value []byte
	checksum   uint64
}

func newPair(key, value []byte) pair {
	return pair{key: key, value: value, checksum: xxh3.HashSeed(value, xxh3.Hash(key))}
}

func (p pair) encodeValue() []byte {
	return binary.LittleEndian.AppendUint64(slices.Clip(p.value), p.checksum)
}

func (p pair) isStoredAs(key, stored []byte) bool {
	suffix, hasValue := bytes.CutPrefix(stored, p.value)
	return bytes.Equal(key, p.key) && hasValue && len(suffix) == checksumBytes && binary.LittleEndian.Uint64(suffix) == p.checksum
}

func decodePair(key, stored []byte) (pair, error) {
	if size := len(stored) - checksumBytes; size >= 0 {
		if decoded := newPair(key, stored[:size:size]); decoded.checksum == binary.LittleEndian.Uint64(stored[size:]) {
			return decoded, nil
		}
	}
	return pair{}, fmt.Errorf("%w: checksum mismatch at key %.64q", ErrCorrupt, key)
}

// digest summarizes the pairs of one range.
type digest struct{ checksumSum, pairCount uint64 }

func (d *digest) addPair(p pair) { *d = digest{d.checksumSum + p.checksum, d.pairCount + 1} }

func (d *digest) removePair(p pair) { *d = digest{d.checksumSum - p.checksum, d.pairCount - 1} }

func (d *digest) encode() []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(nil, d.checksumSum), d.pairCount)
}

// decodeDigest decodes the value of a pair above pairLevel. A corrupt page ID can
// put any pair in the root's position; its digest then matches no range.
func decodeDigest(value []byte) digest {
	if len(value) < checksumBytes {
		return digest{}
	}
	pairCount, _ := binary.Uvarint(value[checksumBytes:])
	return digest{binary.LittleEndian.Uint64(value), pairCount}
}

// scanPairs yields the pairs of level from start on, and ends at the first error.
// It checks each pair, and trusts the pages to lead to all of them.
func (t *digestTree) scanPairs(level int, start []byte) iter.Seq2[pair, error] {
	return func(yield func(pair, error) bool) {
		for key, stored := range t[level].scanFrom(start) {
			if decoded, err := decodePair(key, stored); !yield(decoded, err) || err != nil {
				return
			}
		}
	}
}

// scanRanges is scanPairs without trust in the pages. It yields a pair only after
// its whole range has matched a digest, which scanRanges of the level above has yielded.
func (t *digestTree) scanRanges(level int, start []byte) iter.Seq2[pair, error] {
	return func(yield func(pair, error) bool) {
		first, err := t.findRange(min(level, rootLevel-1), start)
		if level == rootLevel || err != nil {
			yield(first, err)
			return
		}
		var pairs []pair
		isFirstVerified := false
		for parent, err := range t.scanRanges(level+1, first.key) {
			// findRange is only a hint, since it can return a stale pair.
			if isFirstVerified = isFirstVerified || bytes.Equal(parent.key, first.key); err == nil && !isFirstVerified {
				break
			}
			if err == nil {
				pairs, err = t.readRange(pairs, level, parent.key, decodeDigest(parent.value))
			}
			if err != nil {
				yield(pair{}, err)
				return
			}
			for _, current := range pairs {
				if bytes.Compare(current.key, start) >= 0 && !yield(current, nil) {
					return
				}
			}
		}
		if !isFirstVerified {
			yield(pair{}, fmt.Errorf("%w: the range of level %d at key %.64q is stale", ErrCorrupt, level, first.key))
		}
	}
}

// findRange returns the pair above level that describes the range of key. Even in
// a corrupt file, that range does not start after key.
func (t *digestTree) findRange(level int, key []byte) (parent pair, err error) {
	if len(key) == 0 {
		key = minimumKey
	}
	fault := catchFaults(func() { parent, err = decodePair(t[level+1].findFloor(key)) })
	if fault != nil {
		return pair{}, fault
	}
	if err == nil && bytes.Compare(parent.key, key) > 0 {
		return pair{}, fmt.Errorf("%w: no range of level %d contains key %.64q", ErrCorrupt, level, key)
	}
	return parent, err
}

// readRange returns the pairs of the range at start, if they ascend and match expected. It reuses buffer.
func (t *digestTree) readRange(buffer []pair, level int, start []byte, expected digest) ([]pair, error) {
	pairs := slices.Grow(buffer[:0], int(min(expected.pairCount, maxRangePairs)))
	if expected.pairCount == 0 {
		return pairs, nil
	}
	var actual digest
	fault := catchFaults(func() {
		for current, err := range t.scanPairs(level, start) {
			if err != nil || len(pairs) > 0 && bytes.Compare(pairs[len(pairs)-1].key, current.key) >= 0 {
				return
			}
			pairs = append(pairs, current)
			if actual.addPair(current); actual.pairCount == expected.pairCount {
				return
			}
		}
	})
	if fault == nil && actual != expected {
		return nil, fmt.Errorf("%w: the range of level %d at key %.64q has digest %x, expected %x",
			ErrCorrupt, level, start, actual, expected)
	}
	return pairs, fault
}
