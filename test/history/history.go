// Package history defines what the clients of a cluster sent and received, and
// checks that record against the promises in docs/guarantees.md.
//
// This package and those below it import nothing of the engine, so that a
// bug in the engine cannot also hide itself in the check.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

// FormatVersion changes with the encoding of a History or with GenerateBatch.
const FormatVersion = 1

// History is the record of one run. Its slices other than Steps are in no particular order.
type History struct {
	Version        int
	Seed           uint64
	StartTime      time.Time
	Writes         []Write
	Reads          []Read
	Retractions    []Retraction
	Pins           []Pin
	Faults         []Fault
	Conditions     []Condition
	ReceiptLookups []ReceiptLookup
	CutoffReads    []CutoffRead
	// Steps has those of each client in the order of their execution.
	Steps []Step
	// Damage has the kind and the file type of each damaged range that a node has read.
	Damage []string
	// LoaderFaults has the kind of each kill or pause of an `ingest` process.
	LoaderFaults []string
}

// Span is an interval on the recorder's monotonic clock, from History.StartTime.
type Span struct {
	Start, End time.Duration
}

// PostgresScheme starts the URL of a PostgreSQL port.
const PostgresScheme = "postgres://"

// Outcome is how a request ended, in HTTP's terms. Status is 0 if no complete response
// arrived; the request may then take effect at any later time.
type Outcome struct {
	Span
	URL     string
	Status  int
	Code    string `json:",omitempty"`
	Message string `json:",omitempty"`
}

// IsSuccess reports whether the status is 2xx.
func (o Outcome) IsSuccess() bool { return o.Status/100 == 2 }

// IsRetryable reports whether a fault or an overload may cause this outcome.
func (o Outcome) IsRetryable() bool {
	return slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, o.Status)
}

// isPostgres reports whether the request went to a PostgreSQL port, which gives no SnapshotRecords and no Cached.
func (o Outcome) isPostgres() bool { return strings.HasPrefix(o.URL, PostgresScheme) }

func (o Outcome) String() string {
	return fmt.Sprintf("[%.3fs, %.3fs] %s: status %d %s %s", o.Start.Seconds(), o.End.Seconds(), o.URL, o.Status, o.Code, o.Message)
}

// WriteKind says how the cluster must treat a write.
type WriteKind string

// The kinds of writes. Those from ConflictingWrite on must store nothing.
const (
	// ValidWrite is an attempt to store a batch, the first or a repeated one.
	ValidWrite WriteKind = "valid"
	// ProbeWrite is a valid write that is sent to one worker at a fixed rate, and never repeated.
	ProbeWrite WriteKind = "probe"
	// FileWrite is a line appended to a followed file, a message to a consumed topic, or an upload to a bucket. It has no response.
	FileWrite WriteKind = "file"
	// ShippedWrite is one of the batches of a request with dedup=record, all of which have its Outcome and Reply.
	ShippedWrite WriteKind = "shipped"
	// ConflictingWrite reuses the identity of an acknowledged batch for other records.
	ConflictingWrite WriteKind = "conflicting"
	// MalformedWrite ends in a record that does not parse.
	MalformedWrite WriteKind = "malformed"
	// GapWrite skips a producer's sequence numbers.
	GapWrite WriteKind = "gap"
)

// Write is one attempt to store one batch.
type Write struct {
	Outcome
	Kind  WriteKind
	Batch Batch
	Reply WriteReply
	// RequestRecordCount is the size of the whole request of a ShippedWrite.
	RequestRecordCount int `json:",omitempty"`
}

// WriteReply is the body of an acknowledgement.
type WriteReply struct {
	BatchID     string `json:"batch"`
	RecordCount int    `json:"records"`
	Duplicate   bool   `json:"duplicate"`
	// DuplicateCount is the number of records that a request with dedup=record has not stored.
	DuplicateCount int `json:"duplicates,omitempty"`
}

// Read is one query.
type Read struct {
	Outcome
	Query Query
	// IsReplay is set if the request named Snapshot. Otherwise Snapshot is from the response.
	IsReplay bool
	Snapshot string
	// Rows is the answer, with Null for NULL. A ListBatches query has Contents instead.
	Rows     [][]string `json:",omitempty"`
	Contents []BatchRun `json:",omitempty"`
	Stats    ReadStats
	Receipt  string `json:",omitempty"`
}

// Null stands for SQL's NULL in Read.Rows. No generated text equals it.
const Null = "NULL"

// ReplaceNulls returns the rows of a response with Null for each nil.
func ReplaceNulls(rows [][]*string) (replaced [][]string) {
	for _, values := range rows {
		row := slices.Repeat([]string{Null}, len(values))
		for index, value := range values {
			if value != nil {
				row[index] = *value
			}
		}
		replaced = append(replaced, row)
	}
	return replaced
}

// ReadStats is the part of a response's statistics that is checked.
type ReadStats struct {
	NetworkBytes    int  `json:"network_bytes"`
	RawBytes        int  `json:"raw_bytes"`
	SnapshotRecords int  `json:"snapshot_records"`
	Cached          bool `json:"cached"`
}

// BatchRun says that each batch from First to Last has RecordCount records in a snapshot.
type BatchRun struct {
	First, Last BatchNumber
	RecordCount int
}

// AppendBatch adds one row of a ListBatches answer to runs, without loss.
func AppendBatch(runs []BatchRun, number BatchNumber, recordCount int) []BatchRun {
	if last := len(runs) - 1; last >= 0 && runs[last].Last+1 == number && runs[last].RecordCount == recordCount {
		runs[last].Last = number
		return runs
	}
	return append(runs, BatchRun{First: number, Last: number, RecordCount: recordCount})
}

// ReceiptLookup is one request for the receipt of a Read other than ListBatches.
type ReceiptLookup struct {
	Outcome
	ID    string
	Reply ReceiptReply
}

// ReceiptReply is the part of a receipt that is checked.
type ReceiptReply struct {
	SQL, Snapshot string
	Rows          [][]*string
	RowCount      int `json:"row_count"`
	NetworkBytes  int `json:"network_bytes"`
}

// Retraction is one attempt to retract an acknowledged batch.
type Retraction struct {
	Outcome
	Batch Batch
}

// Pin says that Snapshot was pinned, with all its data, throughout Span.
type Pin struct {
	Span
	Snapshot string
}

// Fault is one injected failure, from its injection to the start of its repair.
type Fault struct {
	Span
	Description string
	// UnaffectedWorkers holds the URLs of the workers that must keep
	// acknowledging writes. It is empty if more than one node failed.
	UnaffectedWorkers []string
}

// Condition is a state that the cluster had to reach or keep, such as two
// copies of every extent. Failure is empty if it did.
type Condition struct {
	Span
	Name    string
	Failure string `json:",omitempty"`
}

// Save writes the history to path as gzipped JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(h), compressor.Close(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("history %s: %w", path, err)
	}
	var history History
	if err := json.NewDecoder(decompressor).Decode(&history); err != nil {
		return nil, fmt.Errorf("history %s: %w", path, err)
	}
	if history.Version != FormatVersion {
		return nil, fmt.Errorf("history %s has format version %d, expected %d", path, history.Version, FormatVersion)
	}
	return &history, nil
}
