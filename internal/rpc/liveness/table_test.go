package liveness

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/rpc"
)

const tableTimeout = 250 * time.Millisecond

// tableTest has one peer, whose probes take roundTrip. A negative one is an error.
type tableTest struct {
	t                     *testing.T
	table                 *Table
	roundTrip, probeCount atomic.Int64
}

func runTableTest(t *testing.T, roundTrip time.Duration, test func(*tableTest)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &tableTest{t: t}
		c.roundTrip.Store(int64(roundTrip))
		c.table = NewTable(func(context.Context, rpc.Peer) error {
			if c.probeCount.Add(1); c.roundTrip.Load() < 0 {
				return errors.New("connection refused")
			}
			return clock.Sleep(t.Context(), time.Duration(c.roundTrip.Load()))
		})
		test(c)
	})
}

func (c *tableTest) requireState(since time.Time, expected State, expectedWait time.Duration) {
	c.t.Helper()
	startTime := time.Now()
	require.Equal(c.t, []State{expected}, c.table.ProbePeers(c.t.Context(), []rpc.Peer{{Name: "w0"}}, since, tableTimeout))
	require.Equal(c.t, expectedWait, time.Since(startTime))
}

func TestCallersShareOneProbeOfASilentPeer(t *testing.T) {
	runTableTest(t, time.Hour, func(c *tableTest) {
		c.requireState(time.Now(), Silent, tableTimeout)
		c.requireState(time.Now(), Silent, 0)
		time.Sleep(FailureAge - tableTimeout)
		c.requireState(time.Now(), Failed, 0)
		require.EqualValues(c.t, 1, c.probeCount.Load())
	})
}

func TestLateAnswerShowsThatALinkIsOnlySlow(t *testing.T) {
	runTableTest(t, 2*FailureAge, func(c *tableTest) {
		c.requireState(time.Now(), Silent, tableTimeout)
		time.Sleep(2 * FailureAge)
		c.requireState(time.Now(), Lagging, tableTimeout)
		time.Sleep(FailureAge)
		c.requireState(time.Now(), Lagging, 0)
	})
}

func TestAnswerIsReusedButAnErrorIsNot(t *testing.T) {
	runTableTest(t, -1, func(c *tableTest) {
		since := time.Now()
		c.requireState(since, Failed, 0)
		c.roundTrip.Store(int64(time.Millisecond))
		c.requireState(since, Responsive, time.Millisecond)
		c.requireState(since, Responsive, 0)
		c.requireState(time.Now(), Responsive, time.Millisecond)
	})
}
