package client

import (
	"context"
	"net/http"
	"net/url"
)

// ActiveQuery is a statement in progress.
type ActiveQuery struct {
	ID          string `json:"id"`
	Coordinator string `json:"coordinator"`
	// Token is the name of the token that sent the statement.
	Token string `json:"token"`
	// State is "queued" or "running".
	State     string `json:"state"`
	ElapsedMS int64  `json:"elapsed_ms"`
	// SQL is the text, or its beginning and "..." if it is long.
	SQL string `json:"sql"`
}

// QueryList is the response of GET /v1/queries.
type QueryList struct {
	// Queries has the oldest first.
	Queries []ActiveQuery `json:"queries"`
	// UnreachableCoordinators did not answer, so their queries are not listed.
	UnreachableCoordinators []string `json:"unreachable_coordinators,omitempty"`
}

// ListQueries returns the running and queued queries of all coordinators: all for an admin token, and otherwise the token's own.
func (c *Client) ListQueries(ctx context.Context) (*QueryList, error) {
	return callJSON[QueryList](ctx, c, http.MethodGet, "/v1/queries", nil)
}

// CancelQuery ends a query that ListQueries returns. Its client gets the error code "aborted".
func (c *Client) CancelQuery(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/queries/"+url.PathEscape(id), nil, nil)
}
