package client

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// fakeNetwork routes by host. A host without a handler refuses connections.
type fakeNetwork struct {
	handlers map[string]http.HandlerFunc
	mu       sync.Mutex
	requests []*http.Request
}

func (n *fakeNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/healthz" {
		n.mu.Lock()
		n.requests = append(n.requests, request)
		n.mu.Unlock()
	}
	handler, found := n.handlers[request.URL.Host]
	if !found {
		return nil, errors.New("connection refused")
	}
	recorder := httptest.NewRecorder()
	handler(recorder, request)
	if err := context.Cause(request.Context()); err != nil {
		return nil, err
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func (n *fakeNetwork) listHosts() []string {
	var hosts []string
	for _, request := range n.requests {
		hosts = append(hosts, request.URL.Host)
	}
	return hosts
}

func newFakeClient(t *testing.T, handlers map[string]http.HandlerFunc, servers ...string) (*Client, *fakeNetwork) {
	network := &fakeNetwork{handlers: handlers}
	client, err := New(Config{Servers: servers, Token: "secret", Transport: network})
	require.NoError(t, err)
	return client, network
}

func replyOK(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, `{"snapshot":"7","batch":"1.0"}`)
}

func replyNever(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func newErrorHandler(statusCode int, code string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		_ = json.NewEncoder(writer).Encode(ErrorResponse{Error: &Error{Code: code, Message: code}})
	}
}

func TestQueryMovesOnFromDeadPausedAndLeaderlessCoordinators(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		client, network := newFakeClient(t, map[string]http.HandlerFunc{
			"paused": replyNever, "leaderless": newErrorHandler(503, "catalog_unavailable"), "healthy": replyOK,
		}, "http://dead", "http://paused", "http://leaderless", "http://healthy/")
		start := time.Now()
		for range 2 {
			response, err := client.Query(t.Context(), QueryRequest{})
			require.NoError(t, err)
			require.Equal(t, "7", response.Snapshot)
		}
		require.Equal(t, probeInterval+initialProbeTimeout, time.Since(start))
		require.Equal(t, []string{"dead", "paused", "leaderless", "healthy", "healthy"}, network.listHosts())
	})
}

func TestSlowQueryCompletes(t *testing.T) {
	for probeDuration, expectedAttempts := range map[time.Duration]int{0: 1, 3 * time.Second: 3} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			client, network := newFakeClient(t, map[string]http.HandlerFunc{"slow": func(writer http.ResponseWriter, request *http.Request) {
				duration := time.Minute
				if request.URL.Path == "/healthz" {
					duration = probeDuration
				}
				select {
				case <-time.After(duration):
					replyOK(writer, request)
				case <-request.Context().Done():
				}
			}}, "http://slow")
			_, err := client.Query(t.Context(), QueryRequest{})
			require.NoError(t, err)
			require.Len(t, network.requests, expectedAttempts)
		})
	}
}

func TestFinalErrorsAreNotRetried(t *testing.T) {
	for code, statusCode := range map[string]int{"syntax_error": 400, "expired": 410, "shard_unavailable": 503} {
		client, network := newFakeClient(t, map[string]http.HandlerFunc{"a": newErrorHandler(statusCode, code)}, "http://a", "http://b")
		_, err := client.Query(t.Context(), QueryRequest{})
		require.Equal(t, code, GetErrorCode(err))
		require.Len(t, network.requests, 1)
	}
}

func TestRetriesEndAtRetryTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		client, _ := newFakeClient(t, nil, "http://dead")
		start := time.Now()
		_, err := client.GetStatus(t.Context())
		require.ErrorContains(t, err, "connection refused")
		require.WithinRange(t, time.Now(), start.Add(DefaultRetryTimeout), start.Add(DefaultRetryTimeout+maxBackoff))
	})
}

func TestWriteKeepsKeyAndTokenAcrossRedirectsAndFailover(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		client, network := newFakeClient(t, map[string]http.HandlerFunc{
			"coordinator": func(writer http.ResponseWriter, request *http.Request) {
				worker := "http://paused"
				if request.Header.Get(HeaderAvoidWorker) == worker {
					worker = "http://healthy"
				}
				http.Redirect(writer, request, worker+request.URL.RequestURI(), http.StatusTemporaryRedirect)
			},
			"paused": replyNever, "healthy": replyOK,
		}, "http://coordinator")
		for range 2 {
			response, err := client.WriteBatch(t.Context(), BatchRequest{Table: "a/b", Shard: "s", Quarantine: true})
			require.NoError(t, err)
			require.Equal(t, "1.0", response.Batch)
		}
		require.Equal(t, []string{"coordinator", "paused", "coordinator", "healthy", "healthy"}, network.listHosts())
		firstKey := network.requests[0].Header.Get(HeaderIdempotencyKey)
		for index, request := range network.requests {
			require.Equal(t, index < 4, request.Header.Get(HeaderIdempotencyKey) == firstKey)
			require.Equal(t, "Bearer secret", request.Header.Get("Authorization"))
			require.Equal(t, "/v1/tables/a%2Fb/batches?on_error=quarantine&shard=s", request.URL.RequestURI())
		}
	})
}

func TestRedirectFromHTTPSToHTTPIsRefused(t *testing.T) {
	redirect := http.RedirectHandler("http://worker", http.StatusTemporaryRedirect).ServeHTTP
	client, network := newFakeClient(t, map[string]http.HandlerFunc{"coordinator": redirect}, "https://coordinator")
	_, err := client.WriteBatch(t.Context(), BatchRequest{Table: "t"})
	require.ErrorContains(t, err, "refused a redirect")
	require.Len(t, network.requests, 1)
}

// countingTransport counts the bytes that net/http takes from request bodies.
type countingTransport struct {
	http.RoundTripper
	byteCount atomic.Int64
}

func (c *countingTransport) Write(data []byte) (int, error) {
	c.byteCount.Add(int64(len(data)))
	return len(data), nil
}

func (c *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength > 0 {
		request.Body = io.NopCloser(io.TeeReader(request.Body, c))
	}
	return c.RoundTripper.RoundTrip(request)
}

func TestBatchIsNotSentToTheCoordinator(t *testing.T) {
	worker := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		replyOK(writer, request)
	}))
	defer worker.Close()
	coordinator := httptest.NewServer(http.RedirectHandler(worker.URL, http.StatusTemporaryRedirect))
	defer coordinator.Close()
	transport, err := newTransport("")
	require.NoError(t, err)
	counter := &countingTransport{RoundTripper: transport}
	client, err := New(Config{Servers: []string{coordinator.URL}, Transport: counter})
	require.NoError(t, err)
	_, err = client.WriteBatch(t.Context(), BatchRequest{Table: "t", Body: make([]byte, 100_000)})
	require.NoError(t, err)
	require.EqualValues(t, 100_000, counter.byteCount.Load())
}

func TestCAFile(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(replyOK))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for _, path := range []string{caFile, ""} {
		client, err := New(Config{Servers: []string{server.URL}, CAFile: path, OnRetry: func(err error) { t.Error("retried after", err) }})
		require.NoError(t, err)
		_, err = client.GetStatus(t.Context())
		require.Equal(t, path == caFile, err == nil, "error: %v", err)
	}
}

func TestAnswerDigestSeparatesValues(t *testing.T) {
	digests := map[string]bool{}
	answers := [][][]*string{nil, {{nil}}, {{new("")}}, {{new("a"), new("b")}}, {{new("ab"), new("")}}, {{new("a")}, {new("b")}}}
	for _, rows := range answers {
		digests[ComputeAnswerDigest(rows)] = true
	}
	require.Len(t, digests, len(answers))
}
