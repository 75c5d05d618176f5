package kv

import (
	"errors"
	"fmt"
	"runtime/debug"
	"syscall"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// verifyBolt checks every pair. bbolt reports a corrupt page by a panic or a memory fault.
func verifyBolt(path string, fileBytes int64) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	// Past the end of the file the mapping faults, so a corrupt 32-bit offset cannot read unrelated memory.
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{
		ReadOnly:        true,
		PreLoadFreelist: true,
		InitialMmapSize: int(fileBytes + 1<<33),
		Timeout:         lockTimeout,
	})
	if err != nil {
		errno, isSystemError := errors.AsType[syscall.Errno](err)
		// bbolt tries to initialize a file of length 0, which fails with EBADF in read-only mode.
		if isSystemError && errno != syscall.EBADF || errors.Is(err, bolterrors.ErrTimeout) {
			return err
		}
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		if transaction.Size() > fileBytes {
			return fmt.Errorf("%w: the file has %d bytes, expected %d", ErrCorrupt, fileBytes, transaction.Size())
		}
		if err := verifyBucket(transaction.Bucket([]byte(bucketName))); err != nil {
			return err
		}
		return verifyPages(transaction)
	})
}

// verifyPages checks the allocation of pages, on which later commits depend. Tx.Check runs
// last, because a fault or a huge overflow count in its goroutine would end the process.
func verifyPages(transaction *bbolt.Tx) error {
	const metaPageCount = 2
	pageCount := int(transaction.Size()) / transaction.DB().Info().PageSize
	id := metaPageCount
	for ; id < pageCount; id++ {
		page, err := transaction.Page(id)
		if err != nil {
			return err
		}
		if page.Type != "free" {
			id += page.OverflowCount
		}
	}
	if id != pageCount {
		return fmt.Errorf("%w: the pages end at %d, expected %d", ErrCorrupt, id, pageCount)
	}
	var lastErr error
	for err := range transaction.Check(bbolt.WithKVStringer(lengthStringer{})) {
		lastErr = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return lastErr
}

// lengthStringer keeps Tx.Check from reading a key whose length is corrupt.
type lengthStringer struct{}

func (lengthStringer) KeyToString(key []byte) string { return fmt.Sprintf("(%d bytes)", len(key)) }

func (s lengthStringer) ValueToString(value []byte) string { return s.KeyToString(value) }

func verifyBucket(bucket *bbolt.Bucket) error {
	var sum uint64
	scan, search := bucket.Cursor(), bucket.Cursor()
	for key, stored := scan.First(); key != nil; key, stored = scan.Next() {
		sum += computeChecksum(key, verifyValue(key, stored))
		// A scan does not read the keys of branch pages, but a search does.
		if found, _ := search.Seek(key); string(found) != string(key) {
			return fmt.Errorf("%w: a search misses key %q", ErrCorrupt, key)
		}
	}
	if sum != bucket.Sequence() {
		return fmt.Errorf("%w: checksums sum to %#x, expected %#x", ErrCorrupt, sum, bucket.Sequence())
	}
	return nil
}
