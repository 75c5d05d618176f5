// Package kvtest simulates the disk of a key-value store.
package kvtest

import (
	"bytes"
	"errors"
	"iter"
	"sync"

	"github.com/tidwall/btree"

	"github.com/shardstat/shardstat/internal/catalog/kv"
)

var errCrashed = errors.New("key-value store has crashed")

type tree = btree.Map[string, []byte]

// Memory is a simulated kv.Disk. The zero Memory is empty and ready for use.
type Memory struct {
	mu         sync.Mutex
	pairs      tree
	isCorrupt  bool
	hasCrashed bool
}

// Clone returns an independent disk with the committed content of m.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{pairs: *m.pairs.Copy(), isCorrupt: m.isCorrupt}
}

// Crash returns the disk that a restarted process finds. From then on, m refuses commits.
func (m *Memory) Crash() *Memory {
	m.mu.Lock()
	m.hasCrashed = true
	m.mu.Unlock()
	return m.Clone()
}

// Corrupt makes Open return kv.ErrCorrupt until Discard is called.
func (m *Memory) Corrupt() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isCorrupt = true
}

// Open implements kv.Disk.
func (m *Memory) Open() (kv.Store, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isCorrupt {
		return nil, kv.ErrCorrupt
	}
	return memoryStore{m}, nil
}

// Discard implements kv.Disk.
func (m *Memory) Discard() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pairs, m.isCorrupt = tree{}, false
	return nil
}

type memoryStore struct{ disk *Memory }

func (s memoryStore) OpenSnapshot() (kv.Snapshot, error) {
	return memorySnapshot{&s.disk.Clone().pairs}, nil
}

func (s memoryStore) Commit(changes iter.Seq2[[]byte, []byte]) error {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	if s.disk.hasCrashed {
		return errCrashed
	}
	for key, value := range changes {
		if value == nil {
			s.disk.pairs.Delete(string(key))
		} else {
			s.disk.pairs.Set(string(key), bytes.Clone(value))
		}
	}
	return nil
}

func (s memoryStore) DeleteRange(start, end []byte) error {
	deletions := new(kv.Overlay)
	for key := range (memorySnapshot{&s.disk.Clone().pairs}).Scan(start, end) {
		deletions.Delete(key)
	}
	return s.Commit(deletions.ListChanges())
}

func (memoryStore) GetFailure() error { return nil }

func (s memoryStore) GetDiskBytes() (diskBytes uint64) {
	for key, value := range (memorySnapshot{&s.disk.Clone().pairs}).Scan(nil, nil) {
		diskBytes += uint64(len(key) + len(value))
	}
	return diskBytes
}

func (memoryStore) Close() error { return nil }

type memorySnapshot struct{ pairs *tree }

func (s memorySnapshot) Get(key []byte) []byte {
	value, _ := s.pairs.Get(string(key))
	return value
}

func (s memorySnapshot) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		s.pairs.Ascend(string(start), func(key string, value []byte) bool {
			return (end == nil || key < string(end)) && yield([]byte(key), value)
		})
	}
}

func (memorySnapshot) Close() {}
