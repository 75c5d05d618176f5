package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
)

func TestLoopbackAddressIsTheOwnEntryOnlyAmongLoopbackAddresses(t *testing.T) {
	for _, address := range []string{"127.0.0.1:7464", "[::1]:7464", "localhost:7464"} {
		own := rpc.Peer{Name: "c1", Address: address}
		require.NoError(t, checkOwnEntry(own, []rpc.Peer{own}))
		require.NoError(t, checkOwnEntry(own, []rpc.Peer{own, {Name: "c2", Address: "127.0.0.2:7464"}}))
		remote := rpc.Peer{Name: "c2", Address: "c2.example:7464"}
		require.ErrorContains(t, checkOwnEntry(own, []rpc.Peer{own, remote}), "pass --listen "+address)
		require.NoError(t, checkOwnEntry(remote, []rpc.Peer{own, remote}), "a local proxy may lead to another coordinator")
	}
}
