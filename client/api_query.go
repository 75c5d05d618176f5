package client

import (
	"encoding/json"
	"time"
)

// QueryRequest is the body of POST /v1/query.
type QueryRequest struct {
	SQL string `json:"sql"`
	// Snapshot is the ID of an earlier snapshot. If empty, the query takes a new one.
	Snapshot string `json:"snapshot,omitempty"`
	// TimeZone is an IANA zone name. The default is UTC.
	TimeZone  string `json:"time_zone,omitempty"`
	TimeoutMS int64  `json:"timeout_ms,omitempty"`
	// NoCache bypasses everything cached from earlier queries.
	NoCache bool `json:"no_cache,omitempty"`
	// Profile asks for QueryStats.Profile.
	Profile bool `json:"profile,omitempty"`
	// Method overrides the planner with a baseline: "shuffle", "tput" or "bisection".
	Method string `json:"method,omitempty"`
	// Parameters holds the values of $1, $2 and so on, as in Receipt.Parameters.
	Parameters json.RawMessage `json:"parameters,omitempty"`
	// Receipt is the ID of a receipt that this request repeats. The statement then sees the columns, settings and system relations of that run.
	// SQL and Parameters default to those of the receipt.
	Receipt string `json:"receipt,omitempty"`
}

// QueryResponse is the result of one statement. A statement without a result,
// such as CREATE TABLE, has no columns and no snapshot.
type QueryResponse struct {
	Columns []Column `json:"columns"`
	// Rows holds each value as text, or nil for NULL. Timestamps are RFC 3339 in UTC.
	Rows     [][]*string `json:"rows"`
	Snapshot string      `json:"snapshot"`
	// Command is the statement's command tag, such as "CREATE TABLE".
	Command string `json:"command,omitempty"`
	// Batch is the ID of the batch that an INSERT has stored, for RetractRequest.
	Batch string `json:"batch,omitempty"`
	// Receipt is the ID of the stored Receipt.
	Receipt    string      `json:"receipt,omitempty"`
	TimeBounds *TimeBounds `json:"time_bounds,omitempty"`
	// RetainedSince is set if retention has removed records of the table. The answer covers no record before it.
	RetainedSince *time.Time `json:"retained_since,omitempty"`
	Stats         QueryStats `json:"stats"`
}

// Column is a column of a table or of a result.
type Column struct {
	Name string `json:"name"`
	// Type is PostgreSQL's name for the type, such as bigint, timestamptz or numeric.
	Type string `json:"type"`
	// ID is the stable ID of a table's column, and 0 in a result.
	ID uint16 `json:"id,omitempty"`
	// MaxLength is the n of a table's varchar(n) column.
	MaxLength int `json:"max_length,omitempty"`
	// Precision and Scale are the p and the s of a table's numeric(p, s) column.
	Precision int `json:"precision,omitempty"`
	Scale     int `json:"scale,omitempty"`
	// GeneratedAs is the expression of a table's generated column, which writers must not supply.
	GeneratedAs string `json:"generated_as,omitempty"`
}

// TimeBounds is the window Start <= t < End that the WHERE clause puts on the
// time column. A nil bound is open.
type TimeBounds struct {
	Start *time.Time `json:"start"`
	End   *time.Time `json:"end"`
}

// QueryStats is the cost of one query.
type QueryStats struct {
	// Withheld is set for a token with a row condition. All other fields but ElapsedMS are then zero.
	Withheld bool `json:"withheld,omitempty"`
	// NetworkBytes is everything that all nodes sent for the query, each byte once.
	NetworkBytes     uint64 `json:"network_bytes"`
	CoordinatorBytes uint64 `json:"coordinator_bytes"`
	MaxNodeBytes     uint64 `json:"max_node_bytes"`
	// DiskBytes is what all workers read from their disks for the query. Cached pages do not count.
	DiskBytes uint64 `json:"disk_bytes"`
	// RawBytes is the uncompressed size of the table in the snapshot.
	RawBytes        uint64         `json:"raw_bytes"`
	SnapshotRecords uint64         `json:"snapshot_records"`
	Rounds          int            `json:"rounds"`
	ElapsedMS       float64        `json:"elapsed_ms"`
	Cached          bool           `json:"cached"`
	RoundDetails    []RoundDetails `json:"round_details,omitempty"`
	// Profile is set if QueryRequest.Profile is, and workers have run the query.
	Profile *QueryProfile `json:"profile,omitempty"`
}

// RoundDetails describes one round of a query.
type RoundDetails struct {
	Method      string  `json:"method"`
	Bound       string  `json:"bound"`
	Candidates  uint64  `json:"candidates"`
	Bytes       uint64  `json:"bytes"`
	ElapsedMS   float64 `json:"elapsed_ms"`
	SlowestNode string  `json:"slowest_node"`
	Hedges      uint64  `json:"hedges"`
	// Duplicates counts the tasks that another copy was also asked to run on an idle core.
	Duplicates uint64 `json:"duplicates"`
}

// Receipt is the stored record of one query: the body of GET /v1/receipts/{id}.
type Receipt struct {
	ID         string      `json:"id"`
	CreatedAt  time.Time   `json:"created_at"`
	SQL        string      `json:"sql"`
	TimeZone   string      `json:"time_zone"`
	TimeBounds *TimeBounds `json:"time_bounds,omitempty"`
	Snapshot   string      `json:"snapshot"`
	Columns    []Column    `json:"columns"`
	// LiteralTimeZone is set if the statement was prepared in another zone than TimeZone. Its quoted literals were read in that zone.
	LiteralTimeZone string `json:"literal_time_zone,omitempty"`
	// RetainedSince is set if retention had removed records of the table. The answer covers no record before it.
	RetainedSince *time.Time `json:"retained_since,omitempty"`
	// Parameters holds the values of $1, $2 and so on, if SQL has any.
	Parameters json.RawMessage `json:"parameters,omitempty"`
	// RowConditions are the conditions that a restricted token has put on the tables. They also apply when the receipt is repeated.
	RowConditions []TableGrant `json:"row_conditions,omitempty"`
	// Rows holds the first rows of the answer; a large answer is not stored whole.
	Rows     [][]*string `json:"rows"`
	RowCount int         `json:"row_count"`
	// AnswerDigest is ComputeAnswerDigest of the whole answer.
	AnswerDigest string `json:"answer_digest"`
	// NetworkBytes is 0 for a reader whose token has a row condition.
	NetworkBytes uint64 `json:"network_bytes"`
}
