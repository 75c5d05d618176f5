package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"
)

// readinessInterval separates the checks of a node's readiness during a request. It outlasts an election.
const readinessInterval = 2 * time.Second

func (c *Client) probeServer(ctx context.Context, server, target string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errUnresponsive)
	defer cancel()
	return c.roundTrip(ctx, server, &request{method: http.MethodGet, target: target})
}

// checkReadiness returns an error if server is not ready while another of Config.Servers is. A coordinator whose disk
// has failed, or any node that is cut off from the leader, holds a request until its timeout.
func (c *Client) checkReadiness(ctx context.Context, server string, timeout time.Duration) error {
	if slices.Equal(c.config.Servers, []string{server}) {
		return nil
	}
	isWaiting := func() bool {
		return GetErrorCode(c.probeServer(ctx, server, "/readyz", timeout)) == "catalog_unavailable"
	}
	isReady := func(other string) bool {
		return other != server && c.probeServer(ctx, other, "/readyz", timeout) == nil
	}
	// The second probe rules out an election that has ended since the first.
	if isWaiting() && slices.ContainsFunc(c.config.Servers, isReady) && isWaiting() {
		return errors.New("node is not ready, and another one is")
	}
	return nil
}
