package vfstest

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
)

// ErrCrashed is the result of every operation on a Memory after its Crash.
var ErrCrashed = errors.New("file system has crashed")

// Operation is a class of file system calls, as a FaultHook sees them.
type Operation string

// The operations. OperationSync covers files and directories.
const (
	OperationCreate Operation = "create"
	OperationRead   Operation = "read"
	OperationWrite  Operation = "write"
	OperationSync   Operation = "sync"
	OperationRename Operation = "rename"
	OperationRemove Operation = "remove"
)

// FaultHook runs before each operation, with no lock held. It may sleep, crash
// the file system, or return an error, which fails the operation without effect.
type FaultHook func(operation Operation, name string) error

// SetFaultHook installs hook, or removes the current one if hook is nil.
func (m *Memory) SetFaultHook(hook FaultHook) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.faultHook = hook
}

// SetCapacity makes writes fail with ENOSPC once the files total capacityBytes. 0 is unlimited.
func (m *Memory) SetCapacity(capacityBytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacityBytes = capacityBytes
}

// GetUsedBytes returns the total size of the files.
func (m *Memory) GetUsedBytes() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.getUsedBytesLocked()
}

func (m *Memory) getUsedBytesLocked() int {
	usedBytes := 0
	for _, node := range m.files {
		usedBytes += len(node.data)
	}
	return usedBytes
}

// Clone returns an independent copy in which everything is durable, like a
// backup. Restarting a node on an earlier clone rolls its disk back.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := NewMemory()
	for name, node := range m.files {
		clone.addDurableFile(name, node.data)
	}
	return clone
}

// Crash simulates a power loss, and returns the file system that a restart finds.
// Each unsynced name is kept or reverted at random, and the unsynced end of each
// file is dropped, kept in part, or kept with a hole. A nil random drops all of
// them. From now on m fails every operation, so the old process changes nothing.
func (m *Memory) Crash(random *rand.Rand) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crashed = true
	return m.buildSurvivorLocked(random)
}

// KillProcess returns the file system that a restart finds after only the process has
// died: every write is visible, and the unsynced ones can still be lost in a later
// Crash. From now on m fails every operation.
func (m *Memory) KillProcess() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crashed = true
	// m no longer reads or modifies the bytes of its files, so the survivor takes them over. GetSpace still reads their sizes.
	survivor, copies := NewMemory(), map[*inode]*inode{}
	copyInodes := func(target, source map[string]*inode) {
		for name, node := range source {
			if copies[node] == nil {
				copies[node] = new(*node)
			}
			target[name] = copies[node]
		}
	}
	copyInodes(survivor.files, m.files)
	copyInodes(survivor.durableFiles, m.durableFiles)
	return survivor
}

// CloneDurable returns an independent copy of only what has been synced.
func (m *Memory) CloneDurable() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.buildSurvivorLocked(nil)
}

func (m *Memory) buildSurvivorLocked(random *rand.Rand) *Memory {
	names := maps.Clone(m.files)
	maps.Copy(names, m.durableFiles)
	survivor := NewMemory()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		node := m.durableFiles[name]
		if random != nil && random.IntN(2) == 0 {
			node = m.files[name]
		}
		if node != nil {
			survivor.addDurableFile(name, node.tearData(random))
			survivor.files[name].unreadableOffsets = slices.Clone(node.unreadableOffsets)
		}
	}
	return survivor
}

func (n *inode) tearData(random *rand.Rand) []byte {
	unsyncedBytes := len(n.data) - n.syncedBytes
	if random == nil || unsyncedBytes == 0 || random.IntN(3) == 0 {
		return n.data[:n.syncedBytes]
	}
	keptBytes := 1 + random.IntN(unsyncedBytes)
	data := slices.Clone(n.data[:n.syncedBytes+keptBytes])
	if random.IntN(2) == 0 {
		hole := data[n.syncedBytes+random.IntN(keptBytes):]
		clear(hole[:1+random.IntN(len(hole))])
	}
	return data
}

func (m *Memory) addDurableFile(name string, data []byte) {
	node := &inode{data: slices.Clip(data), syncedBytes: len(data)}
	m.files[name], m.durableFiles[name] = node, node
}

// Corrupt flips a bit in a random non-empty file, or truncates it, and returns the
// file's name, or "" if there is none.
func (m *Memory) Corrupt(random *rand.Rand) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.files)), func(name string) bool { return len(m.files[name].data) == 0 })
	if len(names) == 0 {
		return ""
	}
	name := names[random.IntN(len(names))]
	node := m.files[name]
	node.data = slices.Clone(node.data)
	if offset := random.IntN(len(node.data)); random.IntN(2) == 0 {
		node.data[offset] ^= 1 << random.IntN(8)
	} else {
		node.data, node.syncedBytes = node.data[:offset], min(node.syncedBytes, offset)
	}
	return name
}
