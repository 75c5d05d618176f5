package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

const lostCommitsMessage = "that their moved directories lack"

// restartWithOwnAddress starts machine with ownAddress in its own --join. It listens at machine.address.
func (c *forkedCluster) restartWithOwnAddress(machine *coordinatorMachine, ownAddress string) {
	c.stopMachine(machine)
	mux := new(rpc.Mux)
	var err error
	machine.service, err = service.Open(service.Config{Consensus: consensus.Config{
		Name: "c0", Members: listMembersAt(ownAddress), Transport: c.listen(machine.address, mux), FS: machine.fs, Directory: "raft", State: machine.state,
	}})
	require.NoError(c.t, err)
	machine.service.Register(mux)
	time.Sleep(5 * time.Second)
}

// rollBackCoordinator restarts the current coordinator on a directory that lacks the worker's last commit.
func (c *forkedCluster) rollBackCoordinator(ownAddress string) {
	fs, state := c.current.fs.Clone(), c.current.state.Clone()
	require.True(c.t, c.createTable())
	c.stopMachine(c.current)
	c.current.fs, c.current.state, c.acknowledged = fs, state, nil
	c.restartWithOwnAddress(c.current, ownAddress)
}

func TestRunningWorkerAcceptsARollbackAfterARespelling(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		c.restartWithOwnAddress(c.current, c.current.address+".private")
		c.rollBackCoordinator(c.current.address + ".private")
		require.True(c.t, c.createTable())
		require.NoError(c.t, c.takeSnapshot(c.current))
	})
}

func TestRunningWorkerRefusesThePreviousProcessAfterAnUnconfirmedMove(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		previous := c.current
		c.stopMachine(previous)
		c.current = c.copyMachine(previous)
		c.startMachine(c.current)
		c.worker.GetCatalog().GetLeaderClient().AddCoordinator(listMembersAt(c.current.address)[0]) // As by an updated host name.
		require.True(c.t, c.createTable())
		c.startMachine(previous)
		require.ErrorContains(c.t, c.takeSnapshot(previous), "follow coordinators that have moved")
		c.checkCommits()
	})
}

func TestWorkerRefusesAnOutdatedCopyOfACoordinatorWithAListenAddress(t *testing.T) {
	const listenAddress = "0.0.0.0:7464"
	runForkedCluster(t, 1, func(c *forkedCluster) {
		c.restartWithOwnAddress(c.current, listenAddress)
		copied := c.copyMachine(c.current)
		require.True(c.t, c.createTable())
		c.stopWorker()
		c.stopMachine(c.current)
		c.restartWithOwnAddress(copied, listenAddress)
		_, err := c.startWorker(copied.address)
		require.ErrorContains(c.t, err, lostCommitsMessage)
		c.network.Crash("w0")

		// The same directory at the worker's previous --join is a rollback in place.
		c.stopMachine(copied)
		c.current.fs, c.current.state = copied.fs.Clone(), copied.state.Clone()
		c.restartWithOwnAddress(c.current, listenAddress)
		c.restartWorker(c.current.address)
		require.True(c.t, c.createTable())
	})
}

// startCopyBehindOneWorker starts a copy that lacks a commit which only w0 has seen. w0 and w1, whose disk it returns, are stopped.
func (c *forkedCluster) startCopyBehindOneWorker() (copied *coordinatorMachine, otherDisk *vfstest.Memory) {
	otherDisk = vfstest.NewMemory()
	other, err := c.startNamedWorker("w1", otherDisk, c.current.address)
	require.NoError(c.t, err)
	other.Close()
	c.network.Crash("w1")
	copied = c.startOutdatedCopy()
	c.stopWorker()
	return copied, otherDisk
}

func (c *forkedCluster) requireRefusal(copied *coordinatorMachine) {
	_, err := c.startWorker(copied.address)
	require.ErrorContains(c.t, err, lostCommitsMessage)
	c.network.Crash("w0")
}

