package activity

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func TestOutageIsRetryableIfTheWorkerDoesNotReachTheLeader(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, mux, peer := simnet.New(1), new(rpc.Mux), rpc.Peer{Name: "c1"}
		defer network.Close()
		reportProcedure.Handle(mux, func(leader.Caller) (rpc.Peer, bool) { return peer, true },
			func(context.Context, *report) (*bool, error) { return new(false), nil })
		network.Listen(peer.Name, mux)
		coordinators := leader.NewClient(network.Listen("w1", new(rpc.Mux)), []rpc.Peer{peer})
		finishStatement := func(err error) error {
			_, finish := StartRemote(t.Context(), coordinators, auth.User{}, "SELECT 1", Lease{ID: catalog.NewRequestID()})
			return finish(err)
		}
		outageErr, inputErr := errcode.New(errcode.ShardUnavailable, "no copy answered"), errcode.New(errcode.InvalidInput, "division by zero")
		for _, err := range []error{nil, inputErr, outageErr, context.DeadlineExceeded} {
			assert.Equal(t, err, finishStatement(err))
		}
		network.Partition([]string{"w1"}, []string{peer.Name})
		for _, err := range []error{nil, inputErr} {
			assert.Equal(t, err, finishStatement(err))
		}
		for _, err := range []error{outageErr, context.DeadlineExceeded} {
			assert.Equal(t, errcode.CatalogUnavailable, errcode.Get(finishStatement(err)), err)
		}
	})
}
