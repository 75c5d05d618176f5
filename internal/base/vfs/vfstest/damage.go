package vfstest

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
)

// PageBytes is the unit in which the simulated disk zeroes, misplaces and loses data.
const PageBytes = 4096

// Damage is a way in which a disk harms stored data. Open Readers see it at their next read.
type Damage string

// The kinds of Damage. Only DamageReadError is reported by the disk.
const (
	DamageBitFlip    Damage = "bit flip"
	DamageZeroedPage Damage = "zeroed page"
	// DamageMisplacedPage overwrites a page with a random page of a random file.
	DamageMisplacedPage Damage = "misplaced page"
	// DamageReadError makes every read that touches the page fail with EIO, until the file is replaced.
	DamageReadError Damage = "read error"
)

// AllDamage lists the kinds of Damage.
var AllDamage = []Damage{DamageBitFlip, DamageZeroedPage, DamageMisplacedPage, DamageReadError}

// DamageFile applies damage at a random offset of a file. It reports false if the
// file is missing or empty, or if the damage happens to change nothing.
func (m *Memory) DamageFile(random *rand.Rand, name string, damage Damage) bool {
	size := m.GetFileSize(name)
	return size > 0 && m.DamageFileAt(random, name, damage, random.IntN(size))
}

// DamageFileAt is DamageFile for the byte at offset, or for the page that holds it.
func (m *Memory) DamageFileAt(random *rand.Rand, name string, damage Damage, offset int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.files[path.Clean(name)]
	if node == nil || offset >= len(node.data) {
		return false
	}
	original, damaged := node.data, slices.Clone(node.data)
	switch damage {
	case DamageBitFlip:
		damaged[offset] ^= 1 << random.IntN(8)
	case DamageZeroedPage:
		clear(getPage(damaged, offset))
	case DamageMisplacedPage:
		source := m.files[slices.Sorted(maps.Keys(m.files))[random.IntN(len(m.files))]].data
		copy(getPage(damaged, offset), getPage(source, random.IntN(max(1, len(source)))))
	case DamageReadError:
		node.unreadableOffsets = append(node.unreadableOffsets, offset/PageBytes*PageBytes)
		return true
	}
	node.data = damaged
	return !bytes.Equal(original, damaged)
}

func getPage(data []byte, offset int) []byte {
	start := offset / PageBytes * PageBytes
	return data[start:min(start+PageBytes, len(data))]
}

// GetFileSize returns the size of a file, or 0 if it does not exist.
func (m *Memory) GetFileSize(name string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	if node := m.files[path.Clean(name)]; node != nil {
		return len(node.data)
	}
	return 0
}

// CountOpenReaders returns the number of Readers that have not been closed.
func (m *Memory) CountOpenReaders() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.openReaderCount
}

type memoryReader struct {
	memoryFile
	size     int64
	isClosed bool
}

func (r *memoryReader) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	err = r.memory.runOperation(OperationRead, r.name, func() error {
		start := min(int(offset), len(r.node.data))
		isInRead := func(badOffset int) bool { return max(start, badOffset) < min(start+len(buffer), badOffset+PageBytes) }
		switch {
		case r.isClosed:
			return syscall.EBADF
		case slices.ContainsFunc(r.node.unreadableOffsets, isInRead):
			return syscall.EIO
		}
		readBytes = copy(buffer, r.node.data[start:])
		return nil
	})
	if err == nil && readBytes < len(buffer) {
		err = io.EOF
	}
	return readBytes, err
}

func (r *memoryReader) GetSize() int64 { return r.size }

func (r *memoryReader) Prefetch(_, _ int64) {}

// DropCache reveals what a failed Sync has lost, as on Linux, where such pages count as clean.
func (r *memoryReader) DropCache() {
	r.memory.mu.Lock()
	defer r.memory.mu.Unlock()
	if node := r.node; node.syncFailed && !r.memory.crashed {
		node.data = append(slices.Clone(node.data[:node.syncedBytes]), make([]byte, len(node.data)-node.syncedBytes)...)
	}
}

func (r *memoryReader) Close() error {
	r.memory.mu.Lock()
	defer r.memory.mu.Unlock()
	if !r.isClosed {
		r.isClosed = true
		r.memory.openReaderCount--
	}
	return nil
}
