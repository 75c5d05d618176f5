// Package vfstest is an in-memory vfs.FS for tests. It loses unsynced writes in a
// simulated crash, fills up, fails operations and corrupts files.
package vfstest

import (
	"cmp"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

// Memory is an in-memory FS with injectable faults. Directories exist implicitly.
type Memory struct {
	mu sync.Mutex
	// files is what a process sees, and durableFiles is what a crash is sure to keep.
	files, durableFiles map[string]*inode
	lockedDirectories   map[string]bool
	capacityBytes       int
	faultHook           FaultHook
	crashed             bool
	openReaderCount     int
}

// inode is the contents of one file. data is only appended to or replaced, so
// clones can share it. syncedBytes <= len(data).
type inode struct {
	data        []byte
	syncedBytes int
	// syncFailed is set by a failed Sync, after which no more bytes become durable.
	syncFailed bool
	// unreadableOffsets holds the offsets of the pages whose reads fail.
	unreadableOffsets []int
}

// NewMemory returns an empty file system of unlimited capacity.
func NewMemory() *Memory {
	return &Memory{files: map[string]*inode{}, durableFiles: map[string]*inode{}, lockedDirectories: map[string]bool{}}
}

// runOperation consults the fault hook, then calls apply with the mutex held.
func (m *Memory) runOperation(operation Operation, name string, apply func() error) error {
	m.mu.Lock()
	hook := m.faultHook
	m.mu.Unlock()
	var err error
	if hook != nil {
		err = hook(operation, name)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.crashed {
		err = ErrCrashed
	}
	if err == nil {
		err = apply()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

// runOnFile is runOperation for a file that must exist.
func (m *Memory) runOnFile(operation Operation, name string, apply func(name string, node *inode)) error {
	name = path.Clean(name)
	return m.runOperation(operation, name, func() error {
		node, ok := m.files[name]
		if !ok {
			return fs.ErrNotExist
		}
		apply(name, node)
		return nil
	})
}

// Create implements vfs.FS.
func (m *Memory) Create(name string) (vfs.File, error) {
	file := &memoryFile{memory: m, name: path.Clean(name), node: &inode{}}
	err := m.runOperation(OperationCreate, file.name, func() error {
		if m.files[file.name] != nil {
			return fs.ErrExist
		}
		m.files[file.name] = file.node
		return nil
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// OpenForAppend implements vfs.FS.
func (m *Memory) OpenForAppend(name string, size int64) (file vfs.File, err error) {
	err = m.runOnFile(OperationWrite, name, func(name string, node *inode) {
		node.data = slices.Clip(node.data[:min(int(size), len(node.data))])
		node.syncedBytes = min(node.syncedBytes, len(node.data))
		file = &memoryFile{memory: m, name: name, node: node}
	})
	return file, err
}

// GetSpace implements vfs.FS.
func (m *Memory) GetSpace(string) (vfs.Space, error) {
	const unlimitedBytes = 1 << 50
	m.mu.Lock()
	defer m.mu.Unlock()
	totalBytes := cmp.Or(int64(m.capacityBytes), unlimitedBytes)
	return vfs.Space{FreeBytes: max(0, totalBytes-int64(m.getUsedBytesLocked())), TotalBytes: totalBytes}, nil
}

// ReadFile implements vfs.FS.
func (m *Memory) ReadFile(name string) ([]byte, error) {
	file, err := m.Open(name)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, 0, file.GetSize()))
}

// Open implements vfs.FS.
func (m *Memory) Open(name string) (vfs.Reader, error) {
	var reader vfs.Reader
	err := m.runOnFile(OperationRead, name, func(name string, node *inode) {
		reader = &memoryReader{memoryFile: memoryFile{memory: m, name: name, node: node}, size: int64(len(node.data))}
		m.openReaderCount++
	})
	return reader, err
}

// Rename implements vfs.FS.
func (m *Memory) Rename(oldName, newName string) error {
	return m.runOnFile(OperationRename, oldName, func(name string, node *inode) {
		delete(m.files, name)
		m.files[path.Clean(newName)] = node
	})
}

// Remove implements vfs.FS.
func (m *Memory) Remove(name string) error {
	return m.runOnFile(OperationRemove, name, func(name string, _ *inode) { delete(m.files, name) })
}

// List implements vfs.FS.
func (m *Memory) List(directory string) (names []string, err error) {
	err = m.runOperation(OperationRead, directory, func() error {
		for _, name := range slices.Sorted(maps.Keys(m.files)) {
			if path.Dir(name) == path.Clean(directory) {
				names = append(names, path.Base(name))
			}
		}
		return nil
	})
	return names, err
}

// MakeDirectory implements vfs.FS.
func (m *Memory) MakeDirectory(string) error { return nil }

// SyncDirectory implements vfs.FS.
func (m *Memory) SyncDirectory(directory string) error {
	directory = path.Clean(directory)
	return m.runOperation(OperationSync, directory, func() error {
		maps.DeleteFunc(m.durableFiles, func(name string, _ *inode) bool { return path.Dir(name) == directory })
		for name, node := range m.files {
			if path.Dir(name) == directory {
				m.durableFiles[name] = node
			}
		}
		return nil
	})
}

// Lock implements vfs.FS.
func (m *Memory) Lock(directory string) (io.Closer, error) {
	lock := &memoryLock{memory: m, directory: path.Clean(directory)}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lockedDirectories[lock.directory] {
		return nil, &fs.PathError{Op: "lock", Path: directory, Err: syscall.EWOULDBLOCK}
	}
	m.lockedDirectories[lock.directory] = true
	return lock, nil
}

type memoryLock struct {
	memory    *Memory
	directory string
}

func (l *memoryLock) Close() error {
	l.memory.mu.Lock()
	defer l.memory.mu.Unlock()
	delete(l.memory.lockedDirectories, l.directory)
	return nil
}

type memoryFile struct {
	memory *Memory
	name   string
	node   *inode
}

func (f *memoryFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.memory.runOperation(OperationWrite, f.name, func() error {
		writtenBytes = len(data)
		if capacity := f.memory.capacityBytes; capacity > 0 {
			writtenBytes = min(writtenBytes, max(0, capacity-f.memory.getUsedBytesLocked()))
		}
		f.node.data = append(f.node.data, data[:writtenBytes]...)
		if writtenBytes < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return writtenBytes, err
}

func (f *memoryFile) Sync() error {
	err := f.memory.runOperation(OperationSync, f.name, func() error {
		if !f.node.syncFailed {
			f.node.syncedBytes = len(f.node.data)
		}
		return nil
	})
	if err != nil {
		f.memory.mu.Lock()
		defer f.memory.mu.Unlock()
		f.node.syncFailed = true
	}
	return err
}

func (f *memoryFile) Close() error { return nil }
