package hungdisk

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// coordinatorTimeLimit is the time after which the manual promises that a coordinator with a hung disk refuses statements.
const coordinatorTimeLimit = 10 * time.Second

// coordinatorCallKinds has the calls of a running member on its log, and on its state.
var coordinatorCallKinds = []string{
	"FS.Create", "FS.Rename", "FS.Remove", "FS.SyncDirectory", "File.Write", "File.Sync", "File.Close",
	"State.Create", "State.Open", "State.Remove", "State.ReadAt", "State.Stat", "State.Write", "State.Sync", "State.SyncData", "State.Close",
}

func TestCoordinatorNoticesEachKindOfHungCall(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	for _, role := range []consensus.Role{consensus.Leader, consensus.Follower} {
		for _, kind := range coordinatorCallKinds {
			t.Run(fmt.Sprint(role, "/", kind), func(t *testing.T) {
				runCluster(t, 3, 2, func(c *cluster) { c.checkHungCoordinator(role, kind) })
			})
		}
	}
}

// pendingStatements has the start time of each statement without a reply, by a unique pointer.
type pendingStatements struct{ startTimes sync.Map }

func (p *pendingStatements) hasStatementSince(startTime time.Time) (hasStatement bool) {
	for key := range p.startTimes.Range {
		hasStatement = hasStatement || key.(*time.Time).Before(startTime)
	}
	return hasStatement
}

// startCoordinatorLoad makes all members commit, and node read new and old snapshots.
func (c *cluster) startCoordinatorLoad(node *coordinator.Coordinator) *pendingStatements {
	require.NoError(c.t, c.writeBatch("requests", "first", 700))
	first, err := c.executeStatement(node, "SELECT count(*) FROM requests", "", time.Minute)
	require.NoError(c.t, err)
	pending := new(pendingStatements)
	c.startClient(200*time.Millisecond, func(int) { _ = c.writeBatch("requests", "live", 1) })
	for _, snapshot := range []string{"", fmt.Sprint(first.Snapshot)} {
		c.startClient(time.Second, func(int) {
			startTime := new(time.Now())
			pending.startTimes.Store(startTime, nil)
			defer pending.startTimes.Delete(startTime)
			_, _ = c.sumSizes(node, snapshot, statementTimeout)
		})
	}
	time.Sleep(5 * time.Second)
	return pending
}

func (c *cluster) findCoordinator(role consensus.Role) (index int) {
	c.waitUntil(time.Now().Add(time.Minute), "a coordinator has the role", func() bool {
		index = slices.IndexFunc(c.Coordinators, func(node *coordinator.Coordinator) bool { return node.GetCatalog().GetConsensusStatus().Role == role })
		return index >= 0
	})
	return index
}

func (c *cluster) waitForSum(node *coordinator.Coordinator, description string) {
	c.waitUntil(time.Now().Add(30*time.Second), description, func() bool {
		sum, _ := c.sumSizes(node, "", statementTimeout)
		return sum == "700" && node.CheckReady() == nil
	})
}

func (c *cluster) checkHungCoordinator(role consensus.Role, kind string) {
	index := c.findCoordinator(role)
	node, fault := c.Coordinators[index], c.faults[c.Members[index].Name]
	pending := c.startCoordinatorLoad(node)
	fault.hangCalls(kind, "")
	time.Sleep(time.Until(c.waitForHang(fault).Add(coordinatorTimeLimit + time.Millisecond)))

	require.Error(c.t, node.CheckReady())
	require.False(c.t, pending.hasStatementSince(time.Now().Add(-statementTimeout)), "a statement runs beyond its timeout")
	_, err := c.sumSizes(node, "", statementTimeout)
	require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
	node.GetCatalog().GetStateBytes() // The metrics must not wait either.
	c.waitForSum(c.Coordinators[(index+1)%len(c.Coordinators)], "another coordinator answers")

	fault.resumeCalls()
	c.waitForSum(node, "the coordinator has recovered")
}

func TestCoordinatorWithASlowDiskStaysReady(t *testing.T) {
	runCluster(t, 1, 2, func(c *cluster) {
		c.startCoordinatorLoad(c.Coordinators[0])
		c.faults["c0"].setDelay(4 * time.Second)
		for range 60 {
			time.Sleep(time.Second)
			require.Equal(c.t, consensus.Leader, c.Coordinators[0].GetCatalog().GetConsensusStatus().Role)
		}
	})
}
