package activity

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func TestCancellationSucceedsOnlyOnceTheWorkerHasSeenIt(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, mux, members := simnet.New(1), new(rpc.Mux), []rpc.Peer{{Name: "c1"}}
		defer network.Close()
		registry := NewRegistry(Config{
			Self: "c1", ListMembers: func() []rpc.Peer { return members }, Transport: network.Listen("c1", mux), Logger: slog.New(slog.DiscardHandler),
		}, mux)
		registry.ServeReports(mux, func(leader.Caller) (rpc.Peer, bool) { return members[0], true }, func(catalog.RequestID, snapshot.ID) {})
		coordinators := leader.NewClient(network.Listen("w1", new(rpc.Mux)), members)
		ctx, finish := StartRemote(t.Context(), coordinators, auth.User{}, "SELECT 1", Lease{ID: catalog.NewRequestID()})
		time.Sleep(reportInterval / 2)
		queries, _ := registry.ListQueries(t.Context(), Caller{})
		require.Len(t, queries, 1)

		network.Partition([]string{"w1"}, []string{"c1"})
		require.Equal(t, errcode.Timeout, errcode.Get(registry.CancelQuery(t.Context(), Caller{}, queries[0].ID)))
		require.NoError(t, ctx.Err())
		network.Heal()
		require.NoError(t, registry.CancelQuery(t.Context(), Caller{}, queries[0].ID))
		require.Error(t, ctx.Err())
		require.Equal(t, errcode.Aborted, errcode.Get(finish(context.Canceled)))
	})
}
