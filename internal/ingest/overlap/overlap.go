// Package overlap decides whether a file has records that another load of its source has stored.
//
// A record has no ID, so two equal lines may be one copied request or two requests. This package takes them for a copy
// unless provenance proves them distinct. It samples nothing and has no threshold. A file conflicts with a load whose
// time range it intersects, and that is not exempt, if:
//
//  1. They belong to the same log, and all their records have times.
//  2. They have one equal line. The load's lines come from its stored hashes, or else from its file.
//  3. They have one equal row, and the load's lines are available from neither.
//  4. They have exactly the same rows, in all or strictly inside their common time range, unless both have request IDs.
//     That also applies to all loads of one log together.
//
// Lines and rows are compared by 64-bit hashes. A collision can only cause a refusal.
// The comparison runs under a claim, so that two concurrent loads cannot both store a record.
//
// Two loads are exempt if both are followed and belong to different logs, have the same lineage, name different shards, or if one replaces
// the other or both replace a third. The catalog checks those cases. This package also exempts loads of different logs to which --set gives
// different values of one column.
//
// Rows are compared on the columns that both sides fill, and without those before the retention cutoff. A record without a time can be a
// copy of any other, so its load intersects every load of the source. A comparison holds a fixed amount of memory plus 1/256 of the smaller
// side's hashes, and may write 8 bytes per record to $TMPDIR.
package overlap

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// Cluster is the part of client.Client that a comparison uses.
type Cluster interface {
	RequestClaim(ctx context.Context, table string, claim client.ClaimRequest) (*client.ClaimResponse, error)
	RenewClaim(ctx context.Context, table, claim string) (*client.ClaimResponse, error)
	ReleaseClaim(ctx context.Context, table, claim string) error
	FindLoadsOfClaim(ctx context.Context, table, claim string) ([]client.Load, error)
	ListLoads(ctx context.Context, table, idPrefix string) ([]client.Load, error)
	SetLoadTimes(ctx context.Context, table string, update client.LoadTimesRequest) error
	Export(ctx context.Context, export client.ExportRequest, output io.Writer) (*client.ExportResult, error)
}

// Scan calls yield with consecutive batches of a file, and stops at its error. Every call yields the same records.
type Scan func(ctx context.Context, yield func(*batch.Batch) error) error

// Input is the records that one pass over a file is about to store.
type Input struct {
	Cluster Cluster
	// Table has no generated columns.
	Table *schema.Table
	// Load has the ID of the load that receives the records, and the attributes that it will have. Those need a Log.
	Load client.Load
	// Scan omits the stored prefix. Its batches have been through AttachHashes.
	Scan Scan
	// IsPolled is set for an input that is followed. Once a pass has intersected no load, the next ones
	// commit without a claim, and rely on the catalog to refuse a batch that needs one.
	IsPolled bool
	// IsAsNew skips the comparison.
	IsAsNew bool
	// GetLog returns the Log of a load, which for earlier releases it derives from the name. It may be nil.
	GetLog func(client.Load) string
	// IsDistinct reports whether provenance that the catalog does not have proves a load distinct. It may be nil.
	IsDistinct func(ctx context.Context, load client.Load, scanTimes client.TimeRange) (bool, error)
	// HasIncomparableHashes reports whether a line would have another hash in Scan than a load has stored for it. It may be nil.
	HasIncomparableHashes func(client.Load) bool
	// MayLackValues reports whether a column may be NULL in some records of loads, which may include Load,
	// only because it was added or first filled later. It may be nil.
	MayLackValues func(loads ...client.Load) bool
	// ListRevisedColumns returns the columns in which a load may have other values for a line than Scan, because its parser was another. It may be nil.
	ListRevisedColumns func(client.Load) []schema.ColumnID
	// Reread returns the stored prefix of a load's file, verified by its digest, or nil if that is unreadable. It may be nil.
	// The batches have been through AttachHashes. A file whose Scan fails is unreadable too.
	Reread func(context.Context, client.Load) (Scan, error)
	// LineCache, unless nil, keeps the results of Reread for the next passes.
	LineCache *LineCache
	// Notify, unless nil, tells the user what the loader waits for.
	Notify func(format string, arguments ...any)
}

// AttachHashes adds result.Hashes to result.Batch, with which they are then stored. It reports whether any is that of a request ID.
func AttachHashes(result logformat.Result) (hasRequestIDs bool) {
	hashes := make([]int64, len(result.Hashes))
	for index, hash := range result.Hashes {
		hashes[index], hasRequestIDs = int64(hash.Value), hasRequestIDs || hash.IsRequestID
	}
	result.Batch.AddLineHashes(hashes)
	return hasRequestIDs
}

// DigestConstants returns the client.Provenance.Constants of a file that gets the given values, by their columns.
func DigestConstants(valueByColumn map[string]string) (digests map[string]string) {
	formatDigest := func(text string) string { return strconv.FormatUint(xxh3.HashString(text)>>16, 36) }
	for column, constant := range valueByColumn {
		if digests == nil {
			digests = map[string]string{}
		}
		digests[formatDigest(column)] = formatDigest(constant)
	}
	return digests
}

// Cause is the rule by which a file conflicts with a load. It completes the phrase "load ID ...".
type Cause string

// The causes, in the order of the package's rules.
const (
	TimeOverlap Cause = "is from the same log and overlaps it in time"
	EqualLine   Cause = "has one of its lines"
	EqualRow    Cause = "has the values of one of its records, and its own file cannot be read to compare the lines"
	EqualRows   Cause = "has exactly its rows in their common time range"
)

// Conflict is a load that may have some of a file's records.
type Conflict struct {
	Load  client.Load
	Cause Cause
}

// ConflictError lists every load that conflicts with a file.
type ConflictError struct {
	// Times is the range of the whole file, including its stored prefix.
	Times     client.TimeRange
	Conflicts []Conflict
}

func (e *ConflictError) Error() string {
	const maxListedCount = 3
	var descriptions []string
	for _, conflict := range e.Conflicts[:min(len(e.Conflicts), maxListedCount)] {
		descriptions = append(descriptions, fmt.Sprintf("load %s (%s) %s", conflict.Load.ID, conflict.Load.Name, conflict.Cause))
	}
	if unlistedCount := len(e.Conflicts) - len(descriptions); unlistedCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("and %d more loads conflict", unlistedCount))
	}
	return "the file may repeat stored records: " + strings.Join(descriptions, "; ")
}
