package dispatch_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
)

// exporterName is the endpoint of a dispatcher that is on the same side of each partition as the worker w1.
const exporterName = "exporter"

// runOnExporters calls check for clusters of several sizes whose dispatcher runs on a worker, with several timeouts.
func runOnExporters(t *testing.T, workerCounts []int, check func(t *testing.T, c *testCluster, timeout time.Duration)) {
	for _, workerCount := range workerCounts {
		for _, timeout := range []time.Duration{time.Second, 3 * time.Second, 7 * time.Second, 11 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("%d workers, timeout %s", workerCount, timeout), func(t *testing.T) {
				clocktest.RunInBubble(t, func(t *testing.T) {
					c := newFilledCluster(t, workerCount)
					relay := c.network.Listen("c1", new(rpc.Mux))
					c.dispatcher = dispatch.New(dispatch.Config{
						Transport: c.network.Listen(exporterName, new(rpc.Mux)), GetRoster: func() *snapshot.Roster { return c.roster },
						RelayProbe: func(ctx context.Context, probe *dispatch.RelayedProbe) (*driver.PingPeersReply, error) {
							return driver.PingPeers.Call(ctx, relay, probe.Source, &probe.Request)
						},
					})
					check(t, c, timeout)
				})
			})
		}
	}
}

func (c *testCluster) isolateExporter(workers ...string) {
	c.network.Partition(append([]string{exporterName}, workers...), c.listOtherWorkers(workers...))
}

func (c *testCluster) requireErrorWithin(timeout, maxDuration time.Duration, expectedCode errcode.Code) {
	startTime := time.Now()
	err := c.runWithTimeout(modeQuery, "", timeout)
	require.Equal(c.t, expectedCode, errcode.Get(err), err)
	require.Less(c.t, time.Since(startTime), maxDuration)
}

func TestIsolatedExporterReportsItsIsolation(t *testing.T) {
	runOnExporters(t, []int{3, 4, 10, 100}, func(_ *testing.T, c *testCluster, timeout time.Duration) {
		c.isolateExporter("w1")
		for range 2 {
			c.requireErrorWithin(timeout, min(timeout+3*time.Second, 20*time.Second), errcode.Unreachable)
		}
	})
}

func TestOutageDoesNotExpireDuringItsVerification(t *testing.T) {
	for timeout := 5 * time.Second; timeout <= 8*time.Second; timeout += time.Second / 4 {
		t.Run(timeout.String(), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				// The probe of the second query finds the outage from w1, and the next one waits for its source.
				c := newFilledCluster(t, 4)
				c.dispatcher = c.startCoordinator(exporterName)
				c.isolateExporter("w1")
				for range 2 {
					c.requireErrorWithin(timeout, timeout+time.Second, errcode.ShardUnavailable)
				}
			})
		})
	}
}

func TestIsolatedExporterWithAllShardsAnswers(t *testing.T) {
	runOnExporters(t, []int{2}, func(_ *testing.T, c *testCluster, _ time.Duration) {
		c.isolateExporter("w1")
		c.requireExact(modeQuery)
	})
}

func TestExporterReportsARealOutage(t *testing.T) {
	stopReplicas := func(c *testCluster) {
		c.network.Partition([]string{"w2", "w3"}, append(c.listOtherWorkers("w2", "w3"), exporterName, "c1"))
	}
	for name, injectFault := range map[string]func(*testCluster){
		"silent replicas":               stopReplicas,
		"silent replicas and isolation": func(c *testCluster) { stopReplicas(c); c.isolateExporter("w1") },
		"no side has all shards":        func(c *testCluster) { c.isolateExporter("w0", "w1") },
	} {
		t.Run(name, func(t *testing.T) {
			runOnExporters(t, []int{4, 10}, func(_ *testing.T, c *testCluster, timeout time.Duration) {
				injectFault(c)
				c.requireErrorWithin(timeout, timeout+3*time.Second, errcode.ShardUnavailable)
			})
		})
	}
}
