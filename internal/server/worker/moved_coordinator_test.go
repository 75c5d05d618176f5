package worker

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestCoordinatorServesAtANewAddressBeforeTheOthersRestart(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &splitCluster{t: t, network: simnet.New(1)}
		defer c.network.Close()
		members := []rpc.Peer{{Name: "c0", Address: "old"}, {Name: "c1", Address: "c1"}, {Name: "c2", Address: "c2"}}
		fs, state := vfstest.NewMemory(), new(kvtest.Memory)
		original := c.startCoordinator(members, 0, fs, state)
		unmoved := c.startCoordinator(members, 1, vfstest.NewMemory(), new(kvtest.Memory))
		defer c.startCoordinator(members, 2, vfstest.NewMemory(), new(kvtest.Memory)).Close()
		admin := c.listen("admin", new(rpc.Mux))
		require.NoError(t, consensus.Initialize(t.Context(), admin, members))
		c.network.Crash("old")
		require.NoError(t, original.Close())

		members = slices.Clone(members)
		members[0].Address = "new"
		require.ErrorContains(t, consensus.SetAddresses(t.Context(), admin, members), "member c0", "nothing runs at the new address")
		moved := c.startCoordinator(members, 0, fs, state)
		defer moved.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, consensus.SetAddresses(ctx, admin, members))
		status, err := unmoved.GetStatus(ctx)
		require.NoError(t, err)
		require.Equal(t, members[0], status.Coordinators[0].Peer)
		_, err = moved.ListTables(ctx)
		require.NoError(t, err)

		// The moved coordinator also counts toward the quorum, so another one can restart.
		c.network.Crash("c1")
		require.NoError(t, unmoved.Close())
		_, err = moved.ListTables(ctx)
		require.NoError(t, err)
	})
}

func (c *splitCluster) startThreeCoordinators() (members []rpc.Peer, coordinators []*service.Service, admin rpc.Transport) {
	members = []rpc.Peer{{Name: "c0", Address: "a0"}, {Name: "c1", Address: "a1"}, {Name: "c2", Address: "a2"}}
	for index := range members {
		coordinator := c.startCoordinator(members, index, vfstest.NewMemory(), new(kvtest.Memory))
		c.t.Cleanup(func() { _ = coordinator.Close() })
		coordinators = append(coordinators, coordinator)
	}
	admin = c.listen("admin", new(rpc.Mux))
	require.NoError(c.t, consensus.Initialize(c.t.Context(), admin, members))
	return members, coordinators, admin
}

func TestMovedCoordinatorCatchesUpWithWhatItsPreviousProcessAcknowledged(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &splitCluster{t: t, network: simnet.New(1)}
		defer c.network.Close()
		members, coordinators, admin := c.startThreeCoordinators()
		_, err := coordinators[0].ListTables(t.Context())
		require.NoError(t, err)

		// The new process has probed the others while the previous one, a follower, still acknowledges entries.
		index := slices.IndexFunc(coordinators, func(s *service.Service) bool { return s.GetConsensusStatus().Role == consensus.Follower })
		previousAddress := members[index].Address
		members = slices.Clone(members)
		members[index].Address = "new"
		moved := c.startCoordinator(members, index, vfstest.NewMemory(), new(kvtest.Memory))
		defer moved.Close()
		require.Eventually(t, func() bool { return strings.Contains(moved.GetConsensusStatus().Reason, "set-addresses") }, time.Minute, time.Millisecond)
		_, err = coordinators[index].CreateTable(t.Context(), tableName, logformat.AccessLogColumns, schema.Layout{}, false)
		require.NoError(t, err)
		c.network.Crash(previousAddress)

		require.NoError(t, consensus.SetAddresses(t.Context(), admin, members))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = moved.GetTable(ctx, tableName)
		require.NoError(t, err)
	})
}

// The command makes nine calls: three probes, three checks and three changes.
func TestInterruptedSetAddressesLosesNoCommitAndCanBeRepeated(t *testing.T) {
	for completedCount := range int64(9) {
		for movedIndex := range 3 {
			t.Run(fmt.Sprintf("calls=%d,moved=%d", completedCount, movedIndex), func(t *testing.T) {
				clocktest.RunInBubble(t, func(t *testing.T) { interruptSetAddresses(t, completedCount, movedIndex) })
			})
		}
	}
}

func interruptSetAddresses(t *testing.T, completedCount int64, movedIndex int) {
	c := &splitCluster{t: t, network: simnet.New(1)}
	defer c.network.Close()
	members, coordinators, admin := c.startThreeCoordinators()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	createTable := func(through *service.Service, name string) {
		_, err := through.CreateTable(ctx, name, logformat.AccessLogColumns, schema.Layout{}, false)
		require.NoError(t, err, name)
	}
	createTable(coordinators[movedIndex], "before")
	c.network.Crash(members[movedIndex].Address)
	members = slices.Clone(members)
	members[movedIndex].Address = "new"
	moved := c.startCoordinator(members, movedIndex, vfstest.NewMemory(), new(kvtest.Memory))
	defer moved.Close()

	var callCount atomic.Int64
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
		return simnet.Verdict{Drop: message.From == "admin" && callCount.Add(1) > completedCount}
	})
	interruptedContext, cancelInterrupted := context.WithTimeout(ctx, time.Minute)
	defer cancelInterrupted()
	require.Error(t, consensus.SetAddresses(interruptedContext, admin, members))
	c.network.SetFilter(nil)
	otherIndex := slices.IndexFunc(members, func(member rpc.Peer) bool { return member.Address != "new" })
	createTable(coordinators[otherIndex], "between")

	require.NoError(t, consensus.SetAddresses(ctx, admin, members))
	createTable(moved, "after")
	c.network.Crash(members[otherIndex].Address)
	for _, name := range []string{"before", "between", "after"} {
		_, err := moved.GetTable(ctx, name)
		require.NoError(t, err, name)
	}
}
