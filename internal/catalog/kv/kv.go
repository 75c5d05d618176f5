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

// abortedRead is the panic value of a read that has found corruption.
type abortedRead struct{ error }

// AbortRead ends a read of a Snapshot that has found corruption.
func AbortRead(corruption error) { panic(abortedRead{corruption}) }

// CatchCorruption calls use, which reads a Snapshot. A read that finds corruption
// does not return: it aborts use, and CatchCorruption returns the ErrCorrupt.
func CatchCorruption(use func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case abortedRead:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	use()
	return nil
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
// Its reads panic on corruption, outside CatchCorruption.
type Snapshot interface {
	Reader
	Close()
}

// Store is an open store. It is safe for concurrent use.
type Store interface {
	// OpenSnapshot returns the state after the latest Commit.
	OpenSnapshot() (Snapshot, error)
	// Commit applies changes atomically and durably. A nil value deletes its key.
	// After an error, either all changes or none are stored. It first waits for the verification.
	Commit(changes iter.Seq2[[]byte, []byte]) error
	// GetVerification reports whether the verification that Open started is complete.
	// Once that, a read or a commit has found corruption, it returns the ErrCorrupt.
	GetVerification() (isComplete bool, err error)
	// Close releases the store. Every Snapshot must be closed first.
	Close() error
}

// Disk is the location of one Store.
type Disk interface {
	// Open opens the store, or creates an empty one, and verifies it in the background.
	// It returns ErrCorrupt only for corruption that is evident without that.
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
