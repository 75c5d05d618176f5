package collective

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
)

func requirePeersRoundTrip(t require.TestingT, peers PeerList) (byteCount int) {
	encoded := wire.Marshal(peers)
	var decoded PeerList
	require.NoError(t, wire.Unmarshal(encoded, &decoded))
	require.Equal(t, peers, decoded)
	return len(encoded)
}

func TestPeerListRoundTrips(t *testing.T) {
	text := rapid.StringOf(rapid.RuneFrom([]rune("ab\x00é")))
	peer := rapid.Custom(func(t *rapid.T) rpc.Peer {
		return rpc.Peer{Name: text.Draw(t, "name"), Address: text.Draw(t, "address")}
	})
	rapid.Check(t, func(t *rapid.T) {
		peers := PeerList(rapid.SliceOfN(peer, 1, 50).Draw(t, "peers"))
		requirePeersRoundTrip(t, peers)
	})
}

func TestNumberedPeersTakeUnderThreeBytesEachInAnyOrder(t *testing.T) {
	var peers PeerList
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(1000) {
		peers = append(peers, rpc.Peer{Name: fmt.Sprint("edge-", number), Address: fmt.Sprintf("edge-%d.example.com:7402", number)})
	}
	require.Less(t, requirePeersRoundTrip(t, peers), 3*len(peers))
}

func TestMalformedPeerListIsRefused(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"index past the end":       {1, 2, 0, 0, 0, 0},
		"negative index":           {1, 1, 0, 0, 0, 0},
		"prefix past the previous": {1, 0, 1, 0, 0, 0},
		"truncated":                {1, 0, 0, 0},
	} {
		require.ErrorIs(t, new(PeerList).UnmarshalBinary(wire.Compress(encoded)), wire.ErrMalformed, name)
	}
}
