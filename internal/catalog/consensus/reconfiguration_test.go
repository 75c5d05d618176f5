package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// moveUnreachableMember moves c0, whose previous process keeps running behind a partition.
func (c *movingCluster) moveUnreachableMember() (previous *testMachine) {
	previous = c.replaceMachine(0, newTestDisk())
	c.separate(previous)
	return previous
}

func TestPreviousProcessFormsNoQuorumWithAMemberThatHasTheOldJoin(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		runMovingCluster(t, 3, 1, func(c *movingCluster) {
			restarted := c.members[2]
			backup := restarted.disk.clone()
			previous := c.moveUnreachableMember()
			require.NoError(c.t, c.runSetAddresses())
			c.checkConvergence()
			if c.crash(restarted); isRolledBack {
				restarted.disk = backup
			}
			c.network.Heal()
			c.start(restarted)
			c.checkConvergence()
			c.separate(previous, restarted)
			c.commitCommands(c.members[0], 3)
			c.requireNoCommit(previous, restarted)

			c.network.Heal()
			for range 2 {
				c.requireNoCommit(previous)
				require.Contains(c.t, previous.node.GetStatus().Reason, "stop that process")
				c.restart(previous)
			}
			c.checkConvergence()
		})
	}
}

func TestPreviousProcessFormsNoQuorumWithARunningMemberThatHasMissedTheMove(t *testing.T) {
	runMovingCluster(t, 5, 1, func(c *movingCluster) {
		missed := c.members[4]
		previous := c.moveUnreachableMember()
		c.separate(missed)
		c.network.Partition([]string{"admin"}, []string{missed.Address})
		require.NoError(c.t, c.runSetAddresses())
		c.commitCommands(c.members[0], 1)
		c.healExcept(previous)
		c.checkConvergence()

		c.network.Heal()
		c.separate(previous, c.members[3], missed)
		c.commitCommands(c.members[0], 3)
		c.requireNoCommit(previous, c.members[3], missed)
	})
}

func TestInterruptedMoveFormsNoSecondQuorum(t *testing.T) {
	for callCount := range 9 {
		runMovingCluster(t, 3, 1, func(c *movingCluster) {
			previous := c.moveUnreachableMember()
			require.Error(c.t, c.runInterrupted(callCount, c.runSetAddresses))
			c.network.Heal()
			c.separate(previous, c.members[2])
			time.Sleep(10 * time.Second)
			for _, member := range c.members[1:] {
				c.proposeCommand(member.node, c.generateCommand())
			}
			c.network.Heal()
			c.crash(previous)
			require.NoError(c.t, c.runSetAddresses())
			c.checkConvergence()
		})
	}
}

func TestMoveByRestartsFencesThePreviousProcess(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		previous := c.moveUnreachableMember()
		c.restartWithCurrentJoin(c.members[1])
		c.checkConvergence()
		c.network.Heal()
		c.separate(previous, c.members[2])
		c.commitCommands(c.members[0], 3)
		c.requireNoCommit(previous, c.members[2])
	})
}

func TestMemberThatHasMissedMovesLearnsThem(t *testing.T) {
	runMovingCluster(t, 5, 1, func(c *movingCluster) {
		down := c.members[4]
		c.crash(down)
		for index := range 4 {
			c.crash(c.members[index])
			c.replaceMachine(index, newTestDisk())
			require.NoError(c.t, c.runSetAddresses())
			c.commitCommands(c.members[index], 1)
			c.checkConvergence()
		}
		c.start(down)
		c.checkConvergence()
		c.restart(c.members...)
		c.checkConvergence()
	})
}

func TestClusterStartsAtOtherAddressesAndMovesBack(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 5} {
		runMovingCluster(t, memberCount, 1, func(c *movingCluster) {
			original := slices.Clone(c.members)
			c.crash(original...)
			for index, member := range original {
				c.members[index] = c.addMachine(member.Name, member.disk)
			}
			c.restartWithCurrentJoin(c.members...)
			c.commitCommands(c.members[0], 1)
			c.checkConvergence()

			c.crash(c.members...)
			for index, member := range c.members {
				original[index].disk = member.disk
			}
			c.members = original
			c.start(original...)
			require.NoError(c.t, c.runSetAddresses())
			c.checkConvergence()
		})
	}
}

func TestRollingRestartChangesTheSpellingOfAllAddresses(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		for _, suffix := range []string{".test", ""} {
			join := c.listPeers()
			for index := range join {
				join[index].Address += suffix
			}
			for index, member := range c.members {
				c.crash(member)
				c.commitCommands(c.members[(index+1)%3], 1)
				member.join = join
				c.start(member)
				c.checkConvergence()
			}
		}
	})
}

func TestRollingRestartChangesTheSpellingWhileOneOfFiveIsDown(t *testing.T) {
	runMovingCluster(t, 5, 1, func(c *movingCluster) {
		join := c.listPeers()
		for index := range join {
			join[index].Address += ".test"
		}
		c.crash(c.members[4])
		for index, member := range c.members {
			c.crash(member)
			c.commitCommands(c.members[(index+1)%4], 1)
			member.join = join
			c.start(member)
			c.checkConvergence()
		}
	})
}

