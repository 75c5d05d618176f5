package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// RetentionRequest is the body of PUT /v1/tables/{table}/retention.
type RetentionRequest struct {
	// RetentionSeconds is 0 to keep records indefinitely.
	RetentionSeconds int64 `json:"retention_seconds"`
}

// RetentionResponse describes the effect of a RetentionRequest.
type RetentionResponse struct {
	// Status is "ok".
	Status                   string `json:"status"`
	PreviousRetentionSeconds int64  `json:"previous_retention_seconds"`
	// RetainedSince is the time before which records have expired, or nil if none has.
	RetainedSince *time.Time `json:"retained_since,omitempty"`
	// SnapshotBefore and SnapshotAfter differ only by the change, so a query on both shows what it expired or restored.
	SnapshotBefore string `json:"snapshot_before"`
	SnapshotAfter  string `json:"snapshot_after"`
	// ExpiryStopped means that nothing more expires until a majority of the clocks agrees.
	ExpiryStopped bool `json:"expiry_stopped,omitempty"`
}

// DroppedTable is a dropped table that can still be restored.
type DroppedTable struct {
	Name      string    `json:"name"`
	Records   uint64    `json:"records"`
	DroppedAt time.Time `json:"dropped_at"`
	// RestorableUntil holds unless the table is purged on request, or for a full disk.
	RestorableUntil time.Time `json:"restorable_until"`
}

// DroppedTableList is the body of GET /v1/dropped-tables.
type DroppedTableList struct {
	Tables []DroppedTable `json:"tables"`
}

// UndropRequest is the body of POST /v1/dropped-tables/{table}/undrop.
type UndropRequest struct {
	// As, if not empty, renames the table.
	As string `json:"as,omitempty"`
}

// PurgeResponse counts the extents that a purge removed for good, and their records.
type PurgeResponse struct {
	Extents uint64 `json:"extents"`
	Records uint64 `json:"records"`
	// PinnedExtents counts those of the extents that a pin keeps on disk.
	PinnedExtents uint64 `json:"pinned_extents"`
	// Rejects counts the records that the purge removed from the table of rejects.
	Rejects uint64 `json:"rejects"`
	// PinnedRejectsExtents counts the extents with such records that a pin keeps on disk.
	PinnedRejectsExtents uint64 `json:"pinned_rejects_extents"`
}

// TimeResponse is the body of POST /v1/time/reset.
type TimeResponse struct {
	Time time.Time `json:"time"`
}

// SetRetention is ChangeRetention without its response.
func (c *Client) SetRetention(ctx context.Context, table string, retention time.Duration) error {
	_, err := c.ChangeRetention(ctx, table, retention)
	return err
}

// ChangeRetention sets how long table keeps its records; 0 keeps them indefinitely.
// A longer retention restores the records that expired within the last day, unless they are purged.
func (c *Client) ChangeRetention(ctx context.Context, table string, retention time.Duration) (*RetentionResponse, error) {
	// Rounding up keeps a retention below a second from meaning none.
	body := RetentionRequest{RetentionSeconds: int64((retention + time.Second - 1) / time.Second)}
	return callJSON[RetentionResponse](ctx, c, http.MethodPut, getTablePath(table)+"/retention", body)
}

// ListDroppedTables returns the tables that UndropTable can restore, in the order of their drops.
func (c *Client) ListDroppedTables(ctx context.Context) ([]DroppedTable, error) {
	var list DroppedTableList
	err := c.call(ctx, http.MethodGet, "/v1/dropped-tables", nil, &list)
	return list.Tables, err
}

// UndropTable undoes the last drop of a table with the given name. newName, if not empty, renames the table.
func (c *Client) UndropTable(ctx context.Context, table, newName string) (*Table, error) {
	return callJSON[Table](ctx, c, http.MethodPost, getDroppedTablePath(table)+"/undrop", UndropRequest{As: newName})
}

// PurgeExpired makes the expiry of the records of table final.
func (c *Client) PurgeExpired(ctx context.Context, table string) (*PurgeResponse, error) {
	return callJSON[PurgeResponse](ctx, c, http.MethodPost, getTablePath(table)+"/purge", nil)
}

// PurgeDropped makes the drop of every table with the given name final, and removes their rejects and the rows in their receipts.
func (c *Client) PurgeDropped(ctx context.Context, table string) (*PurgeResponse, error) {
	return callJSON[PurgeResponse](ctx, c, http.MethodPost, getDroppedTablePath(table)+"/purge", nil)
}

// ResetTime moves the catalog time back to the time on which a majority of the clocks agrees.
func (c *Client) ResetTime(ctx context.Context) (*TimeResponse, error) {
	return callJSON[TimeResponse](ctx, c, http.MethodPost, "/v1/time/reset", nil)
}

func getDroppedTablePath(table string) string { return "/v1/dropped-tables/" + url.PathEscape(table) }

// ExpiredTimeReport is the body of PUT /v1/tables/{table}/expired-time.
type ExpiredTimeReport struct {
	// Time is that of the record, in Unix microseconds.
	Time *int64 `json:"time,string"`
	// IsQuarantined is false for a refusal. Load is the ID of a quarantined record's load, or empty if it has none.
	IsQuarantined bool   `json:"quarantined,omitempty"`
	Load          string `json:"load,omitempty"`
}

// ReportExpiredTime is for a client that refuses or quarantines a record itself, because its time
// is before Table.RetainedSince. Queries then fail for the periods that lack the record.
func (c *Client) ReportExpiredTime(ctx context.Context, table string, report ExpiredTimeReport) error {
	return c.call(ctx, http.MethodPut, getTablePath(table)+"/expired-time", report, nil)
}
