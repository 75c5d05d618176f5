package kv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

const (
	// maxFileBytes is mapped from the start: bbolt cannot grow a mapping while a
	// snapshot is open, and would block Commit instead. Past the end of the file
	// the mapping faults, so a corrupt 32-bit offset does not read unrelated memory.
	maxFileBytes    = 256 << 30
	fileGrowthBytes = 1 << 20
	lockTimeout     = 5 * time.Second
)

// BoltFile is the Disk at a file path, in an existing directory.
//
// Open reads no pair, and starts a verification of the whole file. Until that ends,
// each read verifies its own key range against the digestTree, and nothing is
// written: a commit trusts the allocation of pages, which no digest covers.
type BoltFile string

// Open implements Disk.
func (f BoltFile) Open() (Store, error) {
	store, err := openBolt(string(f))
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", f, err)
	}
	store.startVerification()
	return store, nil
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
	err = database.Update(createBoltTree)
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

// openBolt opens or creates the store, whose verification has not started.
func openBolt(path string) (*boltStore, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createBolt(path); err == nil {
			info, err = os.Stat(path)
		}
	}
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 { // bbolt would initialize it
		return nil, fmt.Errorf("%w: the file is empty", ErrCorrupt)
	}
	store := &boltStore{verificationDone: make(chan struct{})}
	options := &bbolt.Options{Timeout: lockTimeout, InitialMmapSize: maxFileBytes, FreelistType: bbolt.FreelistMapType}
	if fault := catchFaults(func() { store.database, err = bbolt.Open(path, 0o600, options) }); fault != nil {
		return nil, fault
	}
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || errors.Is(err, bolterrors.ErrTimeout) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	store.database.AllocSize = fileGrowthBytes
	err = store.database.View(func(transaction *bbolt.Tx) (err error) {
		store.initial, err = mapFile(transaction, info.Size())
		return err
	})
	if err != nil {
		return nil, errors.Join(err, store.database.Close())
	}
	return store, nil
}

type boltStore struct {
	database *bbolt.DB
	// initial is the content at Open, which stays current until isVerified.
	initial *mappedFile
	// isVerified is set, if at all, before verificationDone is closed.
	isVerified       atomic.Bool
	verificationDone chan struct{}
	stopVerification context.CancelFunc
	// corruption is the first ErrCorrupt of a read, a commit or the verification.
	corruption atomic.Pointer[error]
}

func (s *boltStore) startVerification() {
	ctx, cancel := context.WithCancel(context.Background())
	s.stopVerification = cancel
	go func() {
		defer close(s.verificationDone)
		err := s.database.View(func(transaction *bbolt.Tx) error { return s.initial.verifyContent(ctx, transaction) })
		s.isVerified.Store(s.recordCorruption(err) == nil)
	}()
}

// recordCorruption returns err, and keeps it for GetVerification if it is an ErrCorrupt.
func (s *boltStore) recordCorruption(err error) error {
	if errors.Is(err, ErrCorrupt) {
		s.corruption.CompareAndSwap(nil, new(err))
	}
	return err
}

func (s *boltStore) GetVerification() (isComplete bool, err error) {
	if corruption := s.corruption.Load(); corruption != nil {
		return false, *corruption
	}
	return s.isVerified.Load(), nil
}

func (s *boltStore) OpenSnapshot() (Snapshot, error) {
	transaction, err := s.database.Begin(false)
	if err != nil {
		return nil, err
	}
	return &boltSnapshot{store: s, transaction: transaction}, nil
}

func (s *boltStore) Commit(changes iter.Seq2[[]byte, []byte]) error {
	<-s.verificationDone
	if isComplete, err := s.GetVerification(); err != nil {
		return err
	} else if !isComplete {
		return errClosed
	}
	return s.recordCorruption(s.database.Update(func(transaction *bbolt.Tx) error {
		return openBoltTree(transaction).writeChanges(changes)
	}))
}

func (s *boltStore) Close() error {
	s.stopVerification()
	<-s.verificationDone
	return errors.Join(s.database.Close(), s.initial.close())
}

type boltSnapshot struct {
	store       *boltStore
	transaction *bbolt.Tx
	tree        *boltTree // nil until the first read after the verification
}

func (s *boltSnapshot) scanPairs(start []byte) iter.Seq2[pair, error] {
	if !s.store.isVerified.Load() {
		// No commit precedes the transaction, so it keeps later ones from reusing the initial pages.
		return s.store.initial.tree.scanRanges(pairLevel, start)
	}
	if s.tree == nil {
		s.tree = openBoltTree(s.transaction)
	}
	return s.tree.scanPairs(pairLevel, start)
}

func (s *boltSnapshot) Get(key []byte) []byte {
	for found, value := range s.Scan(key, nil) {
		if string(found) == string(key) {
			return value
		}
		break
	}
	return nil
}

func (s *boltSnapshot) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for pair, err := range s.scanPairs(start) {
			if err != nil {
				AbortRead(s.store.recordCorruption(err))
			}
			if !isBelow(pair.key, end) || !yield(pair.key, pair.value) {
				return
			}
		}
	}
}

// Close ends the read transaction, which fails only if it has ended already.
func (s *boltSnapshot) Close() { _ = s.transaction.Rollback() }
