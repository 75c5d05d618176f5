package objectstore

import (
	"net/http"
	"strings"
	"sync/atomic"
)

// serverRecorder is an http.RoundTripper that records which product has answered.
type serverRecorder struct {
	transport   *http.Transport
	isSeaweedFS atomic.Bool
}

// RoundTrip implements http.RoundTripper.
func (r *serverRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.transport.RoundTrip(request)
	if err == nil && strings.HasPrefix(response.Header.Get("Server"), "SeaweedFS") {
		r.isSeaweedFS.Store(true)
	}
	return response, err
}
