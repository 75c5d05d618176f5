package dispatch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// findOutageOnSlowLink returns the error of a query whose scans outlast timeout, unless that is errcode.Timeout.
// Requests between w0 or w1 and the other workers take delay, and the reply of a driver takes replyDelay.
func findOutageOnSlowLink(t *testing.T, delay, replyDelay, timeout time.Duration) error {
	c := newFilledCluster(t, 12)
	for index := range c.roster.Workers {
		c.startWorkerWithStore(index, blockingStore{})
	}
	c.delayAcrossZones([]string{"w0", "w1"}, delay, replyDelay)
	err := c.runWithTimeout(modeQuery, "", timeout)
	require.Error(t, err)
	if errcode.Get(err) == errcode.Timeout {
		return nil
	}
	return err
}

func TestSlowLinkOfASampledWorkerIsNoOutageDespiteALateReply(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 1400 * time.Millisecond} {
		for _, timeout := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second} {
			clocktest.RunInBubble(t, func(t *testing.T) {
				require.NoError(t, findOutageOnSlowLink(t, delay, 200*time.Millisecond, timeout), "delay %s, timeout %s", delay, timeout)
			})
		}
	}
}

func TestLinkWithARoundTripOfSecondsIsNoOutage(t *testing.T) {
	for _, test := range []struct{ delay, replyDelay, timeout time.Duration }{
		{1400 * time.Millisecond, 0, 1500 * time.Millisecond},
		{2200 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second},
	} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			require.NoError(t, findOutageOnSlowLink(t, test.delay, test.replyDelay, test.timeout))
		})
	}
}

func TestPartitionOfASampledPairNamesItsShardDespiteALateReply(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, pair := newFilledCluster(t, 12), []string{"w0", "w1"}
		c.network.Partition(pair, c.listOtherWorkers(pair...))
		c.delayDriverReplies()
		require.ErrorContains(t, c.runWithTimeout(modeQuery, "", 3*time.Second), "no copy of shards [shard0]")
	})
}

// findTimeoutWithDistantCoordinator returns the error of a query in a partition, unless that is errcode.ShardUnavailable.
func findTimeoutWithDistantCoordinator(t *testing.T, roundTrip, timeout time.Duration) error {
	c := newFilledCluster(t, 12)
	c.partitionHalves()
	c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
		if message.From == "c0" || message.To == "c0" {
			verdict.Delay = roundTrip / 2
		}
		return verdict
	})
	startTime := time.Now()
	err := c.runWithTimeout(modeQuery, "", timeout)
	require.Error(t, err)
	require.Less(t, time.Since(startTime), timeout+time.Second)
	if errcode.Get(err) == errcode.ShardUnavailable {
		return nil
	}
	return err
}

func TestPartitionIsAnOutageForADistantCoordinator(t *testing.T) {
	for timeout := 3 * time.Second; timeout <= 12*time.Second; timeout += time.Second {
		clocktest.RunInBubble(t, func(t *testing.T) {
			require.NoError(t, findTimeoutWithDistantCoordinator(t, 160*time.Millisecond, timeout), "timeout %s", timeout)
		})
	}
}

func TestPartitionIsAnOutageForAShortQueryOfAVeryDistantCoordinator(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		require.NoError(t, findTimeoutWithDistantCoordinator(t, 300*time.Millisecond, 3*time.Second))
	})
}