func TestRollingRestartPutsAListenAddressInEachOwnJoin(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		for _, isListenAddress := range []bool{true, false} {
			for index, member := range c.members {
				if member.join = c.listPeers(); isListenAddress {
					member.join[index].Address = "0.0.0.0"
				}
				c.restart(member)
				c.commitCommands(member, 1)
				c.checkConvergence()
			}
		}
	})
}

func TestSetAddressesDoesNotConfirmACopyWithOtherMembers(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		original := c.members
		c.crash(original...)
		c.members = []*testMachine{c.addMachine("c0", original[0].disk.clone()), c.addMachine("c1", original[1].disk.clone())}
		c.start(original...)
		c.restartWithCurrentJoin(c.members...)
		require.NoError(c.t, c.runRecoverWithout("c2"))
		c.checkConvergence()
		c.waitUntil("the original answers", func() bool { return c.checkRead(original[0].node) })
		require.ErrorContains(c.t, c.runSetAddresses(), "has a quorum at its previous address")
		require.False(c.t, c.members[0].node.IsConfirmed(c.listPeers()))
	})
}

func TestCopyWithTheListenAddressesOfItsOriginalIsNeverConfirmed(t *testing.T) {
	for _, isRespelled := range []bool{false, true} {
		runMovingCluster(t, 3, 1, func(c *movingCluster) {
			restartWithListenAddresses := func() {
				for index, member := range c.members {
					member.join = c.listPeers()
					member.join[index].Address = "0.0.0.0:7464"
				}
				c.restart(c.members...)
			}
			isConfirmed := func() bool { return c.members[0].node.IsConfirmed(c.members[0].node.ListMembers()) }
			if c.crash(c.members...); !isRespelled {
				for _, member := range c.members {
					require.NoError(c.t, member.disk.fs.Remove("/data/"+addressFileName))
				}
			}
			restartWithListenAddresses()
			c.checkConvergence()
			require.NoError(c.t, c.runSetAddresses())
			require.Equal(c.t, isRespelled, isConfirmed())

			original := slices.Clone(c.members)
			c.crash(original...)
			for index, member := range original {
				c.members[index] = c.addMachine(member.Name, member.disk.clone())
			}
			c.start(original...)
			restartWithListenAddresses()
			c.checkConvergence()
			require.False(c.t, isConfirmed())
			if err := c.runSetAddresses(); isRespelled {
				require.ErrorContains(c.t, err, "answers at its previous address")
			} else {
				require.NoError(c.t, err)
			}
			require.False(c.t, isConfirmed())
		})
	}
}

func TestMemberWithAListenAddressInItsOwnJoinMoves(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		restartWithListenAddress := func(index int) {
			member := c.members[index]
			member.join = c.listPeers()
			member.join[index].Address = "0.0.0.0"
			c.restart(member)
		}
		c.crash(c.members...)
		for index, member := range c.members {
			member.disk = newTestDisk()
			restartWithListenAddress(index)
		}
		clear(c.acknowledged)
		require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.listPeers()))
		for index := range c.members {
			previous := c.members[index]
			c.separate(previous)
			c.members[index] = c.addMachine(previous.Name, newTestDisk())
			c.healExcept(previous)
			restartWithListenAddress(index)
			require.NoError(c.t, c.runSetAddresses())
			c.commitCommands(c.members[index], 1)
			c.network.Heal()
			c.requireNoCommit(previous)
			c.checkConvergence()
			c.crash(previous)
		}
	})
}

func TestSetAddressesDoesNotConfirmAMoveBesideThePreviousQuorum(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		require.NoError(c.t, c.runSetAddresses())
		previous := slices.Clone(c.members)
		c.crash(previous...)
		for index, member := range previous {
			c.members[index] = c.addMachine(member.Name, member.disk.clone())
		}
		c.start(previous...)
		c.restartWithCurrentJoin(c.members...)
		c.checkConvergence()
		c.waitUntil("the previous processes answer", func() bool { return c.checkRead(previous[0].node) })
		require.ErrorContains(c.t, c.runSetAddresses(), "has a quorum at its previous address")
		require.False(c.t, c.members[0].node.IsConfirmed(c.listPeers()))
		c.crash(previous...)
		require.NoError(c.t, c.runSetAddresses())
		require.True(c.t, c.members[0].node.IsConfirmed(c.listPeers()))
	})
}

func TestColdCopyStartsWithAFormerAddressOfItsOriginal(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		c.crash(c.members[2])
		former := c.replaceMachine(2, newTestDisk())
		require.NoError(c.t, c.runSetAddresses())
		c.checkConvergence()
		original := c.members
		c.crash(original...)
		former.disk = original[2].disk.clone()
		c.members = []*testMachine{c.addMachine("c0", original[0].disk.clone()), c.addMachine("c1", original[1].disk.clone()), former}
		c.start(original...)
		c.restartWithCurrentJoin(c.members...)
		c.checkConvergence()
		c.members = original
		c.checkConvergence()
	})
}

