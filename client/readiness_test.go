package client

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// replyLateWhileNotReady answers a request after a minute.
func replyLateWhileNotReady(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/readyz" {
		newErrorHandler(http.StatusServiceUnavailable, "catalog_unavailable")(writer, request)
	} else if request.URL.Path == "/healthz" || clock.Sleep(request.Context(), time.Minute) == nil {
		replyOK(writer, request)
	}
}

func TestQueryLeavesACoordinatorThatIsNotReadyOnlyForAReadyOne(t *testing.T) {
	for isOtherReady, other := range map[bool]http.HandlerFunc{true: replyOK, false: replyLateWhileNotReady} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			client, _ := newFakeClient(t, map[string]http.HandlerFunc{"faulty": replyLateWhileNotReady, "other": other}, "http://faulty", "http://other")
			start := time.Now()
			_, err := client.Query(t.Context(), QueryRequest{})
			require.NoError(t, err)
			if isOtherReady {
				require.Less(t, time.Since(start), 5*time.Second)
			} else {
				require.Equal(t, time.Minute, time.Since(start))
			}
		})
	}
}

func TestBatchLeavesAWorkerThatIsNotReadyOnlyIfTheCoordinatorIs(t *testing.T) {
	for _, isCoordinatorReady := range []bool{true, false} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			redirectBatch := func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case request.Method == http.MethodGet && !isCoordinatorReady:
					replyLateWhileNotReady(writer, request)
				case request.Method == http.MethodGet:
					replyOK(writer, request)
				case request.Header.Get(HeaderAvoidWorker) == "http://faulty":
					http.Redirect(writer, request, "http://other", http.StatusTemporaryRedirect)
				default:
					http.Redirect(writer, request, "http://faulty", http.StatusTemporaryRedirect)
				}
			}
			handlers := map[string]http.HandlerFunc{"coordinator": redirectBatch, "faulty": replyLateWhileNotReady, "other": replyOK}
			client, network := newFakeClient(t, handlers, "http://coordinator")
			_, err := client.WriteBatch(t.Context(), BatchRequest{Table: "requests"})
			require.NoError(t, err)
			require.Equal(t, isCoordinatorReady, slices.Contains(network.listHosts(), "other"))
		})
	}
}
