package service

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
)

// failingTransport fails every call with err, after its connection has received bytesPerCall.
type failingTransport struct {
	err                         error
	bytesPerCall, receivedBytes uint64
}

func (t *failingTransport) Call(context.Context, rpc.Peer, rpc.Lane, rpc.Method, []byte) ([]byte, error) {
	t.receivedBytes += t.bytesPerCall
	return nil, t.err
}

func (t *failingTransport) GetReceivedBytes(rpc.Peer) uint64 { return t.receivedBytes }

func TestWorkerThatSendsALargeReplyIsReachable(t *testing.T) {
	for transport, isReachable := range map[*failingTransport]bool{
		{err: context.DeadlineExceeded, receivedBytes: 100}:                  false,
		{err: context.DeadlineExceeded, receivedBytes: 100, bytesPerCall: 1}: true,
		{err: errors.New("the method has no handler"), bytesPerCall: 50}:     false,
	} {
		service := &Service{config: Config{Consensus: consensus.Config{Transport: transport}}}
		require.Equal(t, isReachable, service.checkAddress(t.Context(), rpc.Peer{Name: "w0"}) == nil, "%+v", transport)
	}
}
