package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// The headers with which a request other than a batch takes effect at most once, however often it is sent.
const (
	// HeaderRequestID holds a random text that all attempts of a request share. They all get the result of the first.
	HeaderRequestID = "Shardstat-Request-Id"
	// HeaderRequestTime holds the RFC 3339 time of one attempt. A coordinator makes no change for an attempt that is far from its own time.
	HeaderRequestTime = "Shardstat-Request-Time"
	// HeaderCatalogTime holds the coordinator's time in the response to such an attempt.
	HeaderCatalogTime = "Shardstat-Catalog-Time"
)

// maxRequestAge ends the attempts of a request well before the day for which the cluster keeps its result.
const maxRequestAge = 20 * time.Hour

// newIdempotentSender gives request an ID, and returns the function that makes one attempt on a server.
func (c *Client) newIdempotentSender(ctx context.Context, request *request) func(server string) error {
	if request.header == nil {
		request.header = http.Header{}
	}
	request.header.Set(HeaderRequestID, rand.Text())
	startTime := time.Now()
	sendWithTime := func(server string, sendTime time.Time) error {
		// The monotonic clock stops while the machine is suspended, and the wall clock does not.
		if max(time.Since(startTime), time.Since(startTime.Round(0))) > maxRequestAge {
			return &Error{Code: "timeout", Message: fmt.Sprintf("the request got no result within %v, and may have taken effect", maxRequestAge)}
		}
		request.header.Set(HeaderRequestTime, sendTime.UTC().Format(time.RFC3339))
		return c.send(ctx, server, request)
	}
	return func(server string) error {
		err := sendWithTime(server, time.Now())
		if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && !refusal.catalogTime.IsZero() {
			return sendWithTime(server, refusal.catalogTime) // One of the two clocks is wrong.
		}
		return err
	}
}
