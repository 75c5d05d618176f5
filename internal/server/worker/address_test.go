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
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestSecondProcessOfACoordinatorFormsNoSecondQuorum(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &splitCluster{t: t, network: simnet.New(1)}
		defer c.network.Close()
		members := []rpc.Peer{{Name: "c0", Address: "old"}, {Name: "c1", Address: "c1"}, {Name: "c2", Address: "c2"}}
		coordinators := make([]*service.Service, len(members))
		for index := range members {
			coordinators[index] = c.startCoordinator(members, index, vfstest.NewMemory(), new(kvtest.Memory))
			defer coordinators[index].Close()
		}
		require.NoError(t, consensus.Initialize(t.Context(), c.listen("admin", new(rpc.Mux)), members))

		// To c1, this looks like the move of a dead member.
		c.network.Partition([]string{"old"}, []string{"c1"})
		members = slices.Clone(members)
		members[0].Address = "new"
		defer c.startCoordinator(members, 0, vfstest.NewMemory(), new(kvtest.Memory)).Close()
		require.ErrorContains(t, consensus.SetAddresses(t.Context(), c.listen("admin", new(rpc.Mux)), members), "answers at its previous address old")
		time.Sleep(20 * time.Second)
		c.network.Partition([]string{"new", "c1"}, []string{"old", "c2"})
		time.Sleep(20 * time.Second)

		createTable := func(coordinator *service.Service) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := coordinator.CreateTable(ctx, tableName, logformat.AccessLogColumns, schema.Layout{}, false)
			return err
		}
		require.NoError(t, createTable(coordinators[2]))
		require.Error(t, createTable(coordinators[1]), "both sides of the partition have committed")
	})
}
