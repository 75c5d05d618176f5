package leader

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// nameProcedure sleeps for the requested time and returns the leader's name. A negative time is an error.
var nameProcedure = Procedure[time.Duration, string]{Method: 16}

type testCluster struct {
	network                   *simnet.Network
	client                    *Client
	leader                    atomic.Pointer[rpc.Peer]
	requestCount, servedCount atomic.Int64
}

func runCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &testCluster{network: simnet.New(1)}
		defer c.network.Close()
		peers := []rpc.Peer{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}}
		c.leader.Store(&peers[2])
		for _, peer := range peers {
			mux := new(rpc.Mux)
			c.network.Listen(peer.Name, mux)
			locate := func(Caller) (rpc.Peer, bool) {
				c.requestCount.Add(1)
				return *c.leader.Load(), *c.leader.Load() == peer
			}
			nameProcedure.Handle(mux, locate, func(_ context.Context, duration *time.Duration) (*string, error) {
				c.servedCount.Add(1)
				if *duration < 0 {
					return nil, errcode.New(errcode.InvalidInput, "duration %v is negative", *duration)
				}
				time.Sleep(*duration)
				return &peer.Name, nil
			})
		}
		c.client = NewClient(c.network.Listen("worker", new(rpc.Mux)), peers)
		test(t, c)
	})
}

func (c *testCluster) callLeader(t *testing.T, duration time.Duration) string {
	name, err := nameProcedure.Call(t.Context(), c.client, &duration)
	require.NoError(t, err)
	return *name
}

func TestRedirectIsFollowedAndRemembered(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for range 3 {
			require.Equal(t, "c2", c.callLeader(t, 0))
		}
		require.Equal(t, int64(4), c.requestCount.Load())
	})
}

func TestPausedLeaderIsReplacedSoonAfterElection(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const electionTime = time.Second
		c.callLeader(t, 0)
		c.network.Pause("c2")
		time.AfterFunc(electionTime, func() { c.leader.Store(&rpc.Peer{Name: "c1"}) })
		start := time.Now()
		require.Equal(t, "c1", c.callLeader(t, 0))
		require.LessOrEqual(t, time.Since(start), electionTime+hedgeDelay)
	})
}

func TestSlowLeaderGetsNoDuplicate(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.callLeader(t, initialAttemptTimeout-time.Millisecond)
		require.Equal(t, int64(1), c.servedCount.Load())
		require.Equal(t, "c2", c.callLeader(t, 3*initialAttemptTimeout), "the attempt timeout grows")
	})
}

func TestApplicationErrorIsNotRetried(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		_, err := nameProcedure.Call(t.Context(), c.client, new(-time.Second))
		require.Equal(t, errcode.InvalidInput, errcode.Get(err))
		require.Equal(t, int64(1), c.servedCount.Load())
	})
}

func TestDeadLeaderCausesNoBusyLoop(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.network.Crash("c2")
		ctx, cancel := context.WithTimeout(t.Context(), 10*retryDelay)
		defer cancel()
		_, err := nameProcedure.Call(ctx, c.client, new(time.Duration))
		require.Equal(t, errcode.CatalogUnavailable, errcode.Get(err))
		require.LessOrEqual(t, c.requestCount.Load(), int64(22))
	})
}
