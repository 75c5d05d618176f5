package exporter

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestSlowSubqueryRunsOnce(t *testing.T) {
	const subqueryTime = 5 * time.Minute
	for timeout, expectedCode := range map[time.Duration]errcode.Code{2 * subqueryTime: errcode.Get(nil), subqueryTime / 2: errcode.Timeout} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			network, mux, peer := simnet.New(1), new(rpc.Mux), rpc.Peer{Name: "c0"}
			defer network.Close()
			var runCount atomic.Int64
			locate := func(leader.Caller) (rpc.Peer, bool) { return peer, true }
			BindProcedure.Handle(mux, locate, func(ctx context.Context, statement *Statement) (*Binding, error) {
				runCount.Add(1)
				ctx, cancel := context.WithTimeout(ctx, statement.Timeout)
				defer cancel()
				return &Binding{}, clock.Sleep(ctx, subqueryTime)
			})
			network.Listen(peer.Name, mux)
			transport := network.Listen("w0", new(rpc.Mux))
			_, err := New(transport, leader.NewClient(transport, []rpc.Peer{peer}), nil).Bind(t.Context(), Statement{Timeout: timeout})
			require.Equal(t, expectedCode, errcode.Get(err), err)
			require.EqualValues(t, 1, runCount.Load())
		})
	}
}
