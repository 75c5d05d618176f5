package client

import (
	"context"
	"net/http"
)

// TableGrant is the access of a restricted token to one table or view.
type TableGrant struct {
	Table string `json:"table"`
	// Where is the condition that the visible rows satisfy, or empty if all rows are visible.
	Where string `json:"where,omitempty"`
	// ID is that of the table, and Columns are those of the columns in Where. A request to BindGrants omits both.
	ID      uint32   `json:"id,omitempty"`
	Columns []uint16 `json:"columns,omitempty"`
}

// GrantList is the request and the response of POST /v1/grants.
type GrantList struct {
	Grants []TableGrant `json:"grants"`
}

// BindGrants checks the grants of a new token, and returns them with their IDs. It changes nothing in the cluster.
func (c *Client) BindGrants(ctx context.Context, grants []TableGrant) (*GrantList, error) {
	return callJSON[GrantList](ctx, c, http.MethodPost, "/v1/grants", GrantList{Grants: grants})
}