func TestChangeOfMembersFindsARemovedMemberWithoutAddressFiles(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		removed := c.members[2]
		c.crash(c.members...)
		for _, member := range c.members {
			require.NoError(c.t, member.disk.fs.Remove("/data/"+addressFileName))
		}
		c.resizeMembers(2)
		c.restartWithCurrentJoin(c.members...)
		c.start(removed)
		c.waitUntil("the change succeeds", func() bool { return c.runChangeMembers() == nil })
		c.checkConvergence()
	})
}

func TestDamagedAddressFileCostsNoState(t *testing.T) {
	runMovingCluster(t, 1, 1, func(c *movingCluster) {
		c.crash(c.members...)
		require.True(c.t, c.members[0].disk.fs.DamageFile(c.random, "/data/"+addressFileName, vfstest.DamageBitFlip))
		c.start(c.members...)
		c.checkConvergence()
	})
}

// c1 keeps the directory of two members, whose half it is.
func TestChangeOfMembersDoesNotTrustAnOutdatedList(t *testing.T) {
	runMovingCluster(t, 2, 1, func(c *movingCluster) {
		c.crash(c.members...)
		outdatedDisk := c.members[1].disk.clone()
		c.resizeMembers(3)
		c.restartWithCurrentJoin(c.members...)
		require.NoError(c.t, c.runRecover())
		c.commitCommands(c.members[0], 3)

		c.crash(c.members...)
		c.members[1].disk = outdatedDisk
		c.resizeMembers(5)
		c.restartWithCurrentJoin(c.members[1], c.members[3], c.members[4])
		require.ErrorContains(c.t, c.runRecover(), `["c0" "c2"] did not answer`)
		c.restartWithCurrentJoin(c.members...)
		require.NoError(c.t, c.runRecover())
		c.checkConvergence()
	})
}

func TestChangeOfMembersKeepsCommitsThatOnlyARemovedMemberHolds(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		stale, rolledBack, removed := c.members[0], c.members[1], c.members[2]
		backup := rolledBack.disk.clone()
		c.crash(stale)
		c.commitCommands(removed, 30)
		c.crash(c.members...)
		rolledBack.disk = backup
		c.resizeMembers(2)
		c.restartWithCurrentJoin(c.members...)
		require.ErrorContains(c.t, c.runChangeMembers(), `commits that only ["c2"] hold would be lost`)
		require.ErrorContains(c.t, c.runRecover(), "--lost-coordinators c2")
		require.ErrorContains(c.t, c.runRecoverWithout("c1"), "--lost-coordinators c2")
		c.start(removed)
		require.NoError(c.t, c.runChangeMembers())
		c.checkConvergence()
	})
}

func TestChangeOfMembersInAColdCopyIgnoresTheOriginalCluster(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		original := c.members
		c.crash(original...)
		c.members = []*testMachine{c.addMachine("c0", original[0].disk.clone()), c.addMachine("c1", original[1].disk.clone())}
		c.start(original...)
		c.restartWithCurrentJoin(c.members...)
		require.NoError(c.t, c.runRecoverWithout("c2"))
		c.checkConvergence()
		c.members = original
		c.checkConvergence()
	})
}

func TestFailedRecoverLeavesNoQuorumInThePreviousGeneration(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		for _, member := range c.members {
			c.separate(member)
		}
		time.Sleep(simnet.ConnectionTimeout)
		require.Error(c.t, c.runRecover())
		c.network.Heal()
		sourceIndex := slices.IndexFunc(c.members, func(member *testMachine) bool { return member.node.GetStatus().Generation > 0 })
		c.separate(c.members[sourceIndex])
		c.requireNoCommit(c.members...)
		c.network.Heal()
		require.NoError(c.t, c.runRecover())
		c.checkConvergence()
	})
}

// The adoption that would start the generation from the log of c0 may still arrive.
func TestRestartedMembersDoNotResumeBesideAFencedOne(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		for _, member := range c.members {
			c.separate(member)
		}
		time.Sleep(simnet.ConnectionTimeout)
		require.ErrorContains(c.t, c.runInterrupted(2*len(c.members), c.runRecover), "start member")
		c.network.Heal()
		c.restart(c.members[1:]...)
		c.requireNoCommit(c.members...)
		c.restart(c.members[0])
		c.checkConvergence()
	})
}

func TestAddressTablesConvergeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		entries := make([]addressEntry, 6)
		for index := range entries {
			entries[index] = addressTable{}.planMove(fmt.Sprint("c", random.IntN(2)), fmt.Sprint("a", random.IntN(3)), fmt.Sprint("a", random.IntN(3)))
			entries[index].Epoch, entries[index].MoveNumber = 1+random.Uint64N(2), random.Uint64N(3)
			entries[index].IsConfirmed = random.IntN(2) == 0
		}
		expected := addressTable{}.mergeEntries(entries...)
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		left, right := addressTable{}.mergeEntries(entries[:4]...), addressTable{}.mergeEntries(entries[2:]...)
		require.Equal(t, expected.computeDigest(), left.mergeEntries(right.Entries...).computeDigest())
	}
}
