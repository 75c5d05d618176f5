package tcp

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/link"
	"github.com/shardstat/shardstat/internal/server/pki"
)

const (
	testCluster = "test"

	echoMethod rpc.Method = 96 + iota
	failMethod
	blockMethod
	panicMethod
)

// testServer is a node named "server".
type testServer struct {
	*Transport
	peer rpc.Peer
	// blocked receives the context of each blockMethod handler, which returns when that context ends.
	blocked chan context.Context
}

func serveOn(t testing.TB, listener net.Listener, config Config) *testServer {
	server := &testServer{peer: rpc.Peer{Name: "server", Address: listener.Addr().String()}, blocked: make(chan context.Context, 1)}
	config.Cluster, config.Name, config.Mux, config.Logger = testCluster, server.peer.Name, new(rpc.Mux), slog.New(slog.DiscardHandler)
	config.Mux.Handle(echoMethod, func(_ context.Context, request []byte) ([]byte, error) { return request, nil })
	config.Mux.Handle(failMethod, func(_ context.Context, request []byte) ([]byte, error) {
		return nil, errcode.New(errcode.Conflict, "key %s is taken", request)
	})
	config.Mux.Handle(blockMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
		server.blocked <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	})
	config.Mux.Handle(panicMethod, func(context.Context, []byte) ([]byte, error) { panic("index out of range") })
	server.Transport = New(config)
	server.Serve(listener)
	t.Cleanup(server.Close)
	return server
}

func startServer(t testing.TB, config Config) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return serveOn(t, listener, config)
}

func newClient(t testing.TB, config Config) *Transport {
	if config.Cluster == "" {
		config.Cluster = testCluster
	}
	client := New(config)
	t.Cleanup(client.Close)
	return client
}

func newTLSConfig(t testing.TB) *tls.Config {
	directory := t.TempDir()
	require.NoError(t, pki.Create(directory, nil, time.Hour))
	identity, err := pki.Load(directory)
	require.NoError(t, err)
	return identity.NewPeerConfig()
}

func callEcho(ctx context.Context, client *Transport, peer rpc.Peer, request []byte) error {
	reply, err := client.Call(ctx, peer, rpc.Interactive, echoMethod, request)
	if err == nil && !bytes.Equal(request, reply) {
		return errors.New("reply differs from the request")
	}
	return err
}

func TestConcurrentCallsAreMatchedAndMeteredExactly(t *testing.T) {
	for name, config := range map[string]Config{"plain": {}, "TLS": {TLS: newTLSConfig(t)}, "limited": {Link: link.New(2e9)}} {
		t.Run(name, func(t *testing.T) {
			server, client := startServer(t, Config{TLS: config.TLS}), newClient(t, config)
			require.NoError(t, callEcho(t.Context(), client, server.peer, nil))
			counters := client.config.Link.GetCounters(link.Interactive)
			waitForWriter(client)
			sentBefore, receivedBefore := counters.Sent.Load(), counters.Received.Load()

			meter, source := new(rpc.Meter), rand.NewChaCha8([32]byte{})
			var group errgroup.Group
			for index := range 230 {
				request := make([]byte, rand.New(source).IntN(1<<(index%23)))
				_, _ = source.Read(request)
				group.Go(func() error { return callEcho(rpc.WithMeter(t.Context(), meter), client, server.peer, request) })
			}
			require.NoError(t, group.Wait())
			waitForWriter(client)
			require.Equal(t, counters.Sent.Load()-sentBefore, meter.Sent.Load())
			require.Equal(t, counters.Received.Load()-receivedBefore, meter.Received.Load())
			require.Equal(t, client.GetCounters(Query).Sent.Load(), server.GetCounters(Query).Received.Load())
		})
	}
}

// waitForWriter waits until the link has counted the last write, which can be after its reply has arrived.
func waitForWriter(client *Transport) {
	for _, connection := range client.connections {
		for isIdle := false; !isIdle; runtime.Gosched() {
			connection.outbox.mu.Lock()
			isIdle = connection.outbox.idle
			connection.outbox.mu.Unlock()
		}
	}
}

func TestRemoteAndSelfCallsBehaveAlike(t *testing.T) {
	server := startServer(t, Config{})
	for name, client := range map[string]*Transport{"remote": newClient(t, Config{}), "self": server.Transport} {
		t.Run(name, func(t *testing.T) {
			meter := new(rpc.Meter)
			ctx, cancel := context.WithCancel(rpc.WithMeter(t.Context(), meter))
			defer cancel()
			require.NoError(t, callEcho(ctx, client, server.peer, []byte("request")))
			require.Equal(t, name == "self", meter.Sent.Load() == 0)

			_, err := client.Call(ctx, server.peer, rpc.Bulk, failMethod, []byte("100%d"))
			require.Equal(t, errcode.Conflict, errcode.Get(err))
			require.EqualError(t, err, "key 100%d is taken")
			_, err = client.Call(ctx, server.peer, rpc.Bulk, panicMethod, nil)
			require.Equal(t, errcode.Panicked, errcode.Get(err))
			_, err = client.Call(ctx, server.peer, rpc.Bulk, 1, nil)
			require.Equal(t, errcode.Unreachable, errcode.Get(err))
			_, err = client.Call(ctx, server.peer, rpc.Bulk, echoMethod, make([]byte, MaxMessageBytes+1))
			require.Equal(t, errcode.TooLarge, errcode.Get(err))

			var group sync.WaitGroup
			group.Go(func() { _, err = client.Call(ctx, server.peer, rpc.Interactive, blockMethod, nil) })
			handlerContext := <-server.blocked
			require.Nil(t, rpc.GetMeter(handlerContext))
			cancel()
			group.Wait()
			require.ErrorIs(t, err, context.Canceled)
			<-handlerContext.Done()
		})
	}
}

