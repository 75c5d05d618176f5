package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// newSlowFailureHandler works on each request for twice DefaultRetryTimeout, and fails the first failureCount.
func newSlowFailureHandler(failureCount int, fail http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/healthz" {
			time.Sleep(2 * DefaultRetryTimeout)
			if failureCount--; failureCount >= 0 {
				fail(writer, request)
				return
			}
		}
		replyOK(writer, request)
	}
}

func TestRetryTimeoutRestartsAfterAnInterruptedAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		fail                           http.HandlerFunc
		failureCount, expectedAttempts int
	}{
		"rolling restart":     {newErrorHandler(http.StatusBadGateway, ""), 5, 6},
		"endless restarts":    {newErrorHandler(http.StatusBadGateway, ""), 100, maxInterruptions + 1},
		"refusal of the node": {newErrorHandler(http.StatusServiceUnavailable, "disk_unavailable"), 100, 2},
	} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			client, network := newFakeClient(t, map[string]http.HandlerFunc{"proxy": newSlowFailureHandler(test.failureCount, test.fail)}, "http://proxy")
			_, err := client.BackUp(t.Context(), BackupRequest{})
			require.Len(t, network.requests, test.expectedAttempts, name)
			require.Equal(t, test.expectedAttempts > test.failureCount, err == nil, name)
		})
	}
}
