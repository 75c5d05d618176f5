// Package kv is an ordered key-value store with atomic, durable commits and
// immutable snapshots. Directory keeps it on disk, and package kvtest simulates a disk.
package kv

import (
	"iter"
	"slices"
)

// Pair is a key with its value.
type Pair struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// Reader reads keys in byte order. The slices that it returns are read-only,
// and valid only as long as the Reader: copy what must outlive it.
type Reader interface {
	// Get returns the value of key, or nil if key is absent. An empty value is not nil.
	Get(key []byte) []byte
	// Scan yields the pairs with start <= key < end, ascending. A nil end is unbounded.
	Scan(start, end []byte) iter.Seq2[[]byte, []byte]
}

// Writer is a Reader that observes its own writes. A Scan in progress does not
// observe them, so its loop body may write.
type Writer interface {
	Reader
	// Put sets key, which has 1 to 32,768 bytes, to value. It copies both.
	Put(key, value []byte)
	// Delete removes key, if it is present.
	Delete(key []byte)
}

// Snapshot is an immutable view of a Store. It is not safe for concurrent use.
// A read that fails panics, and CatchReadFailure recovers from that.
type Snapshot interface {
	Reader
	Close()
}

// Store is an open store. It is safe for concurrent use.
type Store interface {
	// OpenSnapshot returns the state after the latest Commit.
	OpenSnapshot() (Snapshot, error)
	// Commit applies changes atomically and durably. A nil value deletes its key.
	// After an error, either all changes or none are stored.
	Commit(changes iter.Seq2[[]byte, []byte]) error
	// DeleteRange is a Commit that deletes the keys with start <= key < end, however many there are.
	DeleteRange(start, end []byte) error
	// GetFailure returns the first error of a read, a write or background work, or nil. A store that
	// has failed must be closed. It can be opened again, unless the error is ErrCorrupt.
	GetFailure() error
	// GetDiskBytes returns the size of the store's files after its last commit. It does not wait for the disk.
	GetDiskBytes() uint64
	// Close releases the store. Every Snapshot must be closed first.
	Close() error
}

// Disk is the location of one Store.
type Disk interface {
	// Open opens the store, or creates an empty one. It returns ErrCorrupt only for
	// corrupt metadata: the pairs are verified whenever they are read from the disk.
	Open() (Store, error)
	// Discard retires the closed store, so that the next Open creates an empty one.
	Discard() error
}

// ScanPrefix yields the pairs of reader whose key starts with prefix.
func ScanPrefix(reader Reader, prefix []byte) iter.Seq2[[]byte, []byte] {
	return reader.Scan(prefix, getPrefixEnd(prefix))
}

// getPrefixEnd returns the smallest key above every key that starts with prefix,
// or nil if there is none.
func getPrefixEnd(prefix []byte) []byte {
	for index, last := range slices.Backward(prefix) {
		if last != 0xff {
			return append(prefix[:index:index], last+1)
		}
	}
	return nil
}
