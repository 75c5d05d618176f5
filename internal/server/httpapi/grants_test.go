package httpapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/worker"
)

var wildcardPattern = regexp.MustCompile(`\{\w+\}`)

// listAdmittedRoutes sends a request to each route of both roles, and returns the routes that do not refuse its token.
// Every wildcard is replaced by name. No slot is free, so an admitted API request ends with 429 before it needs a node.
func listAdmittedRoutes(t *testing.T, grant *auth.Grant, name string) (admitted []string) {
	path := filepath.Join(t.TempDir(), "tokens")
	token, err := auth.CreateToken(path, auth.Grant{Role: auth.Admin}, "")
	require.NoError(t, err)
	if token += "invalid"; grant != nil {
		token, err = auth.CreateToken(path, *grant, "")
		require.NoError(t, err)
	}
	config := Config{OnResponse: func(string, int) {}, Logger: slog.New(slog.DiscardHandler), Metrics: http.NotFoundHandler(), EnableProfiling: true}
	config.Tokens, err = auth.LoadTokens(path)
	require.NoError(t, err)
	for _, routes := range []*router{newCoordinatorRouter(config, new(coordinator.Coordinator)), NewWorkerHandler(config, new(worker.Worker)).(*router)} {
		require.True(t, routes.slots.TryAcquire(MaxConcurrentRequests))
		for _, pattern := range routes.patterns {
			method, path, _ := strings.Cut(strings.TrimSuffix(pattern, "{$}"), " ")
			request := httptest.NewRequestWithContext(t.Context(), method, wildcardPattern.ReplaceAllString(path, name), nil)
			request.Header.Set("Authorization", "Bearer "+token)
			response := httptest.NewRecorder()
			if pattern != "GET /readyz" { // It needs no token, but a node.
				routes.ServeHTTP(response, request)
			}
			if response.Code != http.StatusUnauthorized && response.Code != http.StatusForbidden {
				admitted = append(admitted, pattern)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(admitted)))
}

// Whoever opens a route to restricted tokens also adds it to TestRestrictedTokenGetsTheSameResponsesWhateverTheOtherRows.
func TestEveryOtherRouteRefusesRestrictedAndIngestTokens(t *testing.T) {
	tables, rows := auth.Restriction{{Name: "cdn", ID: 1}}, auth.Restriction{{Name: "cdn", ID: 1, Condition: "customer = 'a'"}}
	public := []string{"GET /{$}", "GET /static/{file}", "GET /healthz", "GET /readyz"}
	reading := []string{"POST /v1/query", "POST /v1/export", "GET /v1/receipts/{id}", "GET /v1/queries", "DELETE /v1/queries/{id}", "GET /v1/tables"}
	for _, test := range []struct {
		grant    *auth.Grant
		table    string
		expected []string
	}{
		{nil, "cdn", nil},
		{&auth.Grant{Role: auth.Read, Restriction: rows}, "cdn", append(slices.Clip(reading), "GET /v1/tables/{table}")},
		{&auth.Grant{Role: auth.Read, Restriction: tables}, "cdn", append(slices.Clip(reading), "GET /v1/tables/{table}")},
		{&auth.Grant{Role: auth.Read, Restriction: rows}, "cdn_rejects", reading},
		{&auth.Grant{Role: auth.Ingest}, "cdn", []string{batchesPattern}},
		{&auth.Grant{Role: auth.Ingest, Restriction: tables}, "cdn", []string{batchesPattern}},
		{&auth.Grant{Role: auth.Ingest, Restriction: tables}, "other", nil},
	} {
		require.ElementsMatch(t, slices.Concat(public, test.expected), listAdmittedRoutes(t, test.grant, test.table), "%+v on %s", test.grant, test.table)
	}
}
