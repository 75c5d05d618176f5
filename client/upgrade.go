package client

import (
	"context"
	"net/http"
	"net/url"
)

// UpgradeChoiceRequest is the body of POST /v1/upgrade/{choice}.
type UpgradeChoiceRequest struct {
	// Table is empty if the choice applies to every table.
	Table string `json:"table,omitempty"`
	// Since restricts confirm-names to the snapshot with this ID or pin, and the later ones.
	Since string `json:"since,omitempty"`
}

// RecordUpgradeChoice decides how state of a release before 0.3.0 is interpreted. choice is confirm-names, keep-rejects or allow-resends.
func (c *Client) RecordUpgradeChoice(ctx context.Context, choice string, request UpgradeChoiceRequest) error {
	return c.call(ctx, http.MethodPost, "/v1/upgrade/"+url.PathEscape(choice), request, nil)
}
