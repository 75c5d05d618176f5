package kv

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

const (
	// blockBytes is what a lookup reads and verifies per level, unless the block is cached.
	blockBytes = 8 << 10
	// firstLevelBytes is a few commits. The default would keep so many deleted pairs that a small store doubles.
	firstLevelBytes = 4 << 20
	// maxOpenTableCount leaves most of the process's file descriptors to its connections.
	maxOpenTableCount = 500
	// maxOverlappingTableCount is far above what commits can produce while compactions work. Pebble
	// blocks a commit at this count, and would block it forever if compactions fail.
	maxOverlappingTableCount = 1_000
)

// pebbleStore is an open Directory.
type pebbleStore struct {
	database *pebble.DB
	failure  *firstFailure
	// diskBytes is measured after each commit, because a measurement waits for any write of the manifest.
	diskBytes atomic.Uint64
}

func openPebble(fileSystem pebblevfs.FS, path string, cacheBytes int64, stalls *vfs.StallMonitor) (*pebbleStore, error) {
	failure := new(firstFailure)
	if stalls != nil {
		fileSystem = &monitoredFS{FS: fileSystem, stalls: stalls, failure: failure}
	}
	recordReadError := func(err error) { failure.record(classifyReadError(err)) }
	options := &pebble.Options{
		FS:        &failStopFS{FS: &maskingFS{FS: fileSystem}, failure: failure},
		CacheSize: cacheBytes, MaxOpenFiles: maxOpenTableCount, L0StopWritesThreshold: maxOverlappingTableCount,
		LBaseMaxBytes: firstLevelBytes,
		// This version has a checksum in the footer of each table. It is fixed so that a newer Pebble changes no format.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// The consensus log already is a write-ahead log, so each commit writes a table instead.
		DisableWAL: true,
		Logger:     quietLogger{},
		EventListener: &pebble.EventListener{
			BackgroundError: recordReadError, // failStopFS hides the errors of writes from Pebble.
			DataCorruption:  func(info pebble.DataCorruptionInfo) { recordReadError(info.Details) },
		},
	}
	options.Levels[0].BlockSize = blockBytes // The other levels inherit it.
	// The last level holds nine tenths of the bytes. The others are rewritten often, and keep the faster default.
	options.Levels[len(options.Levels)-1].Compression = func() *sstable.CompressionProfile { return sstable.ZstdCompression }
	database, err := pebble.Open(path, options)
	if err != nil {
		recordReadError(err)
		return nil, failure.get()
	}
	if err := failure.get(); err != nil {
		_ = database.Close() // It can only report consequences of err.
		return nil, err
	}
	store := &pebbleStore{database: database, failure: failure}
	store.measureDiskBytes()
	return store, nil
}

func (s *pebbleStore) measureDiskBytes() { s.diskBytes.Store(s.database.Metrics().DiskSpaceUsage()) }

// quietLogger drops Pebble's progress messages. Its errors reach the EventListener too.
type quietLogger struct{}

func (quietLogger) Infof(string, ...any) {}

func (quietLogger) Errorf(string, ...any) {}

// Fatalf reports a violated invariant of Pebble, since failStopFS hides the errors that are fatal otherwise.
func (quietLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

func (s *pebbleStore) OpenSnapshot() (Snapshot, error) {
	if err := s.failure.get(); err != nil {
		return nil, err
	}
	return &pebbleSnapshot{snapshot: s.database.NewSnapshot(), failure: s.failure}, nil
}

func (s *pebbleStore) Commit(changes iter.Seq2[[]byte, []byte]) error {
	return s.commitBatch(func(batch *pebble.Batch) (err error) {
		for key, value := range changes {
			if value == nil {
				err = batch.Delete(key, nil)
			} else {
				err = batch.Set(key, value, nil)
			}
			if err != nil {
				break
			}
		}
		return err
	})
}

func (s *pebbleStore) DeleteRange(start, end []byte) error {
	return s.commitBatch(func(batch *pebble.Batch) error { return batch.DeleteRange(start, end, nil) })
}

// commitBatch is atomic because Pebble never splits a batch between two flushes.
func (s *pebbleStore) commitBatch(fill func(*pebble.Batch) error) error {
	if err := s.failure.get(); err != nil {
		return err
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil {
		return err
	}
	err := batch.Commit(pebble.NoSync)
	if err == nil {
		err = s.database.Flush()
	}
	s.failure.record(err)
	s.measureDiskBytes()
	return s.failure.get()
}

func (s *pebbleStore) GetFailure() error { return s.failure.get() }

func (s *pebbleStore) GetDiskBytes() uint64 { return s.diskBytes.Load() }

func (s *pebbleStore) Close() error { return s.database.Close() }

type pebbleSnapshot struct {
	snapshot *pebble.Snapshot
	failure  *firstFailure
	// idleIterator, if not nil, is left from an earlier Scan. It makes a series of short scans much faster.
	idleIterator *pebble.Iterator
}

// abortOnError fails the store and the current read unless err is nil.
func (s *pebbleSnapshot) abortOnError(err error) {
	if err != nil {
		s.failure.record(classifyReadError(err))
		AbortRead(s.failure.get())
	}
}

func (s *pebbleSnapshot) Get(key []byte) []byte {
	value, closer, err := s.snapshot.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	s.abortOnError(err)
	defer closer.Close()
	return append([]byte{}, value...)
}

func (s *pebbleSnapshot) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if end != nil && bytes.Compare(start, end) >= 0 {
			return
		}
		iterator := s.takeIterator()
		defer s.releaseIterator(iterator)
		iterator.SetBounds(start, end)
		for iterator.SeekGE(start); iterator.Valid(); iterator.Next() {
			value, err := iterator.ValueAndErr()
			s.abortOnError(err)
			// Pebble reuses its buffers at the next step, but a Reader's slices must stay valid.
			pair, keyBytes := slices.Concat(iterator.Key(), value), len(iterator.Key())
			if !yield(pair[:keyBytes:keyBytes], pair[keyBytes:]) {
				return
			}
		}
		s.abortOnError(iterator.Error())
	}
}

func (s *pebbleSnapshot) takeIterator() *pebble.Iterator {
	if iterator := s.idleIterator; iterator != nil {
		s.idleIterator = nil
		return iterator
	}
	iterator, err := s.snapshot.NewIter(nil)
	s.abortOnError(err)
	return iterator
}

// releaseIterator makes iterator, which may be nil, the idle one.
func (s *pebbleSnapshot) releaseIterator(iterator *pebble.Iterator) {
	if s.idleIterator != nil {
		_ = s.idleIterator.Close() // It returns the error of the last read, which Scan has handled.
	}
	s.idleIterator = iterator
}

func (s *pebbleSnapshot) Close() {
	s.releaseIterator(nil)
	_ = s.snapshot.Close() // It fails only if the snapshot is closed already.
}
