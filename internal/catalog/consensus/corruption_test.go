package consensus

import (
	"iter"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// failingDisk is a kv.Disk whose reads fail with readErr when the test says so, until Discard.
type failingDisk struct {
	kv.Disk
	readErr                                    error
	hasFailingGets, hasFailingScans, hasFailed atomic.Bool
	// corruptOpenCount is the number of calls of Open that will fail, even after Discard.
	corruptOpenCount atomic.Int32
	discardCount     atomic.Int32
}

func (d *failingDisk) Open() (kv.Store, error) {
	d.hasFailed.Store(false)
	if d.corruptOpenCount.Add(-1) >= 0 {
		return nil, kv.ErrCorrupt
	}
	store, err := d.Disk.Open()
	return failingStore{store, d}, err
}

func (d *failingDisk) Discard() error {
	d.discardCount.Add(1)
	d.hasFailingGets.Store(false)
	d.hasFailingScans.Store(false)
	return d.Disk.Discard()
}

func (d *failingDisk) abortReadIf(isFailing *atomic.Bool) {
	if isFailing.Load() {
		d.hasFailed.Store(true)
		kv.AbortRead(d.readErr)
	}
}

type failingStore struct {
	kv.Store
	disk *failingDisk
}

func (s failingStore) GetFailure() error {
	if s.disk.hasFailed.Load() {
		return s.disk.readErr
	}
	return nil
}

func (s failingStore) OpenSnapshot() (kv.Snapshot, error) {
	snapshot, err := s.Store.OpenSnapshot()
	return failingSnapshot{snapshot, s.disk}, err
}

type failingSnapshot struct {
	kv.Snapshot
	disk *failingDisk
}

func (s failingSnapshot) Get(key []byte) []byte {
	if len(key) > 1 { // not the checkpointRecord
		s.disk.abortReadIf(&s.disk.hasFailingGets)
	}
	return s.Snapshot.Get(key)
}

func (s failingSnapshot) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	s.disk.abortReadIf(&s.disk.hasFailingScans)
	return s.Snapshot.Scan(start, end)
}

// runWithFailingMember runs test on a cluster in which member has restarted on a failingDisk and serves.
func runWithFailingMember(t *testing.T, readErr error, test func(c *testCluster, member *testMember)) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.commitCommands(20)
		c.checkConvergence()
		member := c.members[0]
		c.crash(member)
		member.failing = &failingDisk{readErr: readErr}
		c.start(member)
		c.checkConvergence()
		test(c, member)
	})
}

// failLogReads makes every read of a file fail, as long as the member's log has not been discarded.
func failLogReads(member *testMember) {
	var isDiscarded atomic.Bool
	member.disk.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationRename {
			isDiscarded.Store(true)
		}
		if operation == vfstest.OperationRead && !isDiscarded.Load() {
			return syscall.EIO
		}
		return nil
	})
}

func TestUnreadableLogIsReplacedByCopy(t *testing.T) {
	runWithFailingMember(t, nil, func(c *testCluster, member *testMember) {
		c.crash(member)
		failLogReads(member)
		c.start(member)
		c.commitCommands(3)
		c.checkConvergence()
		require.EqualValues(c.t, 1, member.failing.discardCount.Load())
	})
}

func TestMemberStartsOnADiskThatCorruptsItsNewStateToo(t *testing.T) {
	runWithFailingMember(t, nil, func(c *testCluster, member *testMember) {
		c.crash(member)
		member.failing.corruptOpenCount.Store(3)
		c.start(member)
		c.commitCommands(3)
		c.checkConvergence()
	})
}

func TestUnreadableDirectoriesOfMajorityAreKept(t *testing.T) {
	runWithFailingMember(t, nil, func(c *testCluster, member *testMember) {
		for _, unreadable := range c.members[:2] {
			c.crash(unreadable)
			failLogReads(unreadable)
			c.start(unreadable)
		}
		time.Sleep(10 * resignationDelay)
		require.Contains(c.t, member.node.GetStatus().Reason, kv.ErrUnreadable.Error())
		for _, unreadable := range c.members[:2] {
			unreadable.disk.fs.SetFaultHook(nil)
		}
		time.Sleep(2 * resignationDelay)
		c.commitCommands(3)
		c.checkConvergence()
	})
}

func TestDamageFoundAfterOpenDiscardsDirectory(t *testing.T) {
	for name, findDamage := range map[string]func(*testCluster, *testMember){
		"compaction": func(_ *testCluster, member *testMember) { member.failing.hasFailed.Store(true) },
		"restore": func(c *testCluster, member *testMember) {
			c.crash(member)
			member.failing.hasFailingGets.Store(true)
			c.start(member)
		},
		"apply": func(c *testCluster, member *testMember) {
			member.failing.hasFailingGets.Store(true)
			_, err := member.node.Propose(c.t.Context(), []byte("aborted"))
			require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		},
		"view": func(c *testCluster, member *testMember) {
			member.failing.hasFailingGets.Store(true)
			err := member.node.View(func(state kv.Reader) { c.t.Errorf("read %q", state.Get([]byte("absent"))) })
			require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		},
		"transfer": func(c *testCluster, member *testMember) {
			member.failing.hasFailingScans.Store(true)
			offer := &openTransferRequest{Recipient: member.name, Requester: c.members[1].name}
			member.node.withLock(func() { offer.Identity = member.node.storage.log.identity })
			_, err := member.node.serveOpenTransfer(c.t.Context(), offer)
			require.NoError(c.t, err)
			_, err = member.node.serveReadTransfer(c.t.Context(), &readTransferRequest{Recipient: offer.Recipient, Requester: offer.Requester, IsState: true})
			require.ErrorIs(c.t, err, member.failing.readErr)
		},
	} {
		for readErr, discardDelay := range map[error]time.Duration{kv.ErrCorrupt: 0, kv.ErrUnreadable: resignationDelay + probeTimeout} {
			t.Run(name+"/"+readErr.Error(), func(t *testing.T) {
				runWithFailingMember(t, readErr, func(c *testCluster, member *testMember) {
					findDamage(c, member)
					time.Sleep(2*tickInterval + discardDelay)
					require.EqualValues(c.t, 1, member.failing.discardCount.Load())
					c.commitCommands(3)
					c.checkConvergence()
				})
			})
		}
	}
}
