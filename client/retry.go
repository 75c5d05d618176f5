package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	// A node is probed after each probeInterval without a response. A paused
	// node is thus abandoned after probeInterval + initialProbeTimeout, while
	// a slow query or upload on a live node is never interrupted.
	probeInterval       = 500 * time.Millisecond
	initialProbeTimeout = time.Second
	maxProbeTimeout     = 16 * time.Second

	initialBackoff = 20 * time.Millisecond
	maxBackoff     = 500 * time.Millisecond

	// maxInterruptions allows for two rolling restarts of five coordinators during one request.
	maxInterruptions = 10
)

var errUnresponsive = errors.New("node does not answer GET /healthz")

// request is an HTTP request that can be sent any number of times.
type request struct {
	method string
	// target is the path and the query string.
	target string
	header http.Header
	body   []byte
	// result receives the body of a successful response: as is if it is a *[]byte, else decoded from JSON.
	result any
	// readResponse, if set, reads a successful response instead.
	readResponse func(*http.Response) error
	// probeTimeout doubles whenever it expires, so that a request still
	// completes when every node is slow.
	probeTimeout time.Duration
}

// redirectError is the 307 with which a coordinator names a worker.
type redirectError struct{ workerURL string }

func (e *redirectError) Error() string { return "unexpected redirect to " + e.workerURL }

// interruptedError ends an attempt on which a live node had been working when it stopped or was cut off.
type interruptedError struct{ error }

func (e interruptedError) Unwrap() error { return e.error }

// progressError ends an attempt that has delivered a new part of the result, so any number of them is no endless loop.
type progressError struct{ error }

func (e progressError) Unwrap() error { return e.error }

// isNodeLoss reports whether err says that the node went away, and not that it refused the request.
func isNodeLoss(err error) bool {
	nodeError, isReply := errors.AsType[*Error](err)
	return !isReply || nodeError.StatusCode == http.StatusBadGateway || nodeError.Code == "canceled" || nodeError.Code == "unreachable"
}

// retry calls attempt on one server after another until it succeeds, fails
// with an error that isRetryable rejects, or RetryTimeout expires. The time for which a node
// worked on the request was no outage, so RetryTimeout starts again after an interruptedError or a progressError.
func (c *Client) retry(ctx context.Context, isRetryable func(error) bool, attempt func(server string) error) error {
	var deadline time.Time
	backoff, interruptionCount := initialBackoff, 0
	for attemptCount := 1; ; attemptCount++ {
		index := c.serverIndex.Load()
		err := attempt(c.config.Servers[index%uint64(len(c.config.Servers))])
		if err == nil || ctx.Err() != nil || !isRetryable(err) {
			return err
		}
		c.serverIndex.CompareAndSwap(index, index+1)
		if _, hasProgressed := errors.AsType[progressError](err); hasProgressed {
			attemptCount, interruptionCount, backoff = 1, 0, initialBackoff
		} else if _, isInterrupted := errors.AsType[interruptedError](err); isInterrupted && interruptionCount < maxInterruptions {
			attemptCount, interruptionCount = 1, interruptionCount+1
		}
		if attemptCount == 1 {
			deadline = time.Now().Add(c.config.RetryTimeout)
		}
		triedAllServers := attemptCount >= len(c.config.Servers)
		if triedAllServers && time.Now().After(deadline) {
			return err
		}
		if c.config.OnRetry != nil {
			c.config.OnRetry(err)
		}
		if !triedAllServers {
			continue
		}
		if sleepErr := clock.Sleep(ctx, backoff/2+rand.N(backoff/2)); sleepErr != nil {
			return fmt.Errorf("%w; last attempt: %w", sleepErr, err)
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// isTransient reports whether another node, or the same one later, may succeed.
func isTransient(err error) bool {
	if nodeError, ok := errors.AsType[*Error](err); ok {
		switch nodeError.StatusCode {
		case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
			return true
		}
		return false
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isRedirect := errors.AsType[*redirectError](err)
	_, isMalformed := errors.AsType[*json.SyntaxError](err)
	return !isUntrusted && !isRedirect && !isMalformed && !errors.Is(err, http.ErrSchemeMismatch)
}

// send makes one attempt on server, and abandons it if the server stops responding.
func (c *Client) send(ctx context.Context, server string, request *request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	probeTimeout := max(request.probeTimeout, initialProbeTimeout)
	var wasAlive atomic.Bool
	monitor := time.AfterFunc(probeInterval, func() { cancel(c.monitorServer(ctx, server, probeTimeout, &wasAlive)) })
	defer monitor.Stop()

	err := c.roundTrip(ctx, server, request)
	if errors.Is(err, errUnresponsive) {
		request.probeTimeout = min(2*probeTimeout, maxProbeTimeout)
	}
	if err != nil && wasAlive.Load() && isTransient(err) && isNodeLoss(err) {
		return interruptedError{err}
	}
	return err
}

// monitorServer probes server until ctx ends, a probe exceeds probeTimeout or checkReadiness fails. It sets wasAlive once a probe succeeds.
// A refused probe is ignored: a node that shuts down finishes its requests.
func (c *Client) monitorServer(ctx context.Context, server string, probeTimeout time.Duration, wasAlive *atomic.Bool) error {
	for readinessTime := time.Now(); ; {
		err := c.probeServer(ctx, server, "/healthz", probeTimeout)
		if errors.Is(err, errUnresponsive) {
			return errUnresponsive
		} else if err == nil {
			wasAlive.Store(true)
		}
		if time.Since(readinessTime) >= readinessInterval {
			if err := c.checkReadiness(ctx, server, probeTimeout); err != nil {
				return err
			}
			readinessTime = time.Now()
		}
		if err := clock.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

func (c *Client) roundTrip(ctx context.Context, server string, request *request) error {
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, server+request.target, bytes.NewReader(request.body))
	if err != nil {
		return err
	}
	if request.header != nil {
		httpRequest.Header = request.header.Clone()
	}
	if httpRequest.Header.Get(HeaderIdempotencyKey) != "" {
		httpRequest.GetBody = nil // net/http would repeat the request, and hide that its first transmission has an unknown outcome.
	}
	if c.config.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	response, err := c.http.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if request.readResponse != nil && response.StatusCode == http.StatusOK {
		return request.readResponse(response)
	}
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return fmt.Errorf("read the response of %s: %w", server, err)
	case response.StatusCode == http.StatusTemporaryRedirect:
		return decodeRedirect(response)
	case response.StatusCode >= http.StatusMultipleChoices:
		nodeError := decodeError(response.StatusCode, body)
		nodeError.catalogTime, _ = time.Parse(time.RFC3339, response.Header.Get(HeaderCatalogTime)) // Most errors have none.
		return nodeError
	case request.result == nil:
		return nil
	}
	switch result := request.result.(type) {
	case *[]byte:
		*result = body
	case *QueryResponse:
		err = decodeQueryResponse(body, result)
	default:
		err = json.Unmarshal(body, result)
	}
	if err != nil {
		return fmt.Errorf("decode the response of %s: %w", server, err)
	}
	return nil
}

func decodeRedirect(response *http.Response) error {
	location, err := response.Location()
	if err != nil {
		return err
	}
	if response.Request.URL.Scheme == "https" && location.Scheme != "https" {
		return &Error{StatusCode: response.StatusCode, Message: "refused a redirect from HTTPS to " + location.String()}
	}
	return &redirectError{workerURL: location.Scheme + "://" + location.Host}
}
