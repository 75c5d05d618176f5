package kafkatest

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// syncProxy corrects librdkafka's mock brokers, which refuse a member's SyncGroup with INVALID_REQUEST if that of the
// group's leader has come first. Kafka returns the member's assignment. On the mock, a shared group can rebalance without end.
type syncProxy struct {
	// proxyByBroker has addresses as responses encode them.
	proxyByBroker map[string][]byte
	// assignments has the leader's assignment for each groupMember.
	assignments sync.Map
}

type groupMember struct {
	group, memberID string
	generation      int32
}

// StartSyncProxy returns the addresses of proxies for brokers, which are IP addresses with ports. They end with the test.
func StartSyncProxy(t testing.TB, brokers []string) (addresses []string) {
	proxy := &syncProxy{proxyByBroker: map[string][]byte{}}
	var listeners []net.Listener
	for _, broker := range brokers {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
		proxy.proxyByBroker[string(encodeAddress(broker))] = encodeAddress(listener.Addr().String())
	}
	for index, listener := range listeners {
		go proxy.acceptClients(listener, brokers[index])
	}
	return addresses
}

func encodeAddress(address string) []byte {
	parsed := netip.MustParseAddrPort(address)
	return kbin.AppendInt32([]byte(parsed.Addr().String()), int32(parsed.Port()))
}

func (p *syncProxy) acceptClients(listener net.Listener, brokerAddress string) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go p.serveClient(client, brokerAddress)
	}
}

// serveClient forwards one request at a time, and so needs a response to each. Producers must not use it.
func (p *syncProxy) serveClient(client net.Conn, brokerAddress string) {
	defer client.Close()
	broker, err := net.Dial("tcp", brokerAddress)
	if err != nil {
		return
	}
	defer broker.Close()
	for err == nil {
		err = p.forwardRequest(client, broker)
	}
}

func (p *syncProxy) forwardRequest(client, broker net.Conn) error {
	request, err := readFrame(client)
	if err != nil {
		return err
	}
	reader := kbin.Reader{Src: request}
	key, version := kmsg.Key(reader.Int16()), reader.Int16()
	syncRequest := kmsg.SyncGroupRequest{Version: version}
	if key == kmsg.SyncGroup {
		reader.Int32()          // The correlation ID.
		reader.NullableString() // The client ID.
		if syncRequest.IsFlexible() {
			kmsg.SkipTags(&reader)
		}
		if err := syncRequest.ReadFrom(reader.Src); err != nil {
			return err
		}
		for _, assigned := range syncRequest.GroupAssignment {
			p.assignments.Store(groupMember{syncRequest.Group, assigned.MemberID, syncRequest.Generation}, assigned.MemberAssignment)
		}
	}
	if _, err := broker.Write(kbin.AppendBytes(nil, request)); err != nil {
		return err
	}
	response, err := readFrame(broker)
	if err != nil {
		return err
	}
	switch key {
	case kmsg.SyncGroup:
		response = p.correctSyncResponse(&syncRequest, response)
	case kmsg.Metadata, kmsg.FindCoordinator:
		for brokerAddress, proxyAddress := range p.proxyByBroker {
			response = bytes.ReplaceAll(response, []byte(brokerAddress), proxyAddress)
		}
	default:
	}
	_, err = client.Write(kbin.AppendBytes(nil, response))
	return err
}

func (p *syncProxy) correctSyncResponse(request *kmsg.SyncGroupRequest, encoded []byte) []byte {
	reader := kbin.Reader{Src: encoded}
	reader.Int32() // The correlation ID.
	if request.IsFlexible() {
		kmsg.SkipTags(&reader)
	}
	header := encoded[:len(encoded)-len(reader.Src)]
	response := kmsg.SyncGroupResponse{Version: request.Version}
	_ = response.ReadFrom(reader.Src) // The mock's refusal has a null assignment after the error code.
	assignment, isAssigned := p.assignments.Load(groupMember{request.Group, request.MemberID, request.Generation})
	if response.ErrorCode != kerr.InvalidRequest.Code || !isAssigned {
		return encoded
	}
	response.ErrorCode, response.MemberAssignment = 0, assignment.([]byte)
	return response.AppendTo(bytes.Clone(header))
}

func readFrame(connection net.Conn) ([]byte, error) {
	var length uint32
	if err := binary.Read(connection, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(connection, frame)
	return frame, err
}
