// Package keyhash maps keys to the hash space that pruning and verifiers partition.
// The functions are part of the segment format.
package keyhash

import "github.com/zeebo/xxh3"

// Bits is the width of a Hash. It separates 10^9 keys well enough for pruning;
// answers never depend on it, because they are computed from full keys.
const Bits = 40

// Hash is an integer in [0, 1<<Bits).
type Hash uint64

// Range is the hashes h with Start <= h < End.
type Range struct {
	_          struct{} `cbor:",toarray"`
	Start, End Hash
}

// All is the whole hash space.
var All = Range{End: 1 << Bits}

// Hasher computes hashes. The zero Hasher is the production one; tests set
// DroppedBits to force collisions.
type Hasher struct {
	// DroppedBits is the number of low bits that are cleared in every hash.
	DroppedBits uint8
}

// HashInt returns the hash of a physical int64.
func (h Hasher) HashInt(number int64) Hash { return h.Truncate(Mix(number)) }

// HashText returns the hash of text.
func (h Hasher) HashText(text []byte) Hash { return h.Truncate(xxh3.Hash(text)) }

// Truncate returns the Hash formed by the high bits of a 64-bit digest.
func (h Hasher) Truncate(digest uint64) Hash {
	return Hash(digest >> (64 - Bits) >> h.DroppedBits << h.DroppedBits)
}

// Mix is a bijection with good avalanche (the MurmurHash3 finalizer), so a
// dictionary sorted by Mix needs to store either the digests or the keys, not both.
func Mix(number int64) uint64 {
	digest := uint64(number)
	digest = (digest ^ digest>>33) * 0xff51afd7ed558ccd
	digest = (digest ^ digest>>33) * 0xc4ceb9fe1a85ec53
	return digest ^ digest>>33
}

// Unmix is the inverse of Mix.
func Unmix(digest uint64) int64 {
	digest = (digest ^ digest>>33) * 0x9cb4b2f8129337db
	digest = (digest ^ digest>>33) * 0x4f74430c22a54005
	return int64(digest ^ digest>>33)
}
