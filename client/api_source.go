package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// SourceReport is the body of GET /v1/tables/{table}/sources. It has the fields of Status that show missing records, for one table.
type SourceReport struct {
	Time            time.Time        `json:"time"`
	Sources         []SourceStatus   `json:"sources"`
	Followers       []FollowerStatus `json:"followers"`
	IncompleteLoads []IncompleteLoad `json:"incomplete_loads"`
}

// FollowerStatus is the last heartbeat of the commands that follow one log or bucket prefix.
type FollowerStatus struct {
	Table  string `json:"table"`
	ID     string `json:"id"`
	Source string `json:"source"`
	// Name is the followed path or URL, for display.
	Name string `json:"name"`
	// HeartbeatTime is a catalog time.
	HeartbeatTime time.Time `json:"heartbeat_time"`
	// IsStarting is set until the first finished poll. HeartbeatTime is then that of the first start.
	IsStarting bool `json:"starting,omitempty"`
	// IsRestored is set from a restore until a heartbeat with the current Table.Epoch. The follower may have lost records meanwhile.
	IsRestored bool `json:"restored,omitempty"`
}

// Heartbeat is the body of PUT /v1/tables/{table}/followers/{id}.
type Heartbeat struct {
	Source string `json:"source"`
	Name   string `json:"name"`
	// IsStart only adds a follower that is not listed yet. It renews no heartbeat.
	IsStart bool `json:"start,omitempty"`
	// Epoch is the Table.Epoch that the follower has read before it last compared its commits with the catalog.
	Epoch uint64 `json:"epoch,omitempty,string"`
}

// RejectAcceptance is the body of PUT /v1/tables/{table}/accepted-rejects.
type RejectAcceptance struct {
	// CountByLoad has the new Load.AcceptedRejectCount of up to 1,000 loads, by their IDs. A count never decreases.
	CountByLoad map[string]uint64 `json:"rejects"`
	// ExpiredBefore, if set, accepts that records before it were refused or quarantined as expired. Queries then answer their periods.
	ExpiredBefore *time.Time `json:"expired_before,omitempty"`
}

// GetSourceReport returns the signs that records of table are missing.
func (c *Client) GetSourceReport(ctx context.Context, table string) (*SourceReport, error) {
	var report SourceReport
	if err := c.call(ctx, http.MethodGet, getTablePath(table)+"/sources", nil, &report); err != nil {
		return nil, err
	}
	return &report, nil
}

// SendHeartbeat records that a follower is running. table need not exist.
func (c *Client) SendHeartbeat(ctx context.Context, table, followerID string, heartbeat Heartbeat) error {
	return c.call(ctx, http.MethodPut, getHeartbeatPath(table, followerID), heartbeat, nil)
}

// DeleteFollower takes a follower off the list until its next heartbeat. It keeps the follower's marks.
func (c *Client) DeleteFollower(ctx context.Context, table, followerID string) error {
	return c.call(ctx, http.MethodDelete, getHeartbeatPath(table, followerID), nil, nil)
}

// AcceptRejects takes quarantined records off the check for missing records.
func (c *Client) AcceptRejects(ctx context.Context, table string, acceptance RejectAcceptance) error {
	return c.call(ctx, http.MethodPut, getTablePath(table)+"/accepted-rejects", acceptance, nil)
}

func getHeartbeatPath(table, followerID string) string {
	return getTablePath(table) + "/followers/" + url.PathEscape(followerID)
}
