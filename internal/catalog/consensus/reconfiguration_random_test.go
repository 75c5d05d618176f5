package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

var (
	lossyNetwork    = simnet.Faults{MaxDelay: 5 * time.Millisecond, LossRate: 0.01, DuplicateRate: 0.05, StallRate: 0.01, StallDelay: 3 * time.Second}
	reliableNetwork = simnet.Faults{MaxDelay: time.Millisecond}
)

// Each round changes the members or recovers them, and then moves or rolls back a minority under random faults. Replaced and removed
// processes keep running, and restart. Clients write to and read from all of them.
func TestRandomReconfigurationsKeepEveryAcknowledgedCommand(t *testing.T) {
	for seed := range uint64(*scheduleCount / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runMovingCluster(t, 3+2*int(seed%2), seed, func(c *movingCluster) {
				for range 3 {
					c.runRandomMoves()
					switch c.random.IntN(3) {
					case 0:
						c.runRandomChangeOfMembers()
					case 1:
						c.runRandomRecovery()
					}
				}
			})
		})
	}
}

// The copies run on new machines, and on those that members have left. They share the network with the original.
func TestRandomColdCopiesLeaveTheirOriginalUnchanged(t *testing.T) {
	for seed := range uint64(*scheduleCount / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runMovingCluster(t, 3+2*int(seed%2), seed, func(c *movingCluster) {
				for range 2 {
					c.runRandomMoves()
					c.runRandomColdCopy()
				}
			})
		})
	}
}

// runRandomColdCopy starts a majority of a copy, perhaps runs a command on it, and writes to it.
func (c *movingCluster) runRandomColdCopy() {
	c.crash(c.machines...)
	copied := &movingCluster{t: c.t, network: c.network, admin: c.admin, random: c.random, acknowledged: map[uint64]string{}}
	for _, member := range c.members {
		machine := &testMachine{Peer: member.Peer, disk: member.disk.clone()}
		machine.Address += fmt.Sprint(" copy ", c.commandCount)
		for _, former := range c.machines {
			if former.Name == member.Name && former != member && c.random.IntN(4) > 0 {
				machine.Address = former.Address
			}
		}
		copied.members = append(copied.members, machine)
	}
	defer copied.crash(copied.members...)
	c.start(c.members...)
	c.checkConvergence()
	expectedEpoch := c.members[0].node.GetAddressEpoch()
	for _, index := range c.random.Perm(len(c.members))[c.random.IntN(2):] {
		copied.restartWithCurrentJoin(copied.members[index])
		time.Sleep(time.Duration(c.random.IntN(1000)) * time.Millisecond)
	}
	commands := []func() error{copied.runSetAddresses, copied.runRecover, func() error { return nil }}
	_ = commands[c.random.IntN(len(commands))]() // A copy may be refused.
	time.Sleep(5 * time.Second)
	for _, member := range copied.members {
		if member.node != nil {
			copied.proposeCommand(member.node, "command of the copy")
		}
	}
	c.commitCommands(c.members[0], 1)
	c.checkConvergence()
	for _, member := range c.members {
		require.Equal(c.t, expectedEpoch, member.node.GetAddressEpoch(), member.Address)
	}
}

func (c *movingCluster) chooseMachine(machines []*testMachine) *testMachine {
	return machines[c.random.IntN(len(machines))]
}

// runClients writes to and reads from every running process, for a random time.
func (c *movingCluster) runClients() {
	for _, machine := range c.machines {
		if node, command := machine.node, c.generateCommand(); node != nil {
			c.clients.Go(func() { _ = c.proposeCommand(node, command) && c.checkRead(node) })
		}
	}
	time.Sleep(time.Duration(c.random.IntN(1500)) * time.Millisecond)
}

// splitRandomly replaces the partition with one in which both sides could have a quorum:
// half of the members that keep their machines join the replaced and the removed processes.
func (c *movingCluster) splitRandomly(replaced ...*testMachine) {
	side := slices.DeleteFunc(slices.Clone(c.members), func(member *testMachine) bool {
		return slices.ContainsFunc(replaced, func(machine *testMachine) bool { return machine.Name == member.Name })
	})
	c.random.Shuffle(len(side), func(i, j int) { side[i], side[j] = side[j], side[i] })
	side = side[:(len(side)+1)/2]
	for _, machine := range c.machines {
		if !slices.Contains(c.members, machine) {
			side = append(side, machine)
		}
	}
	c.healExcept(side...)
	time.Sleep(4 * time.Second)
}

