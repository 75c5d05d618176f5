package kv

import (
	"bytes"
	"errors"
	"iter"
	"sync"
)

var errClosed = errors.New("key-value store is closed")

// Memory is a simulated Disk. The zero Memory is empty and ready for use.
type Memory struct {
	mu        sync.Mutex
	pairs     tree
	isCorrupt bool
	hasFailed bool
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
	m.hasFailed = true
	m.mu.Unlock()
	return m.Clone()
}

// Corrupt makes Open return ErrCorrupt until Discard is called.
func (m *Memory) Corrupt() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isCorrupt = true
}

// Open implements Disk.
func (m *Memory) Open() (Store, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isCorrupt {
		return nil, ErrCorrupt
	}
	return memoryStore{m}, nil
}

// Discard implements Disk.
func (m *Memory) Discard() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pairs, m.isCorrupt = tree{}, false
	return nil
}

type memoryStore struct{ disk *Memory }

func (s memoryStore) OpenSnapshot() (Snapshot, error) {
	return memorySnapshot{&s.disk.Clone().pairs}, nil
}

func (s memoryStore) Commit(changes iter.Seq2[[]byte, []byte]) error {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	if s.disk.hasFailed {
		return errClosed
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

func (memoryStore) GetVerification() (isComplete bool, err error) { return true, nil }

func (memoryStore) Close() error { return nil }

type memorySnapshot struct{ pairs *tree }

func (s memorySnapshot) Get(key []byte) []byte {
	value, _ := s.pairs.Get(string(key))
	return value
}

func (s memorySnapshot) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return scanTree(s.pairs, start, end)
}

func (memorySnapshot) Close() {}
