//go:build linux

package injector

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

const pageBytes = 4096

// DamageKind is how a disk fails.
type DamageKind string

// The kinds of damage. All stay in the file until it is replaced.
const (
	BitFlip       DamageKind = "bit flip"
	ZeroedPage    DamageKind = "zeroed page"
	MisplacedPage DamageKind = "misplaced page"
	// ReadError fails reads with EIO. After a restart of the process it is a BitFlip.
	ReadError DamageKind = "read error"
)

// Damage is a range of a file that was altered just before a node read it.
type Damage struct {
	Kind   DamageKind
	Path   string
	Inode  uint64
	Offset int64
	Length int
	// Checksum is the CRC-32 of the altered range.
	Checksum uint32
}

// IsPresent reports whether the file still has the damage, at d.Path or at the final name of a temporary file.
func (d Damage) IsPresent() bool {
	for path := d.Path; !d.isAtPath(path); path = strings.TrimSuffix(path, filepath.Ext(path)) {
		if filepath.Ext(path) == "" {
			return false
		}
	}
	return true
}

func (d Damage) isAtPath(path string) bool {
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(descriptor)
	var status syscall.Stat_t
	return syscall.Fstat(descriptor, &status) == nil && d.isInFile(descriptor, status.Ino)
}

func (d Damage) isInFile(descriptor int, inode uint64) bool {
	return inode == d.Inode && crc32.ChecksumIEEE(readRange(descriptor, d.Offset, d.Length)) == d.Checksum
}

// readRange bypasses the ReadHook. Its result is short at the end of the file, and empty after an error.
func readRange(descriptor int, offset int64, length int) []byte {
	content := make([]byte, length)
	count, _ := syscall.Pread(descriptor, content, offset)
	return content[:max(0, count)]
}

type disk struct {
	control atomic.Pointer[Control]

	mu sync.Mutex
	// damageByInode allows one Damage per file, so that the node must notice each.
	damageByInode map[uint64]Damage
}

func newDisk() *disk {
	d := &disk{damageByInode: map[uint64]Damage{}}
	d.control.Store(new(Control))
	return d
}

func (d *disk) interceptRead(file *os.File, offset int64, length int) error {
	control := d.control.Load()
	if control.DataDirectory == "" || !strings.HasPrefix(file.Name(), control.DataDirectory+"/") {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	descriptor := int(file.Fd())
	var status syscall.Stat_t
	if syscall.Fstat(descriptor, &status) != nil {
		return nil //nolint:nilerr // The read itself reports that the file is closed.
	}
	end := min(status.Size, offset+int64(length))
	damage, isDamaged := d.damageByInode[status.Ino]
	if !isDamaged || !damage.isInFile(descriptor, status.Ino) {
		if offset >= end || status.Nlink == 0 || rand.IntN(100) >= control.DamagePercent {
			return nil
		}
		var err error
		if damage, err = damageFile(descriptor, &status, offset, end); err == nil {
			err = appendDamage(control.DamageLogPath, damage)
		}
		if err != nil {
			return err
		}
		d.damageByInode[status.Ino] = damage
	}
	if damage.Kind == ReadError && damage.Offset < end && offset < damage.Offset+int64(damage.Length) {
		return syscall.EIO
	}
	return nil
}

// damageFile alters the part of one page that is in [start, end), and keeps the file's modification time.
func damageFile(descriptor int, status *syscall.Stat_t, start, end int64) (Damage, error) {
	pageOffset := (start + rand.Int64N(end-start)) / pageBytes * pageBytes
	start, end = max(start, pageOffset), min(end, pageOffset+pageBytes)
	original := readRange(descriptor, start, int(end-start))
	if len(original) == 0 {
		return Damage{}, syscall.EIO
	}
	kind := []DamageKind{BitFlip, ZeroedPage, MisplacedPage, ReadError}[rand.IntN(4)]
	content := bytes.Clone(original)
	switch kind {
	case ZeroedPage:
		clear(content)
	case MisplacedPage:
		copy(content, readRange(descriptor, rand.Int64N(status.Size)/pageBytes*pageBytes+start-pageOffset, len(content)))
	}
	if bytes.Equal(content, original) {
		content[rand.IntN(len(content))] ^= 1 << rand.IntN(8)
		if kind != ReadError {
			kind = BitFlip
		}
	}
	link := fmt.Sprint("/proc/self/fd/", descriptor)
	file, err := os.OpenFile(link, os.O_WRONLY, 0)
	if err != nil {
		return Damage{}, err
	}
	_, writeErr := file.WriteAt(content, start)
	path, err := os.Readlink(link)
	damage := Damage{Kind: kind, Path: path, Inode: status.Ino, Offset: start, Length: len(content), Checksum: crc32.ChecksumIEEE(content)}
	return damage, errors.Join(writeErr, err, file.Close(), syscall.UtimesNano(link, []syscall.Timespec{status.Atim, status.Mtim}))
}

func appendDamage(logPath string, damage Damage) error {
	file, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(damage), file.Close())
}

// LoadDamage returns the entries of the file at Control.DamageLogPath, which need not exist.
func LoadDamage(logPath string) (entries []Damage, err error) {
	content, err := os.ReadFile(logPath)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for decoder := json.NewDecoder(bytes.NewReader(content)); err == nil && decoder.More(); {
		var damage Damage
		err = decoder.Decode(&damage)
		entries = append(entries, damage)
	}
	return entries, err
}
