package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestRestartedWorkerRefusesAnOutdatedCopyWhateverItsAddressTable(t *testing.T) {
	for name, afterCopy := range map[string]func(c *forkedCluster, copied *coordinatorMachine){
		"the original has moved since": func(c *forkedCluster, _ *coordinatorMachine) {
			c.stopMachine(c.current)
			c.current = c.copyMachine(c.current)
			c.startMachine(c.current)
			require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(c.current.address)))
		},
		"the copy has no address table": func(c *forkedCluster, copied *coordinatorMachine) {
			require.NoError(c.t, copied.fs.Remove("raft/addresses"))
		},
		"both have issued the same term": func(c *forkedCluster, _ *coordinatorMachine) {
			c.stopMachine(c.current)
			c.startMachine(c.current)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForkedCluster(t, 1, func(c *forkedCluster) {
				copied := c.copyMachine(c.current)
				afterCopy(c, copied)
				require.True(c.t, c.createTable())
				c.stopWorker()
				c.stopMachine(c.current)
				c.startMachine(copied)
				for range 50 { // The copy's log gets longer than the original's.
					_, err := copied.service.GetSnapshot(c.t.Context(), 0)
					require.NoError(c.t, err)
				}
				_, err := c.startWorker(copied.address)
				require.ErrorContains(c.t, err, "that their moved directories lack")
				c.network.Crash("w0")
				err = service.SetAddresses(c.t.Context(), c.admin, listMembersAt(copied.address))
				require.ErrorContains(c.t, err, "have refused the workers w0")
				require.ErrorContains(c.t, err, "move the current directories")

				require.NoError(c.t, c.workerDisk.Remove("data/position"))
				c.restartWorker(copied.address)
				require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(copied.address)))
			})
		})
	}
}

func TestWorkerRefusesOutdatedCopiesBesideAnEmptyMemberAtAKnownAddress(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &forkedCluster{splitCluster: &splitCluster{t: t, network: simnet.New(1), workerDisk: vfstest.NewMemory()}}
		defer c.network.Close()
		members := []rpc.Peer{{Name: "c0", Address: "a0"}, {Name: "c1", Address: "a1"}, {Name: "c2", Address: "a2"}}
		var originals, copies []*coordinatorMachine
		for index, member := range members {
			machine := &coordinatorMachine{address: member.Address, fs: vfstest.NewMemory(), state: new(kvtest.Memory)}
			machine.service = c.startCoordinator(members, index, machine.fs, machine.state)
			originals = append(originals, machine)
		}
		require.NoError(t, consensus.Initialize(t.Context(), c.listen("admin", new(rpc.Mux)), members))
		c.restartWorker("a0")
		defer c.stopWorker()
		time.Sleep(5 * time.Second)
		for _, machine := range originals {
			copies = append(copies, &coordinatorMachine{fs: machine.fs.Clone(), state: machine.state.Clone()})
		}
		_, err := originals[0].service.GetSnapshot(t.Context(), 0)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		for _, machine := range originals {
			c.stopMachine(machine)
		}

		members = []rpc.Peer{members[0], {Name: "c1", Address: "b1"}, {Name: "c2", Address: "b2"}}
		copies[0] = &coordinatorMachine{fs: vfstest.NewMemory(), state: new(kvtest.Memory)}
		for index, machine := range copies {
			machine.service = c.startCoordinator(members, index, machine.fs, machine.state)
			defer machine.service.Close()
		}
		require.Error(t, c.callCatalog(c.worker), "the running worker must not be served")
		c.stopWorker()
		_, err = c.startWorker("a0")
		require.ErrorContains(t, err, "that their moved directories lack")
	})
}

func TestWorkerFollowsAMoveAfterARollbackAtTheSameAddress(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		earlier := c.copyMachine(c.current)
		for range 3 { // The worker's position gets a term that the rolled-back log does not reach.
			c.checkCommits()
		}
		c.stopMachine(c.current)
		c.current.fs, c.current.state, c.acknowledged = earlier.fs.Clone(), earlier.state.Clone(), nil
		c.machines = []*coordinatorMachine{c.current}
		c.startMachine(c.current)
		_, err := c.current.service.GetSnapshot(c.t.Context(), 0)
		require.NoError(c.t, err)
		time.Sleep(5 * time.Second)
		c.moveCoordinator()
		c.restartWorker(c.current.address)
		c.checkCommits()
	})
}

// takeSnapshot returns the error of the first step of a query.
func (c *forkedCluster) takeSnapshot(machine *coordinatorMachine) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond)
	defer cancel()
	if err := machine.service.CheckWorkerContact(); err != nil {
		return err
	}
	_, err := machine.service.GetSnapshot(ctx, 0)
	return err
}

func TestPreviousQuorumAnswersNoQueryAfterItsWorkersHaveMoved(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		previous := c.current
		c.moveCoordinator()
		for range 20 {
			require.ErrorContains(c.t, c.takeSnapshot(previous), "follow coordinators that have moved")
			require.NoError(c.t, c.takeSnapshot(c.current))
			time.Sleep(time.Second)
		}
		require.Error(c.t, previous.service.CheckWorkerContact())

		// As a cold copy, it serves once it has a worker of its own.
		copiedWorker, err := c.startNamedWorker("w1", vfstest.NewMemory(), previous.address)
		require.NoError(c.t, err)
		defer copiedWorker.Close()
		time.Sleep(3 * time.Second)
		require.NoError(c.t, c.takeSnapshot(previous))
	})
}

func TestLeaderOnAPrivateNetworkResignsIfItLosesTheWorkers(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &splitCluster{t: t, network: simnet.New(1)}
		defer c.network.Close()
		var private, public []rpc.Peer
		for _, name := range []string{"c0", "c1", "c2"} {
			private, public = append(private, rpc.Peer{Name: name, Address: name + ".private"}), append(public, rpc.Peer{Name: name, Address: name})
		}
		var coordinators []*service.Service
		for index := range private {
			coordinators = append(coordinators, c.startCoordinator(private, index, vfstest.NewMemory(), new(kvtest.Memory)))
			defer coordinators[index].Close()
		}
		require.NoError(t, consensus.Initialize(t.Context(), c.listen("admin", new(rpc.Mux)), private))
		worker, err := c.startWorkerWithJoin("w0", vfstest.NewMemory(), public)
		require.NoError(t, err)
		defer worker.Close()

		c.network.Partition([]string{coordinators[0].GetConsensusStatus().Leader.Name}, []string{"w0"})
		time.Sleep(15 * time.Second)
		require.NoError(t, c.callCatalog(worker))
	})
}
