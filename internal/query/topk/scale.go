package topk

import (
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// KeyScale replaces the hash function of numbers by one that keeps their order: it stretches [Min, Max] over all hashes, and gives
// the keys outside it the hash of the nearer end. Bounds hold for any function of the key, so only the cost depends on how evenly
// the keys are spread. The zero KeyScale selects the usual hashes.
type KeyScale struct {
	_        struct{} `cbor:",toarray"`
	Min, Max int64
}

// IsSet reports whether s replaces the hash function.
func (s KeyScale) IsSet() bool { return s.Min < s.Max }

// scaler computes the hashes of a KeyScale that IsSet.
type scaler struct {
	KeyScale
	// A hash is (key - Min) << shift * factor >> 64.
	shift  uint8
	factor uint64
}

func (s KeyScale) newScaler() scaler {
	span := uint64(s.Max - s.Min)
	shift := uint8(bits.LeadingZeros64(span))
	factor, _ := bits.Div64(uint64(keyhash.All.End)-1, math.MaxUint64, span<<shift)
	return scaler{s, shift, factor}
}

func (s *scaler) hashKey(key int64) keyhash.Hash {
	hash, _ := bits.Mul64(uint64(min(max(key, s.Min), s.Max)-s.Min)<<(s.shift&63), s.factor)
	return keyhash.Hash(hash)
}

// computePrefixes sets prefixes to the first bitCount bits of the hashes of the ascending keys.
func (s *scaler) computePrefixes(prefixes []uint64, keys []int64, bitCount uint8) {
	prefixes = prefixes[:len(keys)]
	if len(keys) > 0 && (keys[0] < s.Min || keys[len(keys)-1] > s.Max) {
		for index, key := range keys {
			prefixes[index] = getPrefix(s.hashKey(key), bitCount)
		}
		return
	}
	// A multiplication is cheaper than a shift by a variable amount.
	minKey, shiftFactor, factor, droppedBits := s.Min, uint64(1)<<s.shift, s.factor, (keyhash.Bits-bitCount)&63
	for index, key := range keys {
		hash, _ := bits.Mul64(uint64(key-minKey)*shiftFactor, factor)
		prefixes[index] = hash >> droppedBits
	}
}

// findFirstKey returns the smallest key whose hash is at least hash, if there is one.
func (s *scaler) findFirstKey(hash keyhash.Hash) (key int64, isFound bool) {
	if hash == 0 {
		return math.MinInt64, true
	}
	if hash > s.hashKey(s.Max) {
		return 0, false
	}
	// This is the last offset below hash, and Max is not.
	shiftedOffset, _ := bits.Div64(uint64(hash)-1, math.MaxUint64, s.factor)
	return s.Min + int64(shiftedOffset>>s.shift) + 1, true
}
