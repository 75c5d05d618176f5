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
	// HashedRecords is the number of records with a line hash.
	HashedRecords uint64 `json:"hashed_records,omitempty"`
	// Times contains the time of every record. It is nil without records, and in a load of an earlier release until the table's first claim.
	Times *TimeRange `json:"times,omitempty"`
	// IsTimeRangeEstimated is set if Times may be wider than the records, because an earlier release has stored some.
	IsTimeRangeEstimated bool `json:"times_estimated,omitempty"`
	// RejectCount is the number of quarantined records. Of releases before 0.4.0, it has those that were stored at the upgrade.
	RejectCount uint64 `json:"rejects,omitempty"`
	// AcceptedRejectCount is the part of RejectCount that AcceptRejects has accepted.
	AcceptedRejectCount uint64 `json:"accepted_rejects,omitempty"`
	// Partition is nil for a file.
	Partition *Partition `json:"partition,omitempty"`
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
	// Sample is what release 0.3.0 recorded about the load's records. It is opaque to the server.
	Sample string `json:"sample,omitempty"`
	// IsLeased makes the server report the load as LoadIncomplete once it has had no commit for LeaseTimeout. An empty range is a commit too.
	IsLeased bool `json:"leased,omitempty"`
	// Feed, unless empty, makes ReadLoadFeed report the load's changes under this name.
	Feed string `json:"feed,omitempty"`
	Provenance
}

// LeaseTimeout is the timeout of LoadAttributes.IsLeased.
const LeaseTimeout = 15 * time.Second

// Freshness tells how current a load or a source is. A time is nil if it is unknown.
type Freshness struct {
	// NewestRecordTime is the maximum of the time column, but at most LastCommitTime.
	NewestRecordTime *time.Time `json:"newest_record_time"`
	LastCommitTime   *time.Time `json:"last_commit_time"`
}

// LoadList is the body of GET /v1/tables/{table}/loads.
type LoadList struct {
	Loads []Load `json:"loads"`
}

// LoadRange makes a batch a compare-and-set of a Load. The batch is committed
// only if the load is at StartOffset and its digest begins with StartDigest (a
// missing load is at 0). It is a duplicate if the load is already at EndOffset
// with EndDigest and any Attributes.Options, and a conflict otherwise. An empty range has no records, and
// only changes the attributes. The ID of a retracted or replaced load is always a conflict.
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
	// AbsentTags makes the range a conflict if another load with an offset above 0 has one of these tags.
	AbsentTags []string `json:"absent_tags,omitempty"`
	// MaxReplacedOffset, unless 0, makes the range a conflict if the load that it replaces is beyond this offset.
	MaxReplacedOffset uint64 `json:"max_replaced_offset,omitempty"`
	// RejectsOfTable, unless 0, marks a batch of quarantined records of load ID in the table with this Table.ID. It
	// changes no load, and no snapshot contains it until the range that has its batch ID in Rejects is visible.
	RejectsOfTable uint32 `json:"rejects_of_table,omitempty"`
	Rejects        string `json:"rejects,omitempty"`
	// Claim is a ClaimResponse.Claim, which must cover the batch's records. Without one, a batch of a load with
	// a Log is a conflict if its times intersect those of a claim or a load of its source that is not exempt.
	Claim string `json:"claim,omitempty"`
	// Partition is set in every range of a Kafka partition. It overrides Attributes.State, and an empty range then needs no Attributes.
	Partition *PartitionUpdate `json:"partition,omitempty"`
}

// SourceStatus describes the loads of one source into one table.
type SourceStatus struct {
	Table  string `json:"table"`
	Source string `json:"source"`
	Freshness
	// RejectCount counts the quarantined records, and GapCount the gaps that have not been accepted.
	RejectCount uint64 `json:"rejects"`
	GapCount    uint64 `json:"gaps"`
	// AcceptedRejectCount is the part of RejectCount that AcceptRejects has accepted.
	AcceptedRejectCount uint64 `json:"accepted_rejects"`
	// Topic is nil unless the source has a Kafka partition that has not ended.
	Topic *TopicStatus `json:"topic,omitempty"`
}

// IncompleteLoad is a load whose state is not LoadComplete.
type IncompleteLoad struct {
	Table string `json:"table"`
	Load
}

// FindLoads returns the loads of table that have any of tags, of which there is at least one.
func (c *Client) FindLoads(ctx context.Context, table string, tags []string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"tag": tags})
}

// ListRetractedLoads returns the retracted and replaced loads of table whose IDs begin with idPrefix. They have no sample.
func (c *Client) ListRetractedLoads(ctx context.Context, table, idPrefix string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"prefix": {idPrefix}, "retracted": {"true"}})
}

// FindRetractedObjects returns the retracted and replaced loads of objects whose content has any of tags, of which there is at least one.
func (c *Client) FindRetractedObjects(ctx context.Context, table string, tags []string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"tag": tags, "retracted": {"true"}})
}

// ListLoadsAfter returns up to 1,000 loads of table: the first with an ID above afterID.
func (c *Client) ListLoadsAfter(ctx context.Context, table, afterID string) ([]Load, error) {
	return c.queryLoads(ctx, table, url.Values{"after": {afterID}, "limit": {"1000"}})
}

func (c *Client) queryLoads(ctx context.Context, table string, parameters url.Values) ([]Load, error) {
	var list LoadList
	err := c.call(ctx, http.MethodGet, getTablePath(table)+"/loads?"+parameters.Encode(), nil, &list)
	return list.Loads, err
}
