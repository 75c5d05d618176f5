package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
)

// timeoutTransport fails every call with a timeout.
type timeoutTransport struct{ isBusy bool }

func (t timeoutTransport) Call(ctx context.Context, _ rpc.Peer, _ rpc.Lane, _ rpc.Method, _ []byte) ([]byte, error) {
	if meter := rpc.GetMeter(ctx); meter != nil {
		meter.HasBusyConnection.Store(t.isBusy)
	}
	return nil, context.DeadlineExceeded
}

func TestWorkerThatSendsALargeReplyIsReachable(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		service := &Service{config: Config{Consensus: consensus.Config{Transport: timeoutTransport{isBusy}}}}
		require.Equal(t, isBusy, service.checkAddress(t.Context(), rpc.Peer{Name: "w0"}) == nil)
	}
}
