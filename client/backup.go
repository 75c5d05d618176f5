package client

import (
	"context"
	"net/http"
	"time"
)

// BackupRequest is the body of POST /v1/backup.
type BackupRequest struct {
	// To is the absolute path of a directory that all nodes see, or s3://BUCKET/PREFIX.
	To string `json:"to"`
	// VerifyAll also reads the files that the backup shares with the previous one, and replaces the damaged ones.
	// Nil is true. With false, only their sizes are checked.
	VerifyAll *bool `json:"verify_all,omitempty"`
}

// RestoreRequest is the body of POST /v1/restore.
type RestoreRequest struct {
	// From is the To of a BackupRequest.
	From string `json:"from"`
	// Snapshot selects a backup. Empty selects the latest.
	Snapshot string `json:"snapshot,omitempty"`
}

// BackupResponse describes the backup that was written or restored.
type BackupResponse struct {
	Snapshot string    `json:"snapshot"`
	Time     time.Time `json:"time"`
	Extents  int       `json:"extents"`
	// Bytes is the size of the backup, and WrittenBytes the part that was new to the location.
	Bytes        int64 `json:"bytes"`
	WrittenBytes int64 `json:"written_bytes"`
}

// BackUp copies everything that is retained in a new snapshot, and returns once the backup is complete.
func (c *Client) BackUp(ctx context.Context, backup BackupRequest) (*BackupResponse, error) {
	return callJSON[BackupResponse](ctx, c, http.MethodPost, "/v1/backup", backup)
}

// Restore fills an empty cluster from a backup, and returns once the cluster serves it. It can be repeated after a failure.
func (c *Client) Restore(ctx context.Context, restore RestoreRequest) (*BackupResponse, error) {
	return callJSON[BackupResponse](ctx, c, http.MethodPost, "/v1/restore", restore)
}
