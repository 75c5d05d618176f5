package client

import (
	"context"
	"math"
	"net/http"
	"net/url"
	"strconv"
)

// Provenance says where the file of a load comes from. Two loads are exempt from each other if it proves that they have no common record.
type Provenance struct {
	// Log identifies a path with its rotated names. The batches of a load without one need no claim and respect none.
	Log string `json:"log,omitempty"`
	// FileID identifies the file independently of its name.
	FileID string `json:"file_id,omitempty"`
	// Shard is the shard that the loader has named. Loads that both name one, and different ones, are exempt.
	Shard string `json:"shard,omitempty"`
	// IsFollowed is set while every record of the load is from a followed log. Such loads of different logs are exempt.
	IsFollowed bool `json:"followed,omitempty"`
	// Lineage is shared by the loads that are proven to be rotations of each other, which are exempt.
	Lineage string `json:"lineage,omitempty"`
	// HasRequestIDs is set if the format identifies each request. It is opaque to the server.
	HasRequestIDs bool `json:"has_request_ids,omitempty"`
	// Constants identifies the values that the loader gives every record, by their columns. It is opaque to the server.
	Constants map[string]string `json:"constants,omitempty"`
}

// TimeRange is the record times t with Oldest <= t <= Newest, in Unix microseconds.
type TimeRange struct {
	Oldest int64 `json:"oldest,string"`
	Newest int64 `json:"newest,string"`
}

// UnboundedTimes is the range of any records of which one has no time.
var UnboundedTimes = TimeRange{Oldest: math.MinInt64, Newest: math.MaxInt64}

// Contains reports whether every time of other is in r.
func (r TimeRange) Contains(other TimeRange) bool {
	return r.Oldest <= other.Oldest && other.Newest <= r.Newest
}

// ClaimRequest is the body of POST /v1/tables/{table}/claims.
type ClaimRequest struct {
	LoadID string `json:"load"`
	// Attributes are those that the load will have. They need a Log.
	Attributes LoadAttributes `json:"attributes"`
	Times      TimeRange      `json:"times"`
}

// ClaimResponse is the reply to a request for a claim, and to its renewal.
type ClaimResponse struct {
	// Claim is empty if the caller does not hold the claim. A request can then be repeated.
	Claim string `json:"claim,omitempty"`
	// BlockingLoad is the ID of the load that a request has to wait for, if any.
	BlockingLoad string `json:"blocking_load,omitempty"`
}

// LoadTimesRequest is the body of PUT /v1/tables/{table}/load-times.
type LoadTimesRequest struct {
	LoadID string `json:"load"`
	// Offset is the offset that the load had before its times were measured.
	Offset uint64 `json:"offset"`
	// Times is nil if none of the load's records remains.
	Times *TimeRange `json:"times"`
}

// RequestClaim asks for a time range of a source. While the claim lasts, only exempt loads can add records in that range.
// Unless it is renewed, another request can revoke it after 6 seconds.
func (c *Client) RequestClaim(ctx context.Context, table string, claim ClaimRequest) (*ClaimResponse, error) {
	return callJSON[ClaimResponse](ctx, c, http.MethodPost, getTablePath(table)+"/claims", claim)
}

// RenewClaim postpones the revocation of a claim.
func (c *Client) RenewClaim(ctx context.Context, table, claim string) (*ClaimResponse, error) {
	return callJSON[ClaimResponse](ctx, c, http.MethodPut, getTablePath(table)+"/claims/"+url.PathEscape(claim), nil)
}

// ReleaseClaim ends a claim, if it still exists.
func (c *Client) ReleaseClaim(ctx context.Context, table, claim string) error {
	return c.call(ctx, http.MethodDelete, getTablePath(table)+"/claims/"+url.PathEscape(claim), nil, nil)
}

// SetLoadTimes replaces the estimated time range of a load by the measured one, unless the load has grown since.
func (c *Client) SetLoadTimes(ctx context.Context, table string, update LoadTimesRequest) error {
	return c.call(ctx, http.MethodPut, getTablePath(table)+"/load-times", update, nil)
}

// FindLoadsOfClaim returns the loads that intersect the range of a claim and are not exempt from it. It is a conflict if the claim has ended.
func (c *Client) FindLoadsOfClaim(ctx context.Context, table, claim string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"claim": {claim}})
}

// FindLoadsInRange returns the loads of source whose time ranges intersect times. Those of releases before 0.4.0 have a range after the table's first claim.
func (c *Client) FindLoadsInRange(ctx context.Context, table, source string, times TimeRange) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{
		"source": {source}, "oldest": {strconv.FormatInt(times.Oldest, 10)}, "newest": {strconv.FormatInt(times.Newest, 10)},
	})
}

// FindLoadsOfLog returns the loads with the given Source and Log.
func (c *Client) FindLoadsOfLog(ctx context.Context, table, source, log string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"source": {source}, "log": {log}})
}

// FindLoadsOfFile returns the loads with the given FileID, of any source.
func (c *Client) FindLoadsOfFile(ctx context.Context, table, fileID string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"file_id": {fileID}})
}
