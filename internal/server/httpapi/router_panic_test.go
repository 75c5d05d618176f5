package httpapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/server/auth"
)

func TestPanicOfAnEndpointIsAnInternalError(t *testing.T) {
	servePanic := func(cause any) *httptest.ResponseRecorder {
		routes := newRouter(Config{OnResponse: func(string, int) {}, Logger: slog.New(slog.DiscardHandler)}, nil)
		routes.addEndpoint("GET /v1/panic", auth.Read, func(*request) (any, error) { panic(cause) })
		recorder := httptest.NewRecorder()
		routes.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/panic", nil))
		return recorder
	}
	response := servePanic("index out of range")
	require.Equal(t, http.StatusInternalServerError, response.Code)
	require.Contains(t, response.Body.String(), `"internal"`)
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { servePanic(http.ErrAbortHandler) }, "an incomplete export must still close its connection")
}
