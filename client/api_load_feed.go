package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// LoadFeedPage is the body of GET /v1/tables/{table}/load-changes. It has up to 1,000 changes, oldest first.
type LoadFeedPage struct {
	Changes []LoadChange `json:"changes"`
	// LastNumber selects the next page.
	LastNumber uint64 `json:"last"`
}

// LoadChange describes a load after the latest commit that has set its attributes, or after its removal.
type LoadChange struct {
	LoadID string `json:"id"`
	// Options is LoadAttributes.Options if the state is LoadComplete, and otherwise empty.
	Options string `json:"options,omitempty"`
	// IsRemoved is set if the load was retracted or replaced, or no longer names the feed.
	IsRemoved bool `json:"removed,omitempty"`
}

// ReadLoadFeed returns the changes of the loads of feed after afterNumber, which is 0 or the LastNumber of an earlier page.
// A number is valid for one Table.ID and Table.Epoch.
func (c *Client) ReadLoadFeed(ctx context.Context, table, feed string, afterNumber uint64) (LoadFeedPage, error) {
	var page LoadFeedPage
	parameters := url.Values{"feed": {feed}, "after": {strconv.FormatUint(afterNumber, 10)}}
	err := c.call(ctx, http.MethodGet, getTablePath(table)+"/load-changes?"+parameters.Encode(), nil, &page)
	return page, err
}
