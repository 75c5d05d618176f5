package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/shardstat/shardstat/internal/vfs"
)

// bbolt checksums only its two meta pages. Every stored value therefore ends in a
// checksum of its key and value, and the bucket's sequence number holds the sum of
// all checksums, which also exposes a missing or an extra pair.
const (
	bucketName    = "pairs"
	checksumBytes = 8
	// maxFileBytes is mapped from the start: bbolt cannot grow a mapping while a
	// snapshot is open, and would block Commit instead.
	maxFileBytes    = 256 << 30
	fileGrowthBytes = 1 << 20
	lockTimeout     = 5 * time.Second
)

// BoltFile is the Disk at a file path, in an existing directory. Open reads every pair once.
type BoltFile string

// Open implements Disk.
func (f BoltFile) Open() (Store, error) {
	path := string(f)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = createBolt(path)
	} else if err == nil {
		err = verifyBolt(path, info.Size())
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout, InitialMmapSize: maxFileBytes, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	database.AllocSize = fileGrowthBytes
	return boltStore{database}, nil
}

// Discard implements Disk. It keeps the file for diagnosis, with the suffix ".corrupt".
func (f BoltFile) Discard() error {
	if err := os.Rename(string(f), string(f)+".corrupt"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// createBolt creates an empty store atomically, so that an incomplete file is always corruption.
func createBolt(path string) error {
	temporaryPath := path + ".new"
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	database, err := bbolt.Open(temporaryPath, 0o600, nil)
	if err != nil {
		return err
	}
	err = database.Update(func(transaction *bbolt.Tx) error {
		_, err := transaction.CreateBucket([]byte(bucketName))
		return err
	})
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

// verifyBolt checks every pair. bbolt reports a corrupt page by a panic or a memory fault.
func verifyBolt(path string, fileBytes int64) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	// Past the end of the file the mapping faults, so a corrupt 32-bit offset cannot read unrelated memory.
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true, InitialMmapSize: int(fileBytes + 1<<33), Timeout: lockTimeout})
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

func computeChecksum(key, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.Hash(key)) }

// verifyValue strips the checksum from stored, and panics if it does not match.
// A file that is corrupted while open thus stops the process, and the next Open reports it.
func verifyValue(key, stored []byte) []byte {
	size := len(stored) - checksumBytes
	if size < 0 || computeChecksum(key, stored[:size]) != binary.LittleEndian.Uint64(stored[size:]) {
		panic(fmt.Sprintf("checksum mismatch at key %.64q", key))
	}
	return stored[:size:size]
}

type boltStore struct{ database *bbolt.DB }

func (s boltStore) OpenSnapshot() (Snapshot, error) {
	transaction, err := s.database.Begin(false)
	if err != nil {
		return nil, err
	}
	return boltSnapshot{transaction.Bucket([]byte(bucketName))}, nil
}

func (s boltStore) Commit(changes iter.Seq2[[]byte, []byte]) error {
	return s.database.Update(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket([]byte(bucketName))
		sum := bucket.Sequence()
		for key, value := range changes {
			if previous := bucket.Get(key); previous != nil {
				sum -= computeChecksum(key, verifyValue(key, previous))
			}
			var err error
			if value == nil {
				err = bucket.Delete(key)
			} else {
				checksum := computeChecksum(key, value)
				sum += checksum
				err = bucket.Put(key, binary.LittleEndian.AppendUint64(slices.Clip(value), checksum))
			}
			if err != nil {
				return fmt.Errorf("write key %.64q: %w", key, err)
			}
		}
		return bucket.SetSequence(sum)
	})
}

func (s boltStore) Close() error { return s.database.Close() }

type boltSnapshot struct{ bucket *bbolt.Bucket }

func (s boltSnapshot) Get(key []byte) []byte {
	if stored := s.bucket.Get(key); stored != nil {
		return verifyValue(key, stored)
	}
	return nil
}

func (s boltSnapshot) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor := s.bucket.Cursor()
		for key, stored := cursor.Seek(start); key != nil && isBelow(key, end); key, stored = cursor.Next() {
			if !yield(key, verifyValue(key, stored)) {
				return
			}
		}
	}
}

// Close ends the read transaction, which fails only if it has ended already.
func (s boltSnapshot) Close() { _ = s.bucket.Tx().Rollback() }
