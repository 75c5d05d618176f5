package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// runWithMovedCoordinator passes a worker whose only coordinator has stopped at the address "old", and started at "new".
func runWithMovedCoordinator(t *testing.T, run func(c *splitCluster, worker *Worker, setAddresses func())) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &splitCluster{t: t, network: simnet.New(1), workerDisk: vfstest.NewMemory()}
		defer c.network.Close()
		admin, fs, state := c.listen("admin", new(rpc.Mux)), vfstest.NewMemory(), new(kvtest.Memory)
		original := c.startCoordinator(listMembersAt("old"), 0, fs, state)
		require.NoError(t, consensus.Initialize(t.Context(), admin, listMembersAt("old")))
		worker, err := c.startWorker("old")
		require.NoError(t, err)
		c.network.Crash("old")
		require.NoError(t, original.Close())
		defer c.startCoordinator(listMembersAt("new"), 0, fs, state).Close()
		run(c, worker, func() { require.NoError(t, consensus.SetAddresses(t.Context(), admin, listMembersAt("new"))) })
	})
}

func (c *splitCluster) callCatalog(worker *Worker) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
	defer cancel()
	_, err := worker.GetCatalog().ListTables(ctx)
	return err
}

func TestRunningWorkerLearnsAndKeepsTheAddressOfItsOnlyCoordinator(t *testing.T) {
	runWithMovedCoordinator(t, func(c *splitCluster, worker *Worker, setAddresses func()) {
		require.Error(c.t, c.callCatalog(worker), "the coordinator may be a cold copy of the worker's cluster")
		setAddresses()
		require.NoError(c.t, c.callCatalog(worker))
		worker.Close()

		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.Method == catalog.SetCoordinatorsProcedure.Method}
		})
		worker, err := c.startWorker("old")
		require.NoError(c.t, err)
		worker.Close()
		_, err = c.startWorker("copy")
		require.Error(c.t, err, "a copy of the directory with another --join must not call the stored address")
	})
}

// The moved coordinator cannot be told from a cold copy that has started before its original.
func TestWorkerThatHasMissedTheMoveOfEveryCoordinatorNeedsTheNewJoin(t *testing.T) {
	runWithMovedCoordinator(t, func(c *splitCluster, worker *Worker, setAddresses func()) {
		worker.Close()
		c.network.Crash("w0")
		setAddresses()
		_, err := c.startWorker("old")
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		require.ErrorContains(c.t, err, "no catalog leader answered")
		worker, err = c.startWorker("new")
		require.NoError(c.t, err)
		worker.Close()
	})
}

func TestWorkerKeepsItsAddressOfACoordinatorThatChangesToAPrivateNetwork(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		private := listMembersAt(c.current.address + ".private")
		c.stopMachine(c.current)
		c.current.service = c.startCoordinator(private, 0, c.current.fs, c.current.state)
		time.Sleep(5 * time.Second)
		require.True(c.t, c.createTable())
		require.NoError(c.t, consensus.SetAddresses(c.t.Context(), c.admin, private))
		for range 2 {
			time.Sleep(5 * time.Second)
			require.True(c.t, c.createTable())
			c.restartWorker(c.join)
		}
	})
}

func TestWorkerWithAnOutdatedJoinIgnoresACopyAtTheFormerAddress(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		former := c.current
		c.moveCoordinator()
		c.stopMachine(former)
		c.stopMachine(c.current)
		former.fs, former.state = c.current.fs.Clone(), c.current.state.Clone()
		c.startMachine(former)
		c.startMachine(c.current)
		c.checkCommits()
		c.restartWorker(former.address)
		c.checkCommits()
	})
}

func TestWorkerThatReturnsToItsFirstJoinRefusesThePreviousCoordinator(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		previous := c.current
		c.moveCoordinator()
		c.restartWorker(c.current.address)
		c.stopWorker()
		_, err := c.startWorker(previous.address)
		require.ErrorContains(c.t, err, "is not the leader")
	})
}

// missMove moves the coordinator while the worker is down, and returns the previous machine, which is stopped.
func (c *forkedCluster) missMove() (previous *coordinatorMachine) {
	previous = c.current
	c.stopWorker()
	c.stopMachine(previous)
	c.current = c.copyMachine(previous)
	c.startMachine(c.current)
	require.ErrorContains(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(c.current.address)), "\nw0: ")
	return previous
}

func TestSetAddressesSucceedsOnceEveryWorkerRefusesThePreviousQuorum(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		previous := c.missMove()
		require.Error(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(c.current.address)))
		c.restartWorker(c.current.address)
		require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(c.current.address)))
		c.stopWorker()
		c.startMachine(previous)
		_, err := c.startWorker(previous.address)
		require.ErrorContains(c.t, err, "is not the leader")
	})
}

// To this worker and the previous coordinator, the moved one is a cold copy that they never hear of.
func TestWorkerThatHasMissedAMoveCommitsNothingToThePreviousQuorum(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		previous := c.missMove()
		c.startMachine(previous)
		var err error
		if c.worker, _ = c.startWorker(previous.address); c.worker != nil && c.createTable() {
			_, err = c.current.service.GetTable(c.t.Context(), c.acknowledged[0])
		}
		knownbug.ExpectFailure(c.t, "does not exist", err)
	})
}