func TestCancellationAndItsAnswerAreMetered(t *testing.T) {
	server, client, meter := startServer(t, Config{}), newClient(t, Config{}), new(rpc.Meter)
	ctx, cancel := context.WithCancel(rpc.WithMeter(t.Context(), meter))
	go func() {
		<-server.blocked
		cancel()
	}()
	_, err := client.Call(ctx, server.peer, rpc.Interactive, blockMethod, nil)
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, callEcho(t.Context(), client, server.peer, nil)) // Its answer follows the cancellation's.
	require.EqualValues(t, 2*headerBytes, meter.Sent.Load())
	require.Equal(t, server.GetCounters(Query).Sent.Load()-headerBytes, meter.Received.Load())
}

func TestHandshakeRefusesMismatches(t *testing.T) {
	tlsConfig := newTLSConfig(t)
	plain, secured := startServer(t, Config{}), startServer(t, Config{TLS: tlsConfig})
	open, withTokens := startServer(t, Config{ClientAccess: OpenToAll}), startServer(t, Config{ClientAccess: TokensRequired})
	withoutCertificate, withForeignCertificate := tlsConfig.Clone(), tlsConfig.Clone()
	withoutCertificate.Certificates, withForeignCertificate.Certificates = nil, newTLSConfig(t).Certificates
	for name, test := range map[string]struct {
		config          Config
		peer            rpc.Peer
		expectedMessage string
	}{
		"cluster":               {Config{Cluster: "other"}, plain.peer, `cluster "test", expected "other"`},
		"recipient":             {Config{}, rpc.Peer{Name: "w7", Address: plain.peer.Address}, `node "server", expected "w7"`},
		"client without tokens": {Config{ClientAccess: OpenToAll}, withTokens.peer, "--tokens-file"},
		"server without tokens": {Config{ClientAccess: TokensRequired}, open.peer, "--tokens-file"},
		"plain client":          {Config{}, secured.peer, "handshake"},
		"plain server":          {Config{TLS: tlsConfig}, plain.peer, "TLS"},
		"foreign authority":     {Config{TLS: newTLSConfig(t)}, secured.peer, "unknown authority"},
		"no certificate":        {Config{TLS: withoutCertificate}, secured.peer, "unreachable"},
		"foreign certificate":   {Config{TLS: withForeignCertificate}, secured.peer, "unreachable"},
	} {
		err := callEcho(t.Context(), newClient(t, test.config), test.peer, nil)
		require.Equal(t, errcode.Unreachable, errcode.Get(err), name)
		require.ErrorContains(t, err, test.expectedMessage, name)
	}
	require.NoError(t, callEcho(t.Context(), newClient(t, Config{}), rpc.Peer{Address: plain.peer.Address}, nil))
	require.NoError(t, callEcho(t.Context(), newClient(t, Config{}), withTokens.peer, nil))
	require.NoError(t, callEcho(t.Context(), newClient(t, Config{ClientAccess: TokensRequired}), plain.peer, nil))

	_, err := (&stream{reader: bufio.NewReader(bytes.NewBufferString(magic + "\x07"))}).readHandshake()
	require.ErrorContains(t, err, "wire version 7")
}

func TestEveryCorruptedBitIsDetected(t *testing.T) {
	original := frame{id: 7, kind: requestFrame, method: echoMethod, payload: []byte("payload")}
	encoded, _ := original.encode(make([]byte, 64))
	decoded, err := readFrame(bufio.NewReader(bytes.NewReader(encoded)), 64)
	require.NoError(t, err)
	require.Equal(t, original, decoded)
	for bit := range 8 * len(encoded) {
		corrupted := bytes.Clone(encoded)
		corrupted[bit/8] ^= 1 << (bit % 8)
		_, err := readFrame(bufio.NewReader(bytes.NewReader(corrupted)), 64)
		require.Error(t, err, "bit %d", bit)
	}
}

func BenchmarkCall(b *testing.B) {
	for name, config := range map[string]Config{"plain": {}, "TLS": {TLS: newTLSConfig(b)}} {
		server, client := startServer(b, config), newClient(b, config)
		for _, size := range []int{200, 1 << 20} {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				request := make([]byte, size)
				b.SetBytes(2 * int64(size))
				b.ReportAllocs()
				for b.Loop() {
					if err := callEcho(b.Context(), client, server.peer, request); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// BenchmarkLimitedLink times small calls to a node whose 100 Mbit/s link is saturated by 32 bulk senders.
func BenchmarkLimitedLink(b *testing.B) {
	server := startServer(b, Config{Link: link.New(100e6)})
	ctx, cancel := context.WithCancel(b.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	for range 32 {
		sender, request := newClient(b, Config{}), make([]byte, 256<<10)
		senders.Go(func() {
			for ctx.Err() == nil {
				_, _ = sender.Call(ctx, server.peer, rpc.Bulk, echoMethod, request)
			}
		})
	}
	client, request := newClient(b, Config{}), make([]byte, 200)
	for b.Loop() {
		require.NoError(b, callEcho(ctx, client, server.peer, request))
	}
	receivedBytes := server.config.Link.GetCounters(link.Bulk).Received.Load() + server.config.Link.GetCounters(link.Interactive).Received.Load()
	b.ReportMetric(float64(receivedBytes)*8/1e6/b.Elapsed().Seconds(), "Mbit/s")
}
