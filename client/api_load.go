package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// The values of LoadAttributes.State.
const (
	// LoadComplete means that the load has every record that its loader has seen.
	LoadComplete = ""
	// LoadIncomplete means that the loader is still at work, has failed, or was killed.
	LoadIncomplete = "incomplete"
	// LoadGap means that a follower lost the file before it had seen its end.
	LoadGap = "gap"
)

// Load is the progress of one file into one table.
type Load struct {
	ID string `json:"id"`
	// Name is the file's source and path, for display.
	Name string `json:"name"`
	// Offset is the length of the stored prefix of the uncompressed file.
	Offset uint64 `json:"offset"`
	// Digest identifies that prefix. It is opaque to the server.
	Digest  string `json:"digest"`
	Records uint64 `json:"records"`
	LoadAttributes
	Freshness
}

// LoadAttributes are what a loader says about its load.
type LoadAttributes struct {
	Source string `json:"source,omitempty"`
	State  string `json:"state,omitempty"`
	// Options identifies the loader's options. It is opaque to the server.
	Options string `json:"options,omitempty"`
	// Tags are the keys by which FindLoads finds the load.
	Tags []string `json:"tags,omitempty"`
	// Replaces is the ID of another load. While it is set, no snapshot contains this load's records.
	// The batch that completes this load clears it, and swaps the two loads in one commit.
	Replaces string `json:"replaces,omitempty"`
}

// Freshness tells how current a load or a source is. A time is nil if it is unknown.
type Freshness struct {
	// NewestRecordTime is the maximum of the time column, but at most LastCommitTime.
	NewestRecordTime *time.Time `json:"newest_record_time"`
	LastCommitTime   *time.Time `json:"last_commit_time"`
}

// LoadList is the body of GET /v1/tables/{table}/loads[?prefix=ID_PREFIX][&tag=TAG...].
type LoadList struct {
	Loads []Load `json:"loads"`
}

// LoadRange makes a batch a compare-and-set of a Load. The batch is committed
// only if the load is at StartOffset and its digest begins with StartDigest (a
// missing load is at 0). It is a duplicate if the load is already at EndOffset
// with EndDigest, and a conflict otherwise. An empty range has no records, and
// only changes the attributes.
type LoadRange struct {
	ID          string `json:"id"`
	Name        string `json:"name"`
	StartOffset uint64 `json:"start_offset"`
	StartDigest string `json:"start_digest"`
	EndOffset   uint64 `json:"end_offset"`
	EndDigest   string `json:"end_digest"`
	// Attributes is nil if they do not change.
	Attributes *LoadAttributes `json:"attributes,omitempty"`
	// Pipeline, unless 0, is a random number shared by consecutive ranges without Attributes that are sent concurrently.
	// Such a range may be acknowledged before it is visible. Only the acknowledgement of a later range without
	// Pipeline proves that all of them are part of the load.
	Pipeline uint64 `json:"pipeline,omitempty"`
}

// SourceStatus describes the loads of one source into one table.
type SourceStatus struct {
	Table  string `json:"table"`
	Source string `json:"source"`
	Freshness
}

// IncompleteLoad is a load whose state is not LoadComplete.
type IncompleteLoad struct {
	Table string `json:"table"`
	Load
}

// FindLoads returns the loads of table that have any of tags, of which there is at least one.
func (c *Client) FindLoads(ctx context.Context, table string, tags []string) ([]Load, error) {
	var list LoadList
	err := c.call(ctx, http.MethodGet, getTablePath(table)+"/loads?"+url.Values{"tag": tags}.Encode(), nil, &list)
	return list.Loads, err
}
