package worker

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

const outdatedWorkersMessage = "these workers have not stored them"

func (c *memberCluster) runSetAddresses() error {
	time.Sleep(10 * time.Second)
	return service.SetAddresses(c.t.Context(), c.admin, c.listMembers())
}

func (c *memberCluster) moveAllMembers() {
	c.commitSnapshot()
	c.stopMembers()
	c.members = c.copyMembers()
	c.startMembers()
}

// respellMembers restarts all members with other addresses of the same machines.
func (c *memberCluster) respellMembers() {
	c.addressSuffix = ".private"
	for _, machine := range c.members {
		c.stopMachine(machine)
		c.startMembers()
		time.Sleep(10 * time.Second)
	}
}

func (c *memberCluster) moveLastMember() {
	last := c.members[len(c.members)-1]
	c.stopMachine(last)
	c.members[len(c.members)-1] = c.copyMachine(last)
	c.startMembers()
}

func TestMajorityMoveStillNeedsAStoppedWorkerAfterARespelling(t *testing.T) {
	runMemberCluster(t, func(c *memberCluster) {
		c.stopWorker()
		c.moveAllMembers()
		require.ErrorContains(c.t, c.runSetAddresses(), outdatedWorkersMessage)
		c.respellMembers()
		require.ErrorContains(c.t, c.runSetAddresses(), outdatedWorkersMessage)
	})
}

func TestMajorityMoveStillNeedsAStoppedWorkerAfterAnotherMove(t *testing.T) {
	runMemberCluster(t, func(c *memberCluster) {
		c.stopWorker()
		c.moveAllMembers()
		require.ErrorContains(c.t, c.runSetAddresses(), outdatedWorkersMessage)
		c.moveLastMember()
		var bug error
		if err := c.runSetAddresses(); err == nil {
			bug = errors.New("the command has succeeded without the worker")
		} else {
			require.ErrorContains(c.t, err, outdatedWorkersMessage)
		}
		knownbug.ExpectFailure(c.t, "has succeeded", bug)
	})
}

func TestMoveOfOneMemberNeedsNoWorkerAfterACompletedMoveAndARespelling(t *testing.T) {
	runMemberCluster(t, func(c *memberCluster) {
		c.moveAllMembers()
		require.NoError(c.t, c.runSetAddresses())
		c.respellMembers()
		c.stopWorker()
		c.moveLastMember()
		knownbug.ExpectFailure(c.t, outdatedWorkersMessage, c.runSetAddresses())
	})
}
