// Package client is the Go client of shardstat's HTTP API, and defines its JSON types.
//
// A Client fails over by itself: a request that meets a dead, paused or
// overloaded node is repeated on the next one. Writes keep their idempotency
// key or request ID across attempts, so a retry never takes effect twice.
package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// DefaultRetryTimeout is the default of Config.RetryTimeout.
const DefaultRetryTimeout = 30 * time.Second

// Config configures a Client.
type Config struct {
	// Servers lists base URLs of coordinators. A Client that only writes
	// batches and reads table definitions may list workers instead.
	Servers []string
	// Token is sent as a bearer token, if set.
	Token string
	// CAFile names a PEM file of the certificate authorities to trust instead of the system's.
	CAFile string
	// RetryTimeout limits the retries of a request, from its first failure or the loss of a node that was working on it. If
	// negative, a request fails once every server has been tried.
	RetryTimeout time.Duration
	// OnRetry, if set, is called with the error of each attempt that is retried.
	OnRetry func(error)
	// Transport replaces the default HTTP transport, and with it CAFile.
	Transport http.RoundTripper
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	http   *http.Client
	// serverIndex, modulo len(config.Servers), selects the server to try first.
	serverIndex atomic.Uint64
	// workerByShard maps a shard name to the base URL that last accepted a batch for it.
	workerByShard sync.Map
}

// New returns a Client. It does not connect.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("the list of server URLs is empty")
	}
	servers := make([]string, len(config.Servers))
	for index, server := range config.Servers {
		servers[index] = strings.TrimRight(strings.TrimSpace(server), "/")
		parsed, err := url.Parse(servers[index])
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("server URL %q is not of the form http://HOST:PORT or https://HOST:PORT", server)
		}
	}
	config.Servers = servers
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	if config.Transport == nil {
		transport, err := newTransport(config.CAFile)
		if err != nil {
			return nil, err
		}
		config.Transport = transport
	}
	return &Client{config: config, http: &http.Client{
		Transport: config.Transport,
		// net/http would drop the token at a redirect and hide which node stalled.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// keepAlive finds the connections that a server has lost without closing them, as in a power loss. Once the server is back it answers
// the health probes, which use another connection, so only a packet on the old one shows that no response will come.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 120}

func newTransport(caFile string) (*http.Transport, error) {
	transport := &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           (&net.Dialer{KeepAliveConfig: keepAlive}).DialContext,
		ForceAttemptHTTP2:     caFile == "",
		MaxIdleConnsPerHost:   64,
		IdleConnTimeout:       time.Minute,
		ExpectContinueTimeout: 5 * time.Second,
	}
	if caFile == "" {
		return transport, nil
	}
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("CA file %q contains no PEM certificate", caFile)
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: pool}
	return transport, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }
