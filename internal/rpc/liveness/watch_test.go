package liveness

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

var watchedPeer, otherPeer = rpc.Peer{Name: "watched"}, rpc.Peer{Name: "other"}

// runWithPeers delays the answers of each peer by its entry in delays.
func runWithPeers(t *testing.T, delays map[string]time.Duration, test func(*testing.T, *simnet.Network, *Detector)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		network := simnet.New(1)
		defer network.Close()
		network.SetFilter(func(message simnet.Message) simnet.Verdict { return simnet.Verdict{Delay: delays[message.From]} })
		for _, peer := range []rpc.Peer{watchedPeer, otherPeer} {
			mux := new(rpc.Mux)
			NewDetector(network.Listen(peer.Name, mux), 1).Register(mux, nil)
		}
		test(t, network, NewDetector(network.Listen("self", new(rpc.Mux)), 1))
	})
}

func listStates(t *testing.T, watch *Watch) (states []State) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	watch.Run(ctx, func(state State) { states = append(states, state) })
	return states
}

func TestPausedPeerIsSilentThenFailedThenResponsive(t *testing.T) {
	runWithPeers(t, nil, func(t *testing.T, network *simnet.Network, detector *Detector) {
		time.AfterFunc(10*time.Second, func() { network.Pause(watchedPeer.Name) })
		time.AfterFunc(21*time.Second, func() { network.Resume(watchedPeer.Name) })
		require.Equal(t, []State{Silent, Failed, Responsive}, listStates(t, detector.NewWatch(watchedPeer, time.Now(), DefaultInterval)))
	})
}

func TestPeerIsJudgedAgainstTheOthers(t *testing.T) {
	for _, test := range []struct {
		watchedDelay, otherDelay time.Duration
		expected                 []State
	}{
		{3 * time.Second, 2 * time.Second, nil},
		{40 * time.Millisecond, 30 * time.Millisecond, nil},
		{40 * time.Millisecond, time.Millisecond, []State{Lagging}},
		{time.Second, time.Millisecond, []State{Silent, Responsive, Lagging}},
	} {
		delays := map[string]time.Duration{watchedPeer.Name: test.watchedDelay, otherPeer.Name: test.otherDelay}
		runWithPeers(t, delays, func(t *testing.T, _ *simnet.Network, detector *Detector) {
			require.NoError(t, detector.Ping(t.Context(), otherPeer, time.Minute))
			watch := detector.NewWatch(watchedPeer, time.Now(), DefaultInterval)
			watch.Control = otherPeer
			require.Equal(t, test.expected, listStates(t, watch), "%+v", test)
		})
	}
}

func TestLongCallEndsOnlyIfItsPeerStops(t *testing.T) {
	runWithPeers(t, nil, func(t *testing.T, network *simnet.Network, detector *Detector) {
		call := func(ctx context.Context) error { return clock.Sleep(ctx, time.Hour) }
		require.NoError(t, detector.RunWhileAlive(t.Context(), watchedPeer, call))
		network.Pause(watchedPeer.Name)
		startTime := time.Now()
		require.Equal(t, errcode.Unreachable, errcode.Get(detector.RunWhileAlive(t.Context(), watchedPeer, call)))
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

func TestAnswerAfterAPauseDelaysTheVerdictOnAnotherPeerOnlyWhileItIsRecent(t *testing.T) {
	runWithPeers(t, nil, func(t *testing.T, network *simnet.Network, detector *Detector) {
		network.Pause(otherPeer.Name)
		time.AfterFunc(8*time.Second, func() { network.Resume(otherPeer.Name) })
		require.NoError(t, detector.Ping(t.Context(), otherPeer, time.Minute))
		network.Pause(watchedPeer.Name)
		ctx, cancel := context.WithTimeout(t.Context(), sampleLifetime+maxInterval+time.Second)
		defer cancel()
		err := detector.RunWhileAlive(ctx, watchedPeer, func(ctx context.Context) error { return clock.Sleep(ctx, time.Hour) })
		require.Equal(t, errcode.Unreachable, errcode.Get(err))
	})
}
