package consensus

import (
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// unverifiedDisk is a kv.Disk whose verification ends when the test says so, or at Discard.
type unverifiedDisk struct {
	kv.Disk
	isVerified, hasCorruptGets, hasCorruptScans, isCorruptionFound atomic.Bool
	commitCount, discardCount                                      atomic.Int32
}

func (d *unverifiedDisk) Open() (kv.Store, error) {
	store, err := d.Disk.Open()
	return unverifiedStore{store, d}, err
}

func (d *unverifiedDisk) Discard() error {
	d.discardCount.Add(1)
	d.isVerified.Store(true)
	d.hasCorruptGets.Store(false)
	d.hasCorruptScans.Store(false)
	d.isCorruptionFound.Store(false)
	return d.Disk.Discard()
}

func (d *unverifiedDisk) abortReadIf(isCorrupt *atomic.Bool) {
	if isCorrupt.Load() {
		d.isCorruptionFound.Store(true)
		kv.AbortRead(kv.ErrCorrupt)
	}
}

type unverifiedStore struct {
	kv.Store
	disk *unverifiedDisk
}

func (s unverifiedStore) GetVerification() (bool, error) {
	if s.disk.isCorruptionFound.Load() {
		return false, kv.ErrCorrupt
	}
	return s.disk.isVerified.Load(), nil
}

func (s unverifiedStore) Commit(changes iter.Seq2[[]byte, []byte]) error {
	s.disk.commitCount.Add(1)
	return s.Store.Commit(changes)
}

func (s unverifiedStore) OpenSnapshot() (kv.Snapshot, error) {
	snapshot, err := s.Store.OpenSnapshot()
	return unverifiedSnapshot{snapshot, s.disk}, err
}

type unverifiedSnapshot struct {
	kv.Snapshot
	disk *unverifiedDisk
}

func (s unverifiedSnapshot) Get(key []byte) []byte {
	if len(key) > 1 { // not the checkpointRecord
		s.disk.abortReadIf(&s.disk.hasCorruptGets)
	}
	return s.Snapshot.Get(key)
}

func (s unverifiedSnapshot) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	s.disk.abortReadIf(&s.disk.hasCorruptScans)
	return s.Snapshot.Scan(start, end)
}

// runWithUnverifiedMember runs test on a cluster in which member has restarted on an unverifiedDisk and serves.
func runWithUnverifiedMember(t *testing.T, test func(c *testCluster, member *testMember)) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.commitCommands(20)
		c.checkConvergence()
		member := c.members[0]
		c.crash(member)
		member.unverified = new(unverifiedDisk)
		c.start(member)
		c.checkConvergence()
		test(c, member)
	})
}

func TestMemberServesButDoesNotCommitBeforeVerification(t *testing.T) {
	runWithUnverifiedMember(t, func(c *testCluster, member *testMember) {
		c.commitCommands(30)
		c.checkConvergence()
		require.Zero(c.t, member.unverified.commitCount.Load())
		member.unverified.isVerified.Store(true)
		c.commitCommands(1)
		c.waitUntil("a checkpoint starts", func() bool { return member.unverified.commitCount.Load() > 0 })
		c.crash(member)
		c.start(member)
		c.checkConvergence()
	})
}

func TestCopyOfStateWaitsForVerification(t *testing.T) {
	runWithUnverifiedMember(t, func(c *testCluster, member *testMember) {
		c.crash(member)
		// The transfer of the first restart would defer compaction, and the member would need no copy of the state.
		time.Sleep(transferLifetime + time.Second)
		c.commitCommands(100)
		c.start(member)
		c.requireNoCommit(member)
		require.Zero(c.t, member.unverified.commitCount.Load())
		member.unverified.isVerified.Store(true)
		c.checkConvergence()
	})
}

func TestCorruptionAfterOpenDiscardsDirectory(t *testing.T) {
	for name, findCorruption := range map[string]func(*testCluster, *testMember){
		"verification": func(_ *testCluster, member *testMember) { member.unverified.isCorruptionFound.Store(true) },
		"restore": func(c *testCluster, member *testMember) {
			c.crash(member)
			member.unverified.hasCorruptGets.Store(true)
			c.start(member)
		},
		"apply": func(c *testCluster, member *testMember) {
			member.unverified.hasCorruptGets.Store(true)
			_, err := member.node.Propose(c.t.Context(), []byte("aborted"))
			require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		},
		"view": func(c *testCluster, member *testMember) {
			member.unverified.hasCorruptGets.Store(true)
			err := member.node.View(func(state kv.Reader) { c.t.Errorf("read %q", state.Get([]byte("absent"))) })
			require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		},
		"transfer": func(c *testCluster, member *testMember) {
			member.unverified.hasCorruptScans.Store(true)
			offer := &openTransferRequest{Recipient: member.name, Requester: c.members[1].name}
			member.node.withLock(func() { offer.Identity = member.node.storage.log.identity })
			_, err := member.node.serveOpenTransfer(c.t.Context(), offer)
			require.NoError(c.t, err)
			_, err = member.node.serveReadTransfer(c.t.Context(), &readTransferRequest{Recipient: offer.Recipient, Requester: offer.Requester, IsState: true})
			require.ErrorIs(c.t, err, kv.ErrCorrupt)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUnverifiedMember(t, func(c *testCluster, member *testMember) {
				findCorruption(c, member)
				time.Sleep(2 * tickInterval)
				require.EqualValues(c.t, 1, member.unverified.discardCount.Load())
				c.commitCommands(3)
				c.checkConvergence()
			})
		})
	}
}
