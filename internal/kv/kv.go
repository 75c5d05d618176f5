// Package kv is an ordered key-value store with atomic, durable commits and
// immutable snapshots. BoltFile keeps it on disk, and Memory simulates a disk.
package kv

import (
	"errors"
	"iter"
	"slices"
)

// ErrCorrupt reports a store that fails its checksums.
var ErrCorrupt = errors.New("key-value store is corrupt")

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
	// Close releases the store. Every Snapshot must be closed first.
	Close() error
}

// Disk is the location of one Store.
type Disk interface {
	// Open verifies and opens the store, or creates an empty one. It returns
	// ErrCorrupt if verification fails.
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