// acceptsCommits reports whether the leader answers the commit of a group, whatever its result.
func (c *forkedCluster) acceptsCommits(worker *Worker) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	_, err := catalog.CommitProcedure.Call(ctx, worker.GetCatalog().GetLeaderClient(), new(catalog.Group))
	return errcode.Get(err) != errcode.CatalogUnavailable
}

func TestCopyThatHasRefusedAWorkerAdmitsNoOtherUntilTheLossIsAccepted(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		copied, otherDisk := c.startCopyBehindOneWorker()
		c.requireRefusal(copied)
		_, err := c.startNamedWorker("w1", otherDisk, copied.address)
		require.ErrorContains(c.t, err, "the workers w0 have seen commits")
		c.network.Crash("w1")

		require.NoError(c.t, c.workerDisk.Remove("data/position"))
		c.restartWorker(copied.address)
		other, err := c.startNamedWorker("w1", otherDisk, copied.address)
		require.NoError(c.t, err)
		defer other.Close()
		require.True(c.t, c.acceptsCommits(other))
	})
}

func TestCopyThatHasRefusedAWorkerCommitsNoBatchOfAnother(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		copied, otherDisk := c.startCopyBehindOneWorker()
		other, err := c.startNamedWorker("w1", otherDisk, copied.address)
		require.NoError(c.t, err)
		defer other.Close()
		require.True(c.t, c.acceptsCommits(other))
		c.requireRefusal(copied)
		require.False(c.t, c.acceptsCommits(other))
	})
}

func TestCopyThatHasRefusedAWorkerAdmitsNoOtherAfterItsRestart(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		copied, otherDisk := c.startCopyBehindOneWorker()
		c.requireRefusal(copied)
		c.stopMachine(copied)
		c.startMachine(copied)
		var err error
		if c.worker, _ = c.startNamedWorker("w1", otherDisk, copied.address); c.worker != nil {
			_, err = copied.service.GetTable(c.t.Context(), c.acknowledged[0])
		}
		knownbug.ExpectFailure(c.t, "does not exist", err)
	})
}

func TestWorkerThatHasMissedARollbackDoesNotStopTheOthers(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		fs, state := c.current.fs.Clone(), c.current.state.Clone()
		require.True(c.t, c.createTable())
		c.stopWorker()
		c.stopMachine(c.current)
		c.current.fs, c.current.state, c.acknowledged = fs, state, nil
		c.restartWithOwnAddress(c.current, c.current.address+".private")
		other, err := c.startNamedWorker("w1", vfstest.NewMemory(), c.current.address)
		require.NoError(c.t, err)
		defer other.Close()
		require.True(c.t, c.acceptsCommits(other))
		c.requireRefusal(c.current)
		if !c.acceptsCommits(other) {
			err = errors.New("the leader commits no batch")
		}
		knownbug.ExpectFailure(c.t, "commits no batch", err)
	})
}

func TestCoordinatorOfAColdCopyAnswersBeforeItsWorkersStart(t *testing.T) {
	runForkedCluster(t, 1, func(c *forkedCluster) {
		copied := c.copyMachine(c.current)
		require.True(c.t, c.createTable())
		c.startMachine(copied)
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(c.t, "start the copy's workers", copied.service.CheckWorkerContact())
	})
}

func TestWorkerOfAColdCopyWithAWrongJoinDoesNotStopTheOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		strayAddress string
		isOwnDown    bool
	}{
		"another address, while the original's worker is down": {strayAddress: "stray", isOwnDown: true},
		"the address of the original's running worker":         {strayAddress: "w0"},
	} {
		t.Run(name, func(t *testing.T) {
			runForkedCluster(t, 1, func(c *forkedCluster) {
				other, err := c.startNamedWorker("w1", vfstest.NewMemory(), c.current.address)
				require.NoError(c.t, err)
				defer other.Close()
				time.Sleep(2 * time.Second)
				observation := c.worker.GetCatalog().GetObservation()
				observation.Position.TermID++
				observation.AddressDigest++
				if test.isOwnDown {
					c.stopWorker()
				}
				request := &catalog.RegisterRequest{Registration: catalog.Registration{Peer: rpc.Peer{Name: "w0", Address: test.strayAddress}}, LastObservation: &observation}
				_, err = catalog.RegisterProcedure.Call(c.t.Context(), other.GetCatalog().GetLeaderClient(), request)
				require.ErrorContains(c.t, err, lostCommitsMessage)
				require.True(c.t, c.acceptsCommits(other))
			})
		})
	}
}

