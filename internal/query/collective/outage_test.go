package collective

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestRoundEndsSoonAfterBothCopiesHaveFailed(t *testing.T) {
	runOnEachTopology(t, 100, func(t *testing.T, c *testCluster, topology string) {
		c.network.Pause("w16")
		c.network.Pause("w17")
		startTime := time.Now()
		stats, err := c.runRound(topology)
		require.Equal(t, &MissingError{Extents: []snapshot.ExtentID{33}}, err)
		require.Equal(t, []snapshot.WorkerID{16, 17}, stats.SilentWorkers)
		require.Less(t, time.Since(startTime), 15*time.Second)
	})
}

func TestParentThatIsCutOffFromBothCopiesIsReplaced(t *testing.T) {
	runOnEachTopology(t, 100, func(t *testing.T, c *testCluster, topology string) {
		c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
			if message.From == "w10" && slices.Contains([]string{"w11", "w12"}, message.To) {
				verdict.Delay = time.Hour
			}
			// No parent below the root may hedge.
			verdict.Drop = message.Method == methodHedge
			return verdict
		})
		_, err := c.runRound(topology)
		require.NoError(t, err)
	})
}

func TestExtentOfASilentWorkerIsReadBesideALostOne(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		c.workers[5].lostExtent = 11
		c.network.Pause("w7")
		_, err := c.runRound(topology)
		require.NoError(t, err)
	})
}

func TestConcurrentRoundsEachIsolateMissingExtents(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 16)
		c.workers[5].lostExtent, c.workers[6].lostExtent = 12, 11
		root := c.workers[0].node.StartQuery(c.directory, Health{}, time.Time{})
		defer root.Close()
		var rounds sync.WaitGroup
		for label := range byte(2) {
			rounds.Go(func() {
				_, _, err := root.Reduce(t.Context(), c.parts, []byte{label, 2}, false)
				assert.NoError(t, err)
			})
		}
		rounds.Wait()
	})
}
