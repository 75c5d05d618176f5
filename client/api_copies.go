package client

import (
	"context"
	"net/http"
	"net/url"
)

// ChooseCopiesRequest is the body of POST /v1/workers/{worker}/chosen-copies.
type ChooseCopiesRequest struct {
	// Extent is the ID of one extent, or empty for all.
	Extent string `json:"extent,omitempty"`
}

// ChosenCopies answers a ChooseCopiesRequest.
type ChosenCopies struct {
	// Extents has the IDs of the extents that now use the worker's copy.
	Extents []string `json:"extents"`
}

// ChooseCopies makes the cluster use the copies of worker for extents of release 0.1.0 whose copies
// it cannot confirm by itself. An empty extent selects all such extents of the worker. The choice is final.
func (c *Client) ChooseCopies(ctx context.Context, worker, extent string) (*ChosenCopies, error) {
	return callJSON[ChosenCopies](ctx, c, http.MethodPost, "/v1/workers/"+url.PathEscape(worker)+"/chosen-copies", ChooseCopiesRequest{Extent: extent})
}
