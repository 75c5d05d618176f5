package simulation

import (
	"context"
	"math/rand/v2"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// disk is everything that a machine stores. Only coordinators use state.
type disk struct {
	fs    *vfstest.Memory
	state *kvtest.Memory
}

func newDisk() disk { return disk{vfstest.NewMemory(), new(kvtest.Memory)} }

func (d disk) clone() disk { return disk{d.fs.Clone(), d.state.Clone()} }

// process is one run of a coordinator or a worker, from its start to its crash.
type process struct {
	machine   *machine
	disk      disk
	mux       *rpc.Mux
	transport rpc.Transport
	seed      uint64
	policy    store.Policy
	memory    *memory.Budget
	sizeShift uint
	nodeBytes int
}

// role starts a node in a process. It may block until ctx ends.
type role func(ctx context.Context, p *process) (node any, stop func(), err error)

// machine is a disk, and the process that runs on it, if any.
type machine struct {
	cluster *cluster
	name    string
	role    role

	mu     sync.Mutex
	random *rand.Rand
	disk   disk
	// kill is nil while the machine is off, and node is nil until its process has started.
	kill context.CancelFunc
	node any
	// diskFaults outlasts a restart.
	diskFaults diskFaults
	// clockSkew is the error of a coordinator's wall clock. It outlasts a restart too.
	clockSkew time.Duration
	// readFault, if not nil, awaits its read.
	readFault *readFault
	// policy, unless it is zero, memory and sizeShift configure the next worker process.
	policy    store.Policy
	memory    *memory.Budget
	sizeShift uint
	// nodeBytes, unless it is 0, replaces MaxNodeBytes of routeCosts in that process.
	nodeBytes int
}

type diskFaults struct {
	// maxSyncDelay bounds the random duration of an fsync.
	maxSyncDelay time.Duration
	// failingOperation fails with failureRate.
	failingOperation vfstest.Operation
	failureRate      float64
	// The process dies before this many more operations have run, unless it is 0.
	operationsUntilCrash int
}

const (
	defaultMaxSyncDelay = 4 * time.Millisecond
	// restartDelay is the service manager's pause after a process fails to start.
	restartDelay = 500 * time.Millisecond
)

// start powers the machine on, unless it is on.
func (m *machine) start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kill != nil {
		return
	}
	m.cluster.trace.record("start %s", m.name)
	p := &process{machine: m, disk: m.disk, mux: new(rpc.Mux), seed: m.random.Uint64(), policy: m.policy, memory: m.memory, sizeShift: m.sizeShift, nodeBytes: m.nodeBytes}
	p.transport = m.cluster.network.Listen(m.name, p.mux)
	var ctx context.Context
	ctx, m.kill = context.WithCancel(context.Background())
	p.disk.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error { return m.beginDiskOperation(ctx, operation) })
	m.cluster.processes.Go(func() { m.runProcess(ctx, p) })
}

func (m *machine) runProcess(ctx context.Context, p *process) {
	for {
		node, stop, err := m.role(ctx, p)
		if err == nil {
			m.update(func() {
				if ctx.Err() == nil {
					m.node = node
				}
			})
			<-ctx.Done()
			stop()
			return
		}
		m.cluster.trace.record("%s failed to start: %v", m.name, err)
		if !sleep(ctx, restartDelay) {
			return
		}
	}
}

// crash cuts the power. The old process then shuts down in
// the background, without a network and without a disk.
func (m *machine) crash() { m.update(m.crashLocked) }

func (m *machine) crashLocked() {
	m.killLocked()
	m.cluster.trace.record("cut the power of %s", m.name)
	m.disk.fs = m.disk.fs.Crash(m.random)
}

// killLocked ends the process, if there is one. Its unsynced writes stay in the page cache.
func (m *machine) killLocked() {
	if m.kill == nil {
		return
	}
	m.cluster.trace.record("kill %s", m.name)
	m.cluster.network.Crash(m.name)
	m.disk = disk{state: m.disk.state.Crash(), fs: m.disk.fs.KillProcess()}
	m.kill()
	m.kill, m.node = nil, nil
}

// failLocked is a power loss or the death of the process, at random.
func (m *machine) failLocked() {
	if m.killLocked(); m.random.IntN(2) == 0 {
		m.crashLocked()
	}
}

// replaceDisk crashes the machine, and leaves it off with the disk that change returns.
func (m *machine) replaceDisk(description string, change func(current disk) disk) {
	m.update(func() {
		m.crashLocked()
		m.cluster.trace.record("%s the disk of %s", description, m.name)
		m.disk = change(m.disk)
	})
}

func (m *machine) wipeDisk() { m.replaceDisk("wipe", func(disk) disk { return newDisk() }) }

func (m *machine) rollBackDisk(backup disk) {
	m.replaceDisk("roll back", func(disk) disk { return backup.clone() })
}

func (m *machine) corruptDisk() {
	m.replaceDisk("corrupt", func(current disk) disk {
		names, _ := current.fs.List(path.Join(dataDirectory, "extents")) // A disk without a fault hook does not fail.
		switch {
		case m.isCoordinator() && m.random.IntN(2) == 0:
			current.state.Corrupt()
		case len(names) > 0 && m.random.IntN(2) == 0:
			name, kind := path.Join(dataDirectory, "extents", drawElement(m.random, names)), drawElement(m.random, vfstest.AllDamage)
			m.cluster.trace.record("%s of %s: %t", kind, name, current.fs.DamageFile(m.random, name, kind))
		default:
			m.cluster.trace.record("damage %s", current.fs.Corrupt(m.random))
		}
		return current
	})
}

func (m *machine) copyDisk() disk {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.disk.clone()
}

// copyDurableFiles returns the files that would survive a power loss now.
func (m *machine) copyDurableFiles() *vfstest.Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.disk.fs.CloneDurable()
}

func (m *machine) isCoordinator() bool { return m.name[0] == 'c' }

func (m *machine) getNode() any {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.node
}

func (m *machine) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *machine) setClockSkew(skew time.Duration) {
	m.cluster.trace.record("clock skew of %s: %v", m.name, skew)
	m.update(func() { m.clockSkew = skew })
}

func (m *machine) readWallClock() (now time.Time) {
	m.update(func() { now = time.Now().Add(m.clockSkew) })
	return now
}

func (m *machine) setDiskFaults(faults diskFaults) {
	m.cluster.trace.record("disk faults of %s: %+v", m.name, faults)
	m.update(func() { m.diskFaults = faults })
}

// beginDiskOperation injects the disk faults for the process whose lifetime is ctx.
func (m *machine) beginDiskOperation(ctx context.Context, operation vfstest.Operation) (err error) {
	var delay time.Duration
	m.update(func() {
		if ctx.Err() != nil {
			return
		}
		faults := &m.diskFaults
		if operation == vfstest.OperationSync {
			delay = drawDuration(m.random, max(faults.maxSyncDelay, defaultMaxSyncDelay))
		}
		if operation == faults.failingOperation && m.random.Float64() < faults.failureRate {
			err = syscall.EIO
		}
		if faults.operationsUntilCrash--; faults.operationsUntilCrash == 0 {
			m.failLocked()
		}
	})
	if delay > 0 {
		sleep(ctx, delay)
	}
	return err
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	return clock.Sleep(ctx, duration) == nil && ctx.Err() == nil
}
