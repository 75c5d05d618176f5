package summary

import (
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// BucketSet has a bit for each bucket of a group's KeyLists, which is set if some key of the group lies in it. About one
// in ten is. The leaders of a month by bytes are often absent on a given day, which only segments could prove otherwise.
// The zero BucketSet excludes nothing.
type BucketSet struct {
	bucketShift uint8
	bits        []byte
}

func newBucketSet(bucketShift uint8) BucketSet {
	return BucketSet{bucketShift, make([]byte, (keyhash.All.End>>bucketShift+7)/8)}
}

func (s BucketSet) addBucket(bucket keyhash.Hash) { s.bits[bucket/8] |= 1 << (bucket % 8) }

// ExcludesRange reports whether the set proves that the group has no key in a non-empty range.
func (s BucketSet) ExcludesRange(hashes keyhash.Range) bool {
	bucket := hashes.Start >> s.bucketShift
	return s.bits != nil && (hashes.End-1)>>s.bucketShift == bucket && s.bits[bucket/8]>>(bucket%8)&1 == 0
}

func (s BucketSet) encode() []byte {
	var writer wire.Writer
	writer.PutUint(uint64(s.bucketShift))
	writer.PutBytes(s.bits)
	return writer.Buffer
}

// ReadBucketSet returns the zero BucketSet if group has none for KeyColumn. The caller must not keep it beyond its current round.
func (s *Summary) ReadBucketSet(group Group) (BucketSet, error) {
	tag := newTag(usedBucketsSection, 0, 0)
	pageIndex, isFound := s.findGroupPage(tag, group)
	if !isFound {
		return BucketSet{}, nil
	}
	set, err := readPage(s, tag, pageIndex, func(reader *wire.Reader) (BucketSet, int) {
		set := BucketSet{bucketShift: uint8(reader.ReadUint()), bits: reader.ReadBytes()}
		return set, len(set.bits)
	})
	if err != nil {
		return BucketSet{}, err
	}
	return set, nil
}