// memberCluster has three coordinators, and one worker.
type memberCluster struct {
	*forkedCluster
	members []*coordinatorMachine
	// addressSuffix selects the spelling of listMembers.
	addressSuffix string
}

func runMemberCluster(t *testing.T, test func(*memberCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &memberCluster{forkedCluster: &forkedCluster{splitCluster: &splitCluster{t: t, network: simnet.New(1), workerDisk: vfstest.NewMemory()}}}
		defer c.network.Close()
		c.admin = c.listen("admin", new(rpc.Mux))
		defer func() {
			c.stopWorker()
			c.stopMembers()
		}()
		c.members = []*coordinatorMachine{c.addEmptyMachine(), c.addEmptyMachine(), c.addEmptyMachine()}
		c.startMembers()
		require.NoError(t, consensus.Initialize(t.Context(), c.admin, c.listMembers()))
		require.NoError(t, c.rejoinWorker())
		test(c)
	})
}

func (c *memberCluster) addEmptyMachine() *coordinatorMachine {
	return c.copyMachine(&coordinatorMachine{fs: vfstest.NewMemory(), state: new(kvtest.Memory)})
}

func (c *memberCluster) copyMembers() (copies []*coordinatorMachine) {
	for _, machine := range c.members {
		copies = append(copies, c.copyMachine(machine))
	}
	return copies
}

func (c *memberCluster) listMembers() (peers []rpc.Peer) {
	for index, machine := range c.members {
		peers = append(peers, rpc.Peer{Name: fmt.Sprint("c", index), Address: machine.address + c.addressSuffix})
	}
	return peers
}

func (c *memberCluster) startMembers() {
	for index, machine := range c.members {
		if machine.service == nil {
			machine.service = c.startCoordinator(c.listMembers(), index, machine.fs, machine.state)
		}
	}
}

func (c *memberCluster) stopMembers() {
	for _, machine := range c.members {
		c.stopMachine(machine)
	}
}

func (c *memberCluster) rejoinWorker() (err error) {
	c.stopWorker()
	c.worker, err = c.startWorkerWithJoin("w0", c.workerDisk, c.listMembers())
	return err
}

// commitSnapshot returns once the worker and all members have a new entry.
func (c *memberCluster) commitSnapshot() {
	_, err := c.members[0].service.GetSnapshot(c.t.Context(), 0)
	require.NoError(c.t, err)
	time.Sleep(5 * time.Second)
}

// replaceMembers moves each member from firstIndex on to an empty machine, one at a time.
func (c *memberCluster) replaceMembers(firstIndex int) {
	for index := firstIndex; index < len(c.members); index++ {
		c.stopMachine(c.members[index])
		c.members[index] = c.addEmptyMachine()
		c.startMembers()
		require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, c.listMembers()))
		time.Sleep(10 * time.Second)
	}
}

