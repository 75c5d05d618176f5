// Package catalog defines the catalog's messages and the client that workers use.
//
// The catalog is the replicated record of tables, workers, extents and snapshots.
// Package state is its deterministic state machine, and package service runs that
// machine on a coordinator.
package catalog

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Limits. A request that exceeds one fails with errcode.InvalidInput.
const (
	MaxNameBytes       = 255 // Names of tables, columns, shards, workers, zones and pins.
	MaxColumnCount     = 1_000
	MaxTableCount      = 10_000
	MaxWorkerCount     = 100_000
	MaxLoadIDBytes     = 64
	MaxLoadNameBytes   = 4 << 10
	MaxLoadDigestBytes = 4 << 10
	MaxPinCount        = 1_000
)

// KeyLifetime is how long the catalog remembers an idempotency key.
const KeyLifetime = 7 * 24 * time.Hour

// ReceiptLifetime is how long the catalog keeps the receipt of a query.
const ReceiptLifetime = 400 * 24 * time.Hour

// CheckName returns an error unless name has 1 to MaxNameBytes bytes. kind is what it names, such as "shard".
func CheckName(kind, name string) error {
	if name == "" || len(name) > MaxNameBytes {
		return errcode.New(errcode.InvalidInput, "%s name has %d bytes; expected 1 to %d", kind, len(name), MaxNameBytes)
	}
	return nil
}

// Table is a table's schema and settings. It is immutable once published.
type Table struct {
	Schema *schema.Table `cbor:"1,keyasint"`
	// Retention is 0 if the table keeps its records indefinitely.
	Retention time.Duration `cbor:"2,keyasint,omitempty"`
	// RetainedSince is the time before which the table refused records when it was listed, in
	// microseconds since the Unix epoch, or nil if it accepted any. It is never stored.
	RetainedSince *int64 `cbor:"20,keyasint,omitempty"`
	// HasLegacyIdentities is set if, when the table was listed, it may have remembered
	// a batch that a release before 0.3.0 stored without an Identity.RequestDigest. It is never stored.
	HasLegacyIdentities bool `cbor:"50,keyasint,omitempty"`
	// LegacyRetractions lists the retracted batches whose repetition only the worker can suspect. It is never stored.
	LegacyRetractions []LegacyRetraction `cbor:"90,keyasint,omitempty"`
	// ReplicaCount is the number of copies that the table asked for when it was listed, or 0 for the default. It is never stored here.
	ReplicaCount int `cbor:"120,keyasint,omitempty"`
	// Epoch is the first revision of the epoch in which the table was listed. It is never stored here.
	Epoch Revision `cbor:"300,keyasint,omitempty"`
	// Restores are those of the catalog when the table was listed. They are never stored here.
	Restores []RestoreTimes `cbor:"510,keyasint,omitempty"`
}

// RestoreTimes bounds the commits that a restore may have lost. Both are catalog times in microseconds since the Unix epoch.
type RestoreTimes struct {
	BackupTime int64 `cbor:"1,keyasint"`
	Time       int64 `cbor:"2,keyasint"`
}

// GetReplicaCount returns the number of copies of each extent.
func (t *Table) GetReplicaCount() int { return max(t.ReplicaCount, snapshot.MinReplicaCount) }

// Snapshot is one point in the catalog's history.
type Snapshot struct {
	ID snapshot.ID `cbor:"1,keyasint"`
	// Time is the value of now(), in microseconds since the Unix epoch.
	Time int64 `cbor:"2,keyasint"`
}

// Pin is a named snapshot whose data outlives retention.
type Pin struct {
	Name     string   `cbor:"1,keyasint"`
	Snapshot Snapshot `cbor:"2,keyasint"`
	// PartialTables names the tables whose oldest data had been purged before the pin was
	// created. They answer only queries whose windows start after that data.
	PartialTables []string `cbor:"3,keyasint,omitempty"`
}

// Retraction counts what later snapshots no longer contain.
type Retraction struct {
	BatchCount  uint64 `cbor:"1,keyasint"`
	RecordCount uint64 `cbor:"2,keyasint"`
	// RejectCount is the number of the load's quarantined records, which the other counts do not include.
	RejectCount uint64 `cbor:"3,keyasint,omitempty"`
}

// BatchID identifies a committed batch. The zero BatchID identifies none.
type BatchID struct {
	_        struct{} `cbor:",toarray"`
	Extent   snapshot.ExtentID
	Sequence snapshot.Sequence
}

// String returns "<extent>.<sequence>", or the empty string for the zero BatchID.
func (id BatchID) String() string {
	if id.Extent == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%d", id.Extent, id.Sequence)
}

// ParseBatchID is the inverse of BatchID.String.
func ParseBatchID(text string) (BatchID, error) {
	extentText, sequenceText, _ := strings.Cut(text, ".")
	extent, extentErr := strconv.ParseUint(extentText, 10, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 32)
	if extentErr != nil || sequenceErr != nil {
		return BatchID{}, errcode.New(errcode.InvalidInput, "batch ID %q does not have the form <extent>.<sequence>", text)
	}
	return BatchID{Extent: snapshot.ExtentID(extent), Sequence: snapshot.Sequence(sequence)}, nil
}

// RequestID makes a request idempotent: the catalog answers a repeated ID with the first result.
type RequestID uint64

// internalRequestBit is set in the IDs that nodes generate, and clear in those that are derived from a client's request.
const internalRequestBit = 1 << 63

// NewClientRequestID returns the nonzero ID of the client's request that has the given digest.
func NewClientRequestID(digest uint64) RequestID { return RequestID(digest&^internalRequestBit | 1) }

// IsClientRequest reports whether id is a result of NewClientRequestID. Such a request may be repeated on a restored cluster.
func (id RequestID) IsClientRequest() bool { return id&internalRequestBit == 0 }

// NewRequestID returns a random, nonzero ID. It takes no seed, because a restarted
// process must not repeat its IDs; no decision depends on the value.
func NewRequestID() RequestID { return RequestID(rand.Uint64() | internalRequestBit) }

// ClusterID is a random number that distinguishes the catalogs of different bootstraps.
type ClusterID uint64