// moveRandomly moves a member whose previous process is unreachable. The command may miss another member, or fail at any call.
func (c *movingCluster) moveRandomly(index int) (previous *testMachine) {
	disks := []testDisk{newTestDisk(), c.members[index].disk.clone()}
	previous = c.replaceMachine(index, disks[c.random.IntN(len(disks))])
	c.separate(previous)
	if missed := c.chooseMachine(c.members); missed != c.members[index] {
		c.separate(missed)
		c.network.Partition([]string{"admin"}, []string{missed.Address})
	}
	_ = c.runInterrupted(c.random.IntN(10*len(c.members)), c.runSetAddresses) // A later step repeats it.
	time.Sleep(time.Duration(c.random.IntN(3)) * simnet.ConnectionTimeout / 2)
	return previous
}

func (c *movingCluster) runRandomMoves() {
	// A move counts as a lost disk until the end of the round.
	faultyIndexes := c.random.Perm(len(c.members))[:(len(c.members)-1)/2]
	backups := map[*testMachine]testDisk{}
	for _, index := range faultyIndexes {
		backups[c.members[index]] = c.members[index].disk.clone()
	}
	var replaced []*testMachine
	c.network.SetFaults(lossyNetwork)
	for step := range 3 {
		if len(faultyIndexes) > 0 && (step == 0 || c.random.IntN(3) == 0) {
			c.healExcept(replaced...)
			replaced = append(replaced, c.moveRandomly(faultyIndexes[c.random.IntN(len(faultyIndexes))]))
			c.runClients()
		}
		c.healExcept(replaced...)
		switch member := c.chooseMachine(c.members); c.random.IntN(8) {
		case 0:
			_ = c.runSetAddresses() // It fails if a message is lost.
		case 1:
			c.restartWithCurrentJoin(member)
		case 2:
			c.restart(c.chooseMachine(c.machines))
		case 3:
			c.crash(member)
		case 4:
			c.network.Heal()
		case 5, 6:
			c.crash(member)
			if backup, isFaulty := backups[member]; isFaulty {
				member.disk = backup.clone()
			}
			c.start(c.members...)
		}
		c.runClients()
		c.splitRandomly(replaced...)
		c.runClients()
	}
	c.network.SetFaults(reliableNetwork)
	c.network.Heal()
	c.crash(replaced...)
	c.start(c.members...)
	c.waitUntil("set-addresses succeeds", func() bool { return c.runSetAddresses() == nil })
	c.checkConvergence()
	c.start(replaced...)
}

// runRandomChangeOfMembers follows the guide after one member has missed commits, and another has lost its disk.
func (c *movingCluster) runRandomChangeOfMembers() {
	previous := slices.Clone(c.members)
	order := c.random.Perm(len(previous))
	backup := previous[order[0]].disk.clone()
	if len(previous) >= 3 {
		c.crash(previous[order[1]])
		c.commitCommands(previous[order[2]], 5)
	}
	if c.crash(previous...); len(previous) >= 3 {
		previous[order[0]].disk = backup
	}
	for len(c.members) == len(previous) {
		c.resizeMembers(max((len(previous)+1)/2, 1+c.random.IntN(5)))
	}
	c.restartWithCurrentJoin(c.members...)
	late := c.chooseMachine(append(slices.Clone(previous), c.members...))
	c.start(previous...)
	c.crash(late)
	require.Error(c.t, c.runChangeMembers(), "%s is silent", late.Name)
	c.start(late)
	err := c.runInterrupted(c.random.IntN(5*len(c.members)), c.runChangeMembers)
	c.runClients()
	if c.restart(c.chooseMachine(c.members)); err != nil {
		c.repeatUntilLeader(c.runChangeMembers)
	}
	c.commitCommands(c.members[0], 1)
	c.checkConvergence()
}

// runRandomRecovery recovers members that all answer the admin, but not each other. That loses nothing, however often it fails.
func (c *movingCluster) runRandomRecovery() {
	for _, member := range c.members {
		c.separate(member)
	}
	time.Sleep(3 * time.Second)
	if c.random.IntN(2) == 0 {
		c.network.Heal()
	}
	_ = c.runInterrupted(c.random.IntN(4*len(c.members)), c.runRecover) // It is repeated below.
	for range 2 {
		c.splitRandomly()
		c.runClients()
		c.restart(c.chooseMachine(c.machines))
	}
	c.network.Heal()
	c.repeatUntilLeader(c.runRecover)
	// A recovery that has fenced only a minority leaves the others their leader.
	for _, member := range c.members {
		if strings.Contains(member.node.GetStatus().Reason, "a recovery has replaced") {
			c.restart(member)
		}
	}
	c.checkConvergence()
}

func (c *movingCluster) repeatUntilLeader(command func() error) {
	c.t.Helper()
	c.waitUntil("the command succeeds or is unnecessary", func() bool {
		err := command()
		return err == nil || strings.Contains(err.Error(), "needs no recovery")
	})
}
