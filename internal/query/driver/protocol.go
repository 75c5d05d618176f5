package driver

import (
	"time"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/model/rowcodec"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
)

// The procedures that a coordinator calls on a driver.
var (
	// Run executes a query.
	Run = rpc.Procedure[Request, Reply]{Method: 112}
	// WaitForExchange returns when the driver starts an exchange, before its load can delay the reply.
	// It fails when the query with the given account ends.
	WaitForExchange = rpc.Procedure[collective.Account, struct{}]{Method: 116}
	// FetchSample returns liveness.SampleBytes, which measure the link.
	FetchSample = rpc.Procedure[struct{}, []byte]{Method: 118}
)

// Method selects an algorithm; the empty Method leaves that to the planner.
type Method string

// The baselines. Each applies to its kind of aggregate and leaves the others to the planner.
const (
	MethodShuffle   Method = "shuffle"
	MethodTPUT      Method = "tput"
	MethodBisection Method = "bisection"
)

// Request is a query with its snapshot. The snapshot and the directory are sent
// as changes to what the driver is expected to have, to spare the coordinator's link.
type Request struct {
	// Attachments has the lookups that Query names. The coordinator omits large contents until the driver reports a miss.
	Attachments []*attachment.Attachment `cbor:"160,keyasint,omitempty"`
	// Query is nil in a request that only fills the driver's caches.
	Query *plan.Query `cbor:"1,keyasint"`
	View  ViewDelta   `cbor:"2,keyasint"`
	// Peers is the directory with digest DirectoryDigest, or empty if the driver should have it.
	DirectoryDigest uint32              `cbor:"3,keyasint"`
	Peers           collective.PeerList `cbor:"4,keyasint,omitempty"`
	// Zones is collective.Directory.Zones, if Peers is set.
	Zones []collective.ZoneNumber `cbor:"22,keyasint,omitempty"`
	// Avoided lists the workers that are down or were recently slow.
	Avoided []snapshot.WorkerID `cbor:"5,keyasint,omitempty"`
	// Down lists those of Avoided that are down.
	Down []snapshot.WorkerID `cbor:"12,keyasint,omitempty"`
	// Slow lists those of Avoided that have been late so often that the other workers' loads are leveled without them.
	Slow []snapshot.WorkerID `cbor:"23,keyasint,omitempty"`
	// NewestDay is GetDay of the table's newest record.
	NewestDay int64 `cbor:"24,keyasint,omitempty"`
	// WarmupTurn, if positive, runs the query only to fill the caches of the copies that are not its readers. The reply has no rows.
	WarmupTurn int `cbor:"25,keyasint,omitempty"`
	// WarmupWorkers, unless empty, lists the only workers whose copies a warm-up reads, in ascending order.
	WarmupWorkers []snapshot.WorkerID `cbor:"26,keyasint,omitempty"`
	// Timeout is unlimited if 0.
	Timeout time.Duration `cbor:"6,keyasint,omitempty"`
	// RecordBytes is the mean raw size of a record, which bounds that of a key.
	RecordBytes uint64    `cbor:"7,keyasint,omitempty"`
	Method      Method    `cbor:"8,keyasint,omitempty"`
	NoCache     bool      `cbor:"9,keyasint,omitempty"`
	Owner       ViewOwner `cbor:"10,keyasint"`
	// MaxResultBytes limits EstimateResultBytes, since the coordinator may have less memory than the driver.
	MaxResultBytes int64 `cbor:"11,keyasint,omitempty"`
	// SkippedExtents lists, in ascending order, those that overlap WidenWindow of the query's window, but not the window.
	SkippedExtents []snapshot.ExtentID `cbor:"15,keyasint,omitempty"`
	Account        collective.Account  `cbor:"16,keyasint"`
	// Generation is the generation of the coordinator's catalog, by which a worker recognizes a coordinator that a recovery has replaced.
	Generation uint64 `cbor:"20,keyasint,omitempty"`
	// IsDominant states that the query's user has most of the coordinator's queries.
	IsDominant bool `cbor:"271,keyasint,omitempty"`
	// Concurrency is the number of queries that the coordinator is running.
	Concurrency int `cbor:"350,keyasint,omitempty"`
	// Cache is nil if the query neither uses nor leaves partial results.
	Cache *CacheOptions `cbor:"270,keyasint,omitempty"`
	// IsExportPage states that an export waits for the result, and meanwhile keeps its memory.
	IsExportPage bool `cbor:"21,keyasint,omitempty"`
	// IsProfiled asks for Reply.Profile.
	IsProfiled bool `cbor:"220,keyasint,omitempty"`
}

// CacheMisses states what a driver lacks of a request's base view and directory. It has cached the rest.
type CacheMisses struct {
	View        bool `cbor:"1,keyasint,omitempty"`
	Directory   bool `cbor:"2,keyasint,omitempty"`
	Attachments bool `cbor:"160,keyasint,omitempty"`
}

// Reply is the outcome of a Request. Rows is the result only if CacheMisses and Missing are unset.
type Reply struct {
	CacheMisses CacheMisses `cbor:"1,keyasint,omitempty"`
	// Missing lists the extents of which no copy answered.
	Missing []snapshot.ExtentID `cbor:"2,keyasint,omitempty"`
	Rows    rowcodec.Rows       `cbor:"3,keyasint,omitzero"`
	// Rounds details the first maxDetailedRounds rounds. Total covers all RoundCount.
	Rounds     []RoundStats     `cbor:"4,keyasint,omitempty"`
	RoundCount int              `cbor:"5,keyasint,omitempty"`
	Total      collective.Stats `cbor:"6,keyasint"`
	// IsCached states that the result used bounds or partial results from an earlier query.
	IsCached bool    `cbor:"7,keyasint,omitempty"`
	Profile  Profile `cbor:"220,keyasint,omitzero"`
	// Callers is collective.Root.ListCallers, if Total.HasLostReports.
	Callers []snapshot.WorkerID `cbor:"221,keyasint,omitempty"`
}

// EstimateReplyBytes is EstimateResultBytes for the rows of query, which may be nil. Those of a lookup are never formatted.
func EstimateReplyBytes(query *plan.Query, rows [][]value.Value) int64 {
	if query != nil && query.Records != nil && query.Records.IsLookup {
		return estimateDecodedBytes(rows)
	}
	return EstimateResultBytes(rows)
}

// EstimateResultBytes returns the memory that a node needs to hold rows and to encode them.
func EstimateResultBytes(rows [][]value.Value) (byteCount int64) {
	// A cell exists as a value, as a formatted text and in a buffer that grows by doubling.
	const cellBytes, copyCount = 96, 4
	for _, row := range rows {
		for _, cell := range row {
			byteCount += cellBytes + copyCount*int64(len(cell.Key))
		}
	}
	return byteCount
}

// maxDetailedRounds keeps the statistics within a few KB of the coordinator's link.
const maxDetailedRounds = 80

// RoundStats describes one round for EXPLAIN ANALYZE.
type RoundStats struct {
	_      struct{} `cbor:",toarray"`
	Method string
	// Bound is the total that a key had to reach, if one was known.
	Bound string
	// Candidates counts the keys or values that could still be an answer before the round.
	Candidates  uint64
	Bytes       uint64
	Elapsed     time.Duration
	SlowestNode string
	Hedges      uint64
	Duplicates  uint64
}
