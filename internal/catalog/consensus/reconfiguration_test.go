package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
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
			original := c.copyMembers(memberCount)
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
		c.restartInTurn(c.spellPeers(".test"), 3)
		c.restartInTurn(c.spellPeers(""), 3)
	})
}

func TestRollingRestartChangesTheSpellingAgainAfterTheFirstNetworkIsClosed(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		c.restartInTurn(c.spellPeers(".second"), 3)
		c.closedSuffix.Store("")
		c.restartInTurn(c.spellPeers(".third"), 3)
	})
}

func TestRollingRestartChangesTheSpellingWhileOneOfFiveIsDown(t *testing.T) {
	runMovingCluster(t, 5, 1, func(c *movingCluster) {
		c.crash(c.members[4])
		c.restartInTurn(c.spellPeers(".test"), 4)
	})
}

func TestRollingRestartPutsAnInternalAddressInEachOwnJoin(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		for index, member := range c.members {
			c.restartBehindNAT(index)
			c.commitCommands(member, 1)
			c.checkConvergence()
		}
		c.restartInTurn(c.listPeers(), 3)
	})
}

func TestSetAddressesDoesNotConfirmACopyWithOtherMembers(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		original := c.startCopy(2)
		require.NoError(c.t, c.runRecoverWithout("c2"))
		c.checkConvergence()
		c.waitUntil("the original answers", func() bool { return c.checkRead(original[0].node) })
		require.ErrorContains(c.t, c.runSetAddresses(), "has a quorum at its previous address")
		require.False(c.t, c.members[0].node.IsConfirmed(c.listPeers()))
	})
}

func TestListenAddressOfASingleMemberIsNeverConfirmed(t *testing.T) {
	runMovingCluster(t, 1, 1, func(c *movingCluster) {
		member := c.members[0]
		member.join[0].Address = "0.0.0.0:7464"
		c.restart(member)
		c.checkConvergence()
		require.NoError(c.t, c.runSetAddresses())
		require.False(c.t, member.node.IsConfirmed(member.node.ListMembers()))
	})
}

func TestMemberBehindNATMoves(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		c.crash(c.members...)
		for index, member := range c.members {
			member.disk = newTestDisk()
			c.restartBehindNAT(index)
		}
		clear(c.acknowledged)
		require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.listPeers()))
		for index := range c.members {
			previous := c.members[index]
			c.separate(previous)
			c.members[index] = c.addMachine(previous.Name, newTestDisk())
			c.healExcept(previous)
			c.restartBehindNAT(index)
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
		previous := c.startCopy(3)
		c.checkConvergence()
		c.waitUntil("the previous processes answer", func() bool { return c.checkRead(previous[0].node) })
		require.ErrorContains(c.t, c.runSetAddresses(), "has a quorum at its previous address")
		require.False(c.t, c.members[0].node.IsConfirmed(c.listPeers()))
		c.crash(previous...)
		require.NoError(c.t, c.runSetAddresses())
		require.True(c.t, c.members[0].node.IsConfirmed(c.listPeers()))
	})
}

func TestOnlyMovesWithoutAConfirmationInBetweenCountAsAMajority(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		confirmMoves := func(isMajorityExpected bool) {
			for range 2 {
				require.NoError(c.t, c.runSetAddresses())
				isMajority, err := HasMajorityMoved(c.t.Context(), c.admin, c.listPeers())
				require.NoError(c.t, err)
				require.Equal(c.t, isMajorityExpected, isMajority)
			}
			c.checkConvergence()
		}
		moveInTurn := func() {
			for index, member := range c.members {
				c.crash(member)
				c.replaceMachine(index, member.disk)
				confirmMoves(false)
			}
		}
		moveInTurn()
		c.copyMembers(3)
		c.restartWithCurrentJoin(c.members...)
		confirmMoves(true)
		moveInTurn()
	})
}

func TestColdCopyStartsWithAFormerAddressOfItsOriginal(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		c.crash(c.members[2])
		former := c.replaceMachine(2, newTestDisk())
		require.NoError(c.t, c.runSetAddresses())
		c.checkConvergence()
		original := c.copyMembers(2)
		former.disk = original[2].disk.clone()
		c.members = append(c.members, former)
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
		c.removeAddressFiles()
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
		original := c.startCopy(2)
		require.NoError(c.t, c.runRecoverWithout("c2"))
		c.checkConvergence()
		c.members = original
		c.checkConvergence()
	})
}

func TestFailedRecoverLeavesNoQuorumInThePreviousGeneration(t *testing.T) {
	runMovingCluster(t, 3, 1, func(c *movingCluster) {
		c.separateMembers()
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
		c.separateMembers()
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
	drawAddress := func() string { return fmt.Sprint("a", random.IntN(3)) }
	for range 200 {
		entries := make([]addressEntry, 6)
		for index := range entries {
			name := fmt.Sprint("c", random.IntN(2))
			entries[index] = addressTable{}.planMove(report{Name: name, Members: membership{{Name: name, Address: drawAddress()}}}, drawAddress())
			entries[index].Spellings = []string{drawAddress()}
			entries[index].HasMoved = random.IntN(2) == 0
			entries[index].Epoch, entries[index].MoveNumber = 1+random.Uint64N(2), random.Uint64N(3)
			entries[index].ConfirmationNumber = random.Uint64N(3)
		}
		expected := addressTable{}.mergeEntries(entries...)
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		left, right := addressTable{}.mergeEntries(entries[:4]...), addressTable{}.mergeEntries(entries[2:]...)
		require.Equal(t, expected.computeDigest(), left.mergeEntries(right.Entries...).computeDigest())
	}
}
