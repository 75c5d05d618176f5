package worker

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestCoordinatorServesAtANewAddressBeforeTheOthersRestart(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &splitCluster{t: t, network: simnet.New(1)}
		defer c.network.Close()
		members := []rpc.Peer{{Name: "c0", Address: "old"}, {Name: "c1", Address: "c1"}, {Name: "c2", Address: "c2"}}
		fs, state := vfstest.NewMemory(), new(kvtest.Memory)
		original := c.startCoordinator(members, 0, fs, state)
		defer c.startCoordinator(members, 1, vfstest.NewMemory(), new(kvtest.Memory)).Close()
		defer c.startCoordinator(members, 2, vfstest.NewMemory(), new(kvtest.Memory)).Close()
		require.NoError(t, consensus.Initialize(t.Context(), c.listen("admin", new(rpc.Mux)), members))
		c.network.Crash("old")
		require.NoError(t, original.Close())

		members = slices.Clone(members)
		members[0].Address = "new"
		moved := c.startCoordinator(members, 0, fs, state)
		defer moved.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := moved.ListTables(ctx)
		knownbug.ExpectFailure(t, "no leader is reachable", err)
	})
}
