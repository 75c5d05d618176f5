package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// Version 1 of the store, in release 0.1.0, is a bbolt file with one bucket per level. Level 0 holds
// the pairs. Each higher level divides the level below into ranges, and has a pair with the digest of
// each range. The top level has one pair. Every value ends in a checksum of its key and itself.
const (
	version1LevelCount    = 6
	version1ChecksumBytes = 8
)

// version1Digest summarizes a set of pairs. It exposes a missing, an extra or a stale one.
type version1Digest struct{ checksumSum, pairCount uint64 }

// readVersion1File calls put with each pair. Only a nil result shows that these were the right pairs.
func readVersion1File(file pebblevfs.File, put func(key, value []byte) error) error {
	bolt, err := openBoltFile(file)
	if err != nil {
		return err
	}
	buckets, err := bolt.listBuckets()
	if err != nil {
		return err
	}
	var below version1Digest
	for level := range version1LevelCount {
		bucket, isPresent := buckets[fmt.Sprint("level ", level)]
		if !isPresent {
			return fmt.Errorf("%w: the bucket of level %d is missing", ErrCorrupt, level)
		}
		var expected version1Digest
		visit := put
		if level > 0 {
			visit = expected.addEncodedDigest
		}
		actual, err := readVersion1Level(bolt, bucket, visit)
		switch {
		case err != nil:
			return err
		case expected != below:
			return fmt.Errorf("%w: level %d has digest %x, expected %x", ErrCorrupt, level-1, below, expected)
		case level == version1LevelCount-1 && (actual.pairCount != 1 || bucket.sequence != bolt.transactionID):
			return fmt.Errorf("%w: the top level has %d pairs of transaction %d, expected 1 of transaction %d",
				ErrCorrupt, actual.pairCount, bucket.sequence, bolt.transactionID)
		}
		below = actual
	}
	return nil
}

// readVersion1Level verifies and visits each pair of bucket, and returns their digest.
func readVersion1Level(bolt *boltFile, bucket boltBucket, visit func(key, value []byte) error) (digest version1Digest, err error) {
	var previousKey []byte
	err = bolt.walkBucket(bucket, func(key, stored []byte) error {
		valueBytes := len(stored) - version1ChecksumBytes
		if valueBytes < 0 || bytes.Compare(previousKey, key) >= 0 {
			return fmt.Errorf("%w: the pair with key %.64q is malformed or out of order", ErrCorrupt, key)
		}
		checksum := xxh3.HashSeed(stored[:valueBytes], xxh3.Hash(key))
		if checksum != binary.LittleEndian.Uint64(stored[valueBytes:]) {
			return fmt.Errorf("%w: checksum mismatch at key %.64q", ErrCorrupt, key)
		}
		previousKey, digest = key, version1Digest{digest.checksumSum + checksum, digest.pairCount + 1}
		return visit(key, stored[:valueBytes])
	})
	return digest, err
}

func (d *version1Digest) addEncodedDigest(key, encoded []byte) error {
	if len(encoded) <= version1ChecksumBytes {
		return fmt.Errorf("%w: the digest at key %.64q has only %d bytes", ErrCorrupt, key, len(encoded))
	}
	pairCount, _ := binary.Uvarint(encoded[version1ChecksumBytes:])
	d.checksumSum, d.pairCount = d.checksumSum+binary.LittleEndian.Uint64(encoded), d.pairCount+pairCount
	return nil
}
