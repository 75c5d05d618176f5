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
)

// busyTransport receives 1 MB/s from its peer for transferDuration. It fails each call with callErr, or never answers if that is nil.
type busyTransport struct {
	startTime        time.Time
	transferDuration time.Duration
	callErr          error
}

func (b busyTransport) Call(ctx context.Context, _ rpc.Peer, _ rpc.Lane, _ rpc.Method, _ []byte) ([]byte, error) {
	if b.callErr != nil {
		return nil, b.callErr
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (b busyTransport) GetReceivedBytes(rpc.Peer) uint64 {
	return uint64(min(time.Since(b.startTime), b.transferDuration).Microseconds())
}

func TestPeerIsNotSilentWhileItsLargeReplyArrives(t *testing.T) {
	for name, test := range map[string]struct {
		transport busyTransport
		expected  []State
	}{
		"running transfer": {busyTransport{transferDuration: time.Hour}, nil},
		"stopped transfer": {busyTransport{transferDuration: 20 * time.Second}, []State{Silent, Failed}},
		"refused pings":    {busyTransport{transferDuration: time.Hour, callErr: errcode.New(errcode.DiskUnavailable, "stalled")}, []State{Silent, Failed}},
	} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			test.transport.startTime = time.Now()
			watch := NewDetector(test.transport, 1).NewWatch(watchedPeer, time.Now(), DefaultInterval)
			require.Equal(t, test.expected, listStates(t, watch), name)
		})
	}
}

func TestPeerWithALargeReplyIsLaggingOnlyIfItsOwnLinkIsSlow(t *testing.T) {
	// At the peer's rate, a sample takes 33 ms.
	for sampleDuration, expected := range map[time.Duration][]State{time.Millisecond: {Lagging}, 20 * time.Millisecond: nil, time.Hour: nil} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			watch := NewDetector(busyTransport{startTime: time.Now(), transferDuration: time.Hour}, 1).NewWatch(watchedPeer, time.Now(), DefaultInterval)
			sampleCount := 0
			watch.FetchSample = func(ctx context.Context) error {
				sampleCount++
				return clock.Sleep(ctx, sampleDuration)
			}
			require.Equal(t, expected, listStates(t, watch), sampleDuration)
			require.LessOrEqual(t, sampleCount, 4)
		})
	}
}
