package kv

import (
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/bbolt"
)

// boltTree is a digestTree in a bbolt transaction, on pages that have been verified.
type boltTree struct {
	digestTree
	buckets [rootLevel + 1]*bbolt.Bucket
}

func createBoltTree(transaction *bbolt.Tx) error {
	var below digest
	for level := range rootLevel + 1 {
		bucket, err := transaction.CreateBucket(getBucketName(level))
		if err != nil {
			return err
		}
		if level == pairLevel {
			continue
		}
		first := newPair(minimumKey, below.encode())
		if err := bucket.Put(first.key, first.encodeValue()); err != nil {
			return err
		}
		below = digest{}
		below.addPair(first)
	}
	return openBoltTree(transaction).bindRoot()
}

// bindRoot stores the transaction's ID beside the root. The meta page has it too, so a stale root is exposed.
func (t *boltTree) bindRoot() error {
	root := t.buckets[rootLevel]
	return root.SetSequence(uint64(root.Tx().ID()))
}

func openBoltTree(transaction *bbolt.Tx) *boltTree {
	opened := new(boltTree)
	for level := range opened.buckets {
		opened.buckets[level] = transaction.Bucket(getBucketName(level))
		opened.digestTree[level] = boltBucket{opened.buckets[level]}
	}
	return opened
}

type boltBucket struct{ bucket *bbolt.Bucket }

func (b boltBucket) scanFrom(start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, stored []byte) bool) {
		cursor := b.bucket.Cursor()
		for key, stored := cursor.Seek(start); key != nil && yield(key, stored); {
			key, stored = cursor.Next()
		}
	}
}

func (b boltBucket) findFloor(limit []byte) (key, stored []byte) {
	cursor := b.bucket.Cursor()
	if key, stored = cursor.Seek(limit); key == nil {
		return cursor.Last()
	} else if string(key) != string(limit) {
		return cursor.Prev()
	}
	return key, stored
}

// writeChanges stores changes, and then the digests of each level that they affect.
func (t *boltTree) writeChanges(changes iter.Seq2[[]byte, []byte]) error {
	for level := range rootLevel {
		digests, err := t.writeLevel(level, changes)
		if err != nil {
			return err
		}
		parents, err := t.balanceRanges(level, digests)
		if err != nil {
			return err
		}
		changes = scanTree(parents, nil, nil)
	}
	for key, value := range changes {
		if err := t.writePair(rootLevel, key, value, new(digest)); err != nil {
			return err
		}
	}
	return t.bindRoot()
}

// writeLevel stores changes in level, and returns the new digests of their ranges by start key.
func (t *boltTree) writeLevel(level int, changes iter.Seq2[[]byte, []byte]) (map[string]*digest, error) {
	digests := map[string]*digest{}
	for key, value := range changes {
		parent, err := t.findRange(level, key)
		if err != nil {
			return nil, err
		}
		updated := digests[string(parent.key)]
		if updated == nil {
			updated = new(decodeDigest(parent.value))
			digests[string(parent.key)] = updated
		}
		if err := t.writePair(level, key, value, updated); err != nil {
			return nil, err
		}
	}
	return digests, nil
}

// writePair stores or deletes one pair, and updates the digest of its range.
func (t *boltTree) writePair(level int, key, value []byte, updated *digest) error {
	bucket := t.buckets[level]
	if stored := bucket.Get(key); stored != nil {
		previous, err := decodePair(key, stored)
		if err != nil {
			return err
		}
		updated.removePair(previous)
	}
	var err error
	if value == nil {
		err = bucket.Delete(key)
	} else {
		written := newPair(key, value)
		updated.addPair(written)
		err = bucket.Put(key, written.encodeValue())
	}
	if err != nil {
		return fmt.Errorf("write key %.64q: %w", key, err)
	}
	return nil
}

// balanceRanges turns digests into changes of the level above. It joins an empty
// range to its predecessor, and splits one of more than maxRangePairs.
func (t *boltTree) balanceRanges(level int, digests map[string]*digest) (*tree, error) {
	parents := new(tree)
	for start, updated := range digests {
		switch {
		case updated.pairCount == 0 && start != string(minimumKey):
			parents.Set(start, nil)
		case updated.pairCount <= maxRangePairs || level+1 == rootLevel:
			parents.Set(start, updated.encode())
		default:
			pairs, err := t.readRange(nil, level, []byte(start), *updated)
			if err != nil {
				return nil, err
			}
			splitRange(parents, start, pairs)
		}
	}
	return parents, nil
}

// splitRange adds to parents the digests of the parts of the range at start, each about half full.
func splitRange(parents *tree, start string, pairs []pair) {
	partCount := len(pairs) / (maxRangePairs / 2)
	for index, part := range slices.Collect(slices.Chunk(pairs, (len(pairs)+partCount-1)/partCount)) {
		if index > 0 {
			start = string(part[0].key)
		}
		var partDigest digest
		for _, current := range part {
			partDigest.addPair(current)
		}
		parents.Set(start, partDigest.encode())
	}
}
