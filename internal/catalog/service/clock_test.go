package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
)

const day = 24 * time.Hour

// requireTime checks that a new snapshot on every coordinator has the true time plus skew, within maxError.
func (c *testCluster) requireTime(skew, maxError time.Duration) {
	c.t.Helper()
	for _, coordinator := range c.coordinators {
		start := time.Now()
		taken, err := coordinator.GetSnapshot(c.t.Context(), 0)
		require.NoError(c.t, err)
		require.WithinRange(c.t, time.UnixMicro(taken.Time), start.Add(skew-maxError), time.Now().Add(skew+maxError), coordinator.name)
		require.WithinDuration(c.t, time.Now().Add(skew), coordinator.GetTime(), maxError, coordinator.name)
	}
}

func (c *testCluster) setRetention(retention time.Duration) {
	_, err := c.coordinators[0].SetRetention(c.t.Context(), testTable, retention)
	require.NoError(c.t, err)
}

func (c *testCluster) countCurrentRecords() uint64 {
	return countRecords(c.acquireView(c.coordinators[0], 0))
}

func TestOneWrongClockMovesNothing(t *testing.T) {
	for _, skew := range []time.Duration{40 * day, -40 * day} {
		runCluster(t, 1, 2, func(c *testCluster) {
			c.workers[0].writeExtent()
			c.setRetention(30 * day)
			leader := c.findCoordinator(consensus.Leader)
			leader.clockSkew.Store(int64(skew))
			time.Sleep(10 * time.Second)
			c.requireTime(0, 10*time.Millisecond)
			c.stopCoordinator(leader)
			c.startCoordinator(leader)
			c.requireTime(0, 10*time.Millisecond)
			require.EqualValues(c.t, 1, c.countCurrentRecords())

			status := c.getStatus()
			require.True(c.t, status.IsTimeConfirmed)
			for _, member := range status.Coordinators {
				require.Equal(c.t, member.Peer.Name == leader.name, member.ClockSkew.Round(time.Second) == skew)
			}
		})
	}
}

func TestExpiryStopsWithoutAnAgreeingMajority(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		c.workers[0].writeExtent()
		c.setRetention(30 * time.Second)
		for index, coordinator := range c.coordinators {
			coordinator.clockSkew.Store(int64(index+1) * int64(day))
		}
		for _, coordinator := range c.coordinators {
			time.Sleep(15 * time.Second)
			c.stopCoordinator(coordinator)
			c.startCoordinator(coordinator)
			c.requireTime(0, 100*time.Millisecond)
		}
		for _, coordinator := range c.coordinators {
			c.stopCoordinator(coordinator)
		}
		for _, coordinator := range c.coordinators {
			c.startCoordinator(coordinator)
		}
		c.requireTime(0, 5*time.Second) // The outage is not counted.
		require.False(c.t, c.getStatus().IsTimeConfirmed)
		c.workers[0].writeExtent()
		require.EqualValues(c.t, 2, c.countCurrentRecords())

		c.coordinators[0].clockSkew.Store(0)
		c.coordinators[1].clockSkew.Store(0)
		c.waitUntil("the first record expires", func() bool { return c.countCurrentRecords() == 1 })
		time.Sleep(clockReadInterval)
		c.requireTime(0, 10*time.Millisecond)
	})
}

func TestResetTimeUndoesAStepOfAllClocks(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		c.workers[0].writeExtent()
		c.setRetention(30 * day)
		for _, skew := range []time.Duration{40 * day, 0} {
			for _, coordinator := range c.coordinators {
				coordinator.clockSkew.Store(int64(skew))
			}
			time.Sleep(10 * time.Second)
			c.requireTime(40*day, 15*time.Second)
			require.Zero(c.t, c.countCurrentRecords())
		}
		_, err := c.coordinators[1].ResetTime(c.t.Context())
		require.NoError(c.t, err)
		c.requireTime(0, 10*time.Millisecond)
		require.EqualValues(c.t, 1, c.countCurrentRecords())
	})
}

func TestFullDiskEndsTheUndoPeriod(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		require.NoError(c.t, c.coordinators[0].DropTable(c.t.Context(), testTable, false))
		time.Sleep(3 * reclaimInterval)
		require.Len(c.t, c.listHolders(extent, 1), 2)
		c.update(func() {
			clear(c.retained)
			c.workers[1].health = catalog.Health{IsDiskFull: true, Disk: catalog.DiskSpace{TotalBytes: 1 << 30}}
		})
		c.waitForHolders(extent)
		_, err := c.coordinators[0].UndropTable(c.t.Context(), testTable, "")
		require.ErrorContains(c.t, err, "purged")
	})
}
