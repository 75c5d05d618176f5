package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/kv"
)

func TestScrubRepairsDamageBeforeACopyNeedsTheState(t *testing.T) {
	runWithFailingMember(t, kv.ErrCorrupt, func(c *testCluster, damaged *testMember) {
		damaged.failing.hasFailingScans.Store(true)
		time.Sleep(firstScrubDelay + 10*scrubStepInterval)
		require.EqualValues(c.t, 1, damaged.failing.discardCount.Load())
		c.restartOn(c.members[1], newTestDisk())
		c.checkConvergence()
	})
}

func TestScrubDiscardsNothingWhileAnotherMemberIsDown(t *testing.T) {
	runWithFailingMember(t, kv.ErrCorrupt, func(c *testCluster, damaged *testMember) {
		c.crash(c.members[1])
		damaged.failing.hasFailingScans.Store(true)
		time.Sleep(firstScrubDelay + 10*scrubStepInterval)
		require.Zero(c.t, damaged.failing.discardCount.Load())
		c.start(c.members[1])
		c.waitUntil("the scrub finds the damage", func() bool { return damaged.failing.discardCount.Load() == 1 })
		c.checkConvergence()
	})
}
