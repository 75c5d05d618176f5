package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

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
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{
		Timeout:         lockTimeout,
		InitialMmapSize: maxFileBytes,
		FreelistType:    bbolt.FreelistMapType,
	})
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