func TestRestartedWorkerRefusesOnlyMovesThatHaveLostItsPosition(t *testing.T) {
	for name, test := range map[string]struct {
		// move gets copies that lack the worker's position.
		move      func(c *memberCluster, outdated []*coordinatorMachine)
		isRefused bool
	}{
		"no move": {move: func(c *memberCluster, _ []*coordinatorMachine) { c.stopMembers() }},
		"copies of all": {isRefused: true, move: func(c *memberCluster, outdated []*coordinatorMachine) {
			c.stopMembers()
			c.members = outdated
		}},
		"copies of a majority": {isRefused: true, move: func(c *memberCluster, outdated []*coordinatorMachine) {
			c.stopMembers()
			c.members = []*coordinatorMachine{outdated[0], c.addEmptyMachine(), outdated[2]}
		}},
		"one current directory": {move: func(c *memberCluster, outdated []*coordinatorMachine) {
			c.stopMembers()
			c.members = []*coordinatorMachine{outdated[0], outdated[1], c.copyMachine(c.members[2])}
		}},
		"one member has remained": {move: func(c *memberCluster, outdated []*coordinatorMachine) {
			c.stopMembers()
			c.members = []*coordinatorMachine{outdated[0], outdated[1], c.members[2]}
		}},
		"successive replacements": {move: func(c *memberCluster, _ []*coordinatorMachine) { c.replaceMembers(0) }},
		"a lagging member, then replaced": {move: func(c *memberCluster, outdated []*coordinatorMachine) {
			c.stopMachine(c.members[0])
			c.members[0] = outdated[0]
			c.startMembers()
			require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, c.listMembers()))
			time.Sleep(10 * time.Second)
			c.replaceMembers(1)
		}},
		"a return with current directories": {move: func(c *memberCluster, _ []*coordinatorMachine) {
			first := slices.Clone(c.members)
			c.stopMembers()
			c.members = c.copyMembers()
			c.startMembers()
			require.NoError(c.t, consensus.SetAddresses(c.t.Context(), c.admin, c.listMembers()))
			c.commitSnapshot()
			c.stopMembers()
			for index, machine := range c.members {
				first[index].fs, first[index].state = machine.fs, machine.state
			}
			c.members = first
			c.startMembers()
			require.NoError(c.t, consensus.SetAddresses(c.t.Context(), c.admin, c.listMembers()))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runMemberCluster(t, func(c *memberCluster) {
				c.commitSnapshot()
				outdated := c.copyMembers()
				c.commitSnapshot()
				c.stopWorker()
				test.move(c, outdated)
				c.startMembers()
				if err := c.rejoinWorker(); test.isRefused {
					require.ErrorContains(c.t, err, lostCommitsMessage)
				} else {
					require.NoError(c.t, err)
				}
			})
		})
	}
}

func TestRunningWorkerFollowsAnOutdatedSurvivorAfterARecovery(t *testing.T) {
	runMemberCluster(t, func(c *memberCluster) {
		c.commitSnapshot()
		survivor := c.copyMachine(c.members[2])
		c.commitSnapshot()
		c.stopMembers()
		c.members = []*coordinatorMachine{c.addEmptyMachine(), c.addEmptyMachine(), survivor}
		c.startMembers()
		_, err := consensus.Recover(c.t.Context(), c.admin, c.listMembers())
		require.NoError(c.t, err)
		require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, c.listMembers()))
		require.NoError(c.t, c.callCatalog(c.worker))
	})
}

func TestWorkerAcceptsARollbackUnderALeaderWithAnotherSpelling(t *testing.T) {
	runMemberCluster(t, func(c *memberCluster) {
		restartWithOwnSpellings := func() (leaderName string) {
			c.stopMembers()
			for index, machine := range c.members {
				peers := c.listMembers()
				peers[(index+1)%len(peers)].Address += ".private"
				machine.service = c.startCoordinator(peers, index, machine.fs, machine.state)
			}
			c.commitSnapshot()
			return c.members[0].service.GetConsensusStatus().Leader.Name
		}
		earlier := c.copyMembers()
		leaderName := restartWithOwnSpellings()
		c.stopWorker()
		c.stopMembers()
		for index, machine := range c.members {
			machine.fs, machine.state = earlier[index].fs, earlier[index].state
		}
		restartWithOwnSpellings()
		c.stopMachine(c.members[slices.IndexFunc(c.listMembers(), func(peer rpc.Peer) bool { return peer.Name == leaderName })])
		knownbug.ExpectFailure(c.t, lostCommitsMessage, c.rejoinWorker())
	})
}
