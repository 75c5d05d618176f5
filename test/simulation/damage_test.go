package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

const (
	logSuffix        = ".log"
	segmentSuffix    = ".segment"
	dayPartSuffix    = ".day"
	dictionarySuffix = ".dictionary"
)

// readFault damages a file just before a worker reads it, within the bytes that the read asks for.
// Damage at a random offset would mostly hit pages that are cached, or that no query needs.
type readFault struct {
	kind   vfstest.Damage
	suffix string
	// skipCount is the number of reads of files with suffix that pass before the damage.
	skipCount int

	// The remaining fields describe the damaged read. name is empty until then.
	name   string
	offset int64
	size   int
	// result is what the read returns, or nil if it fails.
	result []byte
}

// faultyReadFS lets a machine apply its readFault.
type faultyReadFS struct {
	*vfstest.Memory
	machine *machine
}

func (f faultyReadFS) Open(name string) (vfs.Reader, error) {
	reader, err := f.Memory.Open(name)
	if err != nil {
		return nil, err
	}
	return faultyReader{reader, f, name}, nil
}

type faultyReader struct {
	vfs.Reader
	fs   faultyReadFS
	name string
}

func (r faultyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	m := r.fs.machine
	m.update(func() {
		fault := m.readFault
		if fault == nil || m.disk.fs != r.fs.Memory || path.Ext(r.name) != fault.suffix {
			return
		}
		if fault.skipCount--; fault.skipCount < 0 && fault.tryApply(m.random, m.disk.fs, r.name, offset, len(buffer)) {
			m.cluster.trace.record("%s of %s on %s", fault.kind, r.name, m.name)
			m.readFault = nil
		}
	})
	return r.Reader.ReadAt(buffer, offset)
}

// tryApply reports whether it has changed the result of the read. If it would not, the disk stays intact.
func (f *readFault) tryApply(random *rand.Rand, disk *vfstest.Memory, name string, offset int64, size int) bool {
	trial, seed := disk.Clone(), random.Uint64()
	if size = min(size, trial.GetFileSize(name)-int(offset)); size <= 0 {
		return false
	}
	damage := func(target *vfstest.Memory) {
		random := rand.New(rand.NewPCG(seed, 0))
		target.DamageFileAt(random, name, f.kind, int(offset)+random.IntN(size))
	}
	original, _ := readRange(trial, name, offset, size)
	damage(trial)
	result, _ := readRange(trial, name, offset, size)
	if bytes.Equal(original, result) {
		return false
	}
	damage(disk)
	f.name, f.offset, f.size, f.result = name, offset, size, result
	return true
}

func readRange(disk *vfstest.Memory, name string, offset int64, size int) ([]byte, error) {
	reader, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data := make([]byte, size)
	if _, err := reader.ReadAt(data, offset); err != nil {
		return nil, err
	}
	return data, nil
}

func (m *machine) setReadFault(fault *readFault) { m.update(func() { m.readFault = fault }) }

func (m *machine) isApplied(fault *readFault) (isApplied bool) {
	m.update(func() { isApplied = fault.name != "" })
	return isApplied
}

// checkReplaced returns an error until the file that fault has damaged is removed, or durably replaced.
func (m *machine) checkReplaced(fault *readFault) error {
	if m.copyDisk().fs.GetFileSize(fault.name) == 0 {
		return nil
	}
	current, err := readRange(m.copyDurableFiles(), fault.name, fault.offset, fault.size)
	if errors.Is(err, syscall.EIO) || err == nil && bytes.Equal(current, fault.result) {
		return fmt.Errorf("%s on %s still has its %s at offset %d", fault.name, m.name, fault.kind, fault.offset)
	}
	return nil
}

// damageRunningDisk damages what a running worker reads next. It counts as the loss of that disk until the file is replaced.
func (i *injector) damageRunningDisk(ctx context.Context, random *rand.Rand) {
	victim := drawElement(random, i.workers)
	if _, isAllowed := i.reserveDiskLoss(victim); !isAllowed {
		return
	}
	fault := &readFault{
		kind: drawElement(random, vfstest.AllDamage), suffix: drawElement(random, []string{logSuffix, segmentSuffix, dayPartSuffix, dictionarySuffix}),
		skipCount: random.IntN(4),
	}
	victim.setReadFault(fault)
	sleep(ctx, 3*time.Second)
	victim.setReadFault(nil)
	i.releaseDiskLoss(ctx, victim, func() bool { return !victim.isApplied(fault) || victim.checkReplaced(fault) == nil })
}
