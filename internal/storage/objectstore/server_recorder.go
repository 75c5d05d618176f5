package objectstore

import (
	"net/http"
	"strings"
	"sync/atomic"
)

// serverRecorder is an http.RoundTripper that records which product has answered, and each successful response as progress.
type serverRecorder struct {
	transport   http.RoundTripper
	isSeaweedFS atomic.Bool
}

// RoundTrip implements http.RoundTripper.
func (r *serverRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.transport.RoundTrip(request)
	if err == nil && strings.HasPrefix(response.Header.Get("Server"), "SeaweedFS") {
		r.isSeaweedFS.Store(true)
	}
	if err == nil && response.StatusCode == http.StatusOK { // A page of a listing may have no object.
		resetIdleTimer(request.Context())
	}
	return response, err
}