// To SetAddresses, this is a move of every coordinator from machines that are down.
func TestCopyOfARunningClusterGetsNoCommitAfterSetAddresses(t *testing.T) {
	for _, test := range []struct {
		name                        string
		isRestarted, isOriginalDown bool
	}{
		{name: "idle original"},
		{name: "restarted original", isRestarted: true},
		{name: "stopped original", isOriginalDown: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runForkedCluster(t, 1, func(c *forkedCluster) {
				time.Sleep(5 * time.Second)
				copied := c.copyMachine(c.current)
				if test.isRestarted {
					c.stopMachine(c.current)
					c.startMachine(c.current)
				}
				if test.isOriginalDown {
					require.True(c.t, c.createTable())
					time.Sleep(2 * time.Second)
					c.stopMachine(c.current)
				}
				c.network.Partition([]string{"admin"}, []string{c.current.address})
				// The second move starts from a longer log, which is no longer the original's.
				for range 2 {
					c.startMachine(copied)
					require.NoError(c.t, consensus.SetAddresses(c.t.Context(), c.admin, listMembersAt(copied.address)))
					time.Sleep(10 * time.Second)
					require.Equal(c.t, !test.isOriginalDown, c.createTable())
					c.stopMachine(copied)
					copied = c.copyMachine(copied)
				}
				c.startMachine(copied)
				require.NoError(c.t, consensus.SetAddresses(c.t.Context(), c.admin, listMembersAt(copied.address)))
				c.checkCommits()
			})
		})
	}
}

// startOutdatedCopy copies the coordinator, stops it after one more commit that no heartbeat reports, and starts the copy.
func (c *forkedCluster) startOutdatedCopy() *coordinatorMachine {
	time.Sleep(5 * time.Second)
	copied := c.copyMachine(c.current)
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
		return simnet.Verdict{Drop: message.Method == catalog.HeartbeatProcedure.Method}
	})
	require.True(c.t, c.createTable())
	c.stopMachine(c.current)
	c.network.SetFilter(func(simnet.Message) simnet.Verdict { return simnet.Verdict{} })
	c.startMachine(copied)
	return copied
}

func TestSetAddressesRefusesACopyThatLacksTheLastAcknowledgedCommit(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		idleWorker, err := c.startNamedWorker("w1", vfstest.NewMemory(), c.current.address)
		require.NoError(c.t, err)
		defer idleWorker.Close()
		copied := c.startOutdatedCopy()
		err = service.SetAddresses(c.t.Context(), c.admin, listMembersAt(copied.address))
		require.ErrorContains(c.t, err, "entries that the moved directories lack")
		require.ErrorContains(c.t, err, "loses the later batches")
		require.ErrorContains(c.t, err, "move the current directories")
		require.NotContains(c.t, err.Error(), "--join")
		require.Error(c.t, c.callCatalog(idleWorker), "a worker that has not seen the commit must not follow the copy either")

		c.stopMachine(copied)
		copied.fs, copied.state = c.current.fs.Clone(), c.current.state.Clone()
		c.current = copied
		c.startMachine(c.current)
		require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(c.current.address)))
		require.NoError(c.t, c.callCatalog(idleWorker))
		c.checkCommits()
	})
}

func TestRestartedWorkerRefusesACopyThatLacksAnAcknowledgedCommit(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		copied := c.startOutdatedCopy()
		c.stopWorker()
		for range 2 {
			_, err := c.startWorker(copied.address)
			require.ErrorContains(c.t, err, "that their moved directories lack")
			c.network.Crash("w0")
		}

		c.stopMachine(copied)
		copied.fs, copied.state = c.current.fs.Clone(), c.current.state.Clone()
		c.current = copied
		c.startMachine(c.current)
		c.restartWorker(c.current.address)
		c.checkCommits()
	})
}

// killWorker leaves the worker's disk as a power loss does.
func (c *forkedCluster) killWorker() {
	disk := c.workerDisk.CloneDurable()
	c.stopWorker()
	c.workerDisk = disk
}

func TestKilledWorkerRefusesAnOutdatedCopyUntilItsPositionIsDeleted(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		copied := c.startOutdatedCopy()
		time.Sleep(10 * time.Second)
		c.killWorker()
		_, err := c.startWorker(copied.address)
		require.ErrorContains(c.t, err, `delete the file "position"`)
		require.NoError(c.t, c.workerDisk.Remove("data/position"))
		c.restartWorker(copied.address)
	})
}

func TestKilledWorkerRefusesACopyThatLacksOnlyItsLastSeconds(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		time.Sleep(2 * time.Second) // The commit and the crash then fall between two writes of the position, and not on one.
		copied := c.startOutdatedCopy()
		c.killWorker()
		var err error
		if c.worker, _ = c.startWorker(copied.address); c.worker != nil {
			_, err = copied.service.GetTable(c.t.Context(), c.acknowledged[0])
		}
		knownbug.ExpectFailure(c.t, "does not exist", err)
	})
}

func TestWorkerRestartsAfterItsCoordinatorHasReturnedToAnEarlierAddress(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		first := c.current
		c.moveCoordinator()
		c.stopMachine(first)
		c.stopMachine(c.current)
		first.fs, first.state = c.current.fs.Clone(), c.current.state.Clone()
		c.current = first
		c.startMachine(first)
		require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(first.address)))
		c.checkCommits()
		c.restartWorker(first.address)
		c.checkCommits()
	})
}
