package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// enableSilentClose makes closing the socket send neither FIN nor RST, as in a power loss.
func enableSilentClose(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR, 1)
}

func TestQueryIsRepeatedWhenARestartedServerHasLostItsConnection(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	if err := enableSilentClose(descriptor); err != nil {
		t.Skipf("TCP_REPAIR needs CAP_NET_ADMIN: %v", err)
	}
	var queryCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.URL.Path != "/v1/query" || queryCount.Add(1) > 1 {
			_, _ = io.WriteString(writer, "{}")
			return
		}
		connection, _, err := http.NewResponseController(writer).Hijack()
		assert.NoError(t, err)
		socket, err := connection.(*net.TCPConn).SyscallConn()
		assert.NoError(t, err)
		assert.NoError(t, socket.Control(func(descriptor uintptr) {
			// The request must be acknowledged, or its retransmission would reveal the loss.
			assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1))
			assert.NoError(t, enableSilentClose(int(descriptor)))
		}))
		connection.Close()
	}))
	defer server.Close()
	cluster, err := New(Config{Servers: []string{server.URL}})
	require.NoError(t, err)
	defer cluster.Close()

	const defaultKeepAliveIdle = 15 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), defaultKeepAliveIdle-time.Second)
	defer cancel()
	_, err = cluster.Query(ctx, QueryRequest{SQL: "SELECT 1"})
	require.NoError(t, err)
	require.EqualValues(t, 2, queryCount.Load())
}
