package consensus

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/tcp"
)

// tcpMember is a process with the TCP transport, which routes a call for its own name without dialing.
type tcpMember struct {
	node      *Node
	transport *tcp.Transport
}

func (m tcpMember) stopProcess() {
	_ = m.node.Close()
	m.transport.Close()
}

func TestPreviousProcessDoesNotRecordItsAddressOverTCP(t *testing.T) {
	listenOnLoopback := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return listener
	}
	startMember := func(name string, join []rpc.Peer, listener net.Listener) tcpMember {
		mux, disk := new(rpc.Mux), newTestDisk()
		transport := tcp.New(tcp.Config{Cluster: "test", Name: name, Mux: mux})
		node, err := Open(Config{
			Name: name, Members: join, Transport: transport, FS: disk.fs, Directory: "/data", State: disk.state, StateMachine: new(recorder),
		})
		require.NoError(t, err)
		node.Register(mux)
		transport.Serve(listener)
		member := tcpMember{node: node, transport: transport}
		t.Cleanup(member.stopProcess)
		return member
	}
	waitUntil := func(condition func() bool) { require.Eventually(t, condition, time.Minute, 20*time.Millisecond) }
	admin := tcp.New(tcp.Config{Cluster: "test"})
	defer admin.Close()

	var previousJoin []rpc.Peer
	var listeners []net.Listener
	for index, name := range []string{"c0", "c1", "c2"} {
		listeners = append(listeners, listenOnLoopback())
		previousJoin = append(previousJoin, rpc.Peer{Name: name, Address: listeners[index].Addr().String()})
	}
	var members []tcpMember
	for index, peer := range previousJoin {
		members = append(members, startMember(peer.Name, previousJoin, listeners[index]))
	}
	require.NoError(t, Initialize(t.Context(), admin, previousJoin))
	for _, member := range members {
		waitUntil(func() bool { return member.node.WaitForBarrier(t.Context()) == nil })
	}

	// The previous process keeps its port, so the test writes the move to the others without the checks of SetAddresses.
	listener, join := listenOnLoopback(), slices.Clone(previousJoin)
	join[2].Address = listener.Addr().String()
	table := members[0].node.addresses.Load().table
	table = table.mergeEntries(table.moveTo(report{Name: "c2", Members: join}))
	for _, member := range members[:2] {
		require.NoError(t, member.node.mergeAddresses(t.Context(), table))
	}
	moved := startMember("c2", join, listener)
	waitUntil(func() bool { return moved.node.WaitForBarrier(t.Context()) == nil })

	for range 3 {
		_, err := members[2].node.probeWithAddresses(t.Context())
		require.ErrorContains(t, err, "stop that process")
	}
	require.Equal(t, table.findEntry("c2"), members[0].node.addresses.Load().table.findEntry("c2"))
}
