// Package collective applies an operation to every task of a snapshot and brings
// the partial results to one node, through a tree or a grid exchange. It retries
// and hedges on other nodes, checks coverage and counts bytes. It knows no query.
package collective

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/lru"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// Operator is a decoded operation. Its results must be pure functions of the
// operation and the batch ranges, because any replica may compute them, twice.
type Operator interface {
	// RunTask returns the partial result of ranges, and the number of records that it found in them.
	RunTask(ctx context.Context, session *Session, ranges []snapshot.BatchRange) (partial []byte, recordCount uint64, err error)
	// Merge combines the partial results of disjoint sets of tasks.
	Merge(partials [][]byte) ([]byte, error)
}

// PieceOperator is an Operator that treats the parts of each Piece differently.
type PieceOperator interface {
	Operator
	// RunPieces replaces RunTask. It counts a record once for each piece that has it.
	RunPieces(ctx context.Context, session *Session, rangesByPiece [][]snapshot.BatchRange) (partial []byte, recordCount uint64, err error)
}

// ExchangeOperator is an Operator whose results can be divided among verifiers.
type ExchangeOperator interface {
	Operator
	// Split merges partials into count pieces, each for one verifier.
	Split(partials [][]byte, count int) ([][]byte, error)
	// Finalize reduces the pieces that one verifier received, or the results of several verifiers.
	Finalize(partials [][]byte) ([]byte, error)
}

// Config configures a Node.
type Config struct {
	Self      rpc.Peer
	Transport rpc.Transport
	// DecodeOperation returns the Operator for an encoded operation. It serves the one request of ctx.
	DecodeOperation func(ctx context.Context, operation []byte) (Operator, error)
	// Seed must differ between runs of the same node.
	Seed uint64
	// Memory and Cores are the node's. Nil is unlimited.
	Memory *memory.Budget
	Cores  *cpu.Scheduler
	// DuplicateMode applies to the rounds of which the node is the root.
	DuplicateMode DuplicateMode
	// IsLoaded, if set, tells the nodes that ping this one whether it has a reason to answer late.
	IsLoaded func() bool
	// IsDiskStalled, if set, makes the node count as silent while it returns true.
	IsDiskStalled func() bool
	// GetDiskWait, if set, returns for how long the oldest pending call has been waiting for the disk.
	GetDiskWait func() time.Duration
}

// Node is one worker's part in collectives: leaf, aggregator, relay, verifier and root.
type Node struct {
	config         Config
	sessions       *sessionTable
	queries        *queryCounter
	detector       *liveness.Detector
	ledger         *Ledger
	distance       zoneDistance
	standby        standbySampler
	lateness       latenessTable
	lostDuplicates lossTable
	// hasSilentZone is the result of the last Root.checkZones.
	hasSilentZone atomic.Bool

	directories *lru.Cache[uint32, Directory]
	// fetchingDirectory is held by the fetch whose result other callers wait for.
	fetchingDirectory *semaphore.Weighted

	attachments        *attachment.Cache
	fetchingAttachment *semaphore.Weighted
}

// The methods 96 to 111 belong to this package.
const (
	methodServe rpc.Method = 96 + iota
	methodFetchDirectory
	methodFetchList
	methodHedge
	methodPing
	methodReportOutage
	methodCollectTraffic
	methodFetchTaskAge
	methodFetchAttachment
)

// methodIdlePing is in the catalog's range, so that an idle cluster counts no bytes for queries.
const methodIdlePing rpc.Method = 44

// NewIdleTable returns a reachability table for checks that no query has asked for.
func NewIdleTable(transport rpc.Transport) *liveness.Table {
	return liveness.NewDetector(transport, methodIdlePing).GetTable()
}

// NewDetector returns a failure detector for the nodes of collectives.
func NewDetector(transport rpc.Transport) *liveness.Detector {
	return liveness.NewDetector(transport, methodPing)
}

// NewNode returns a node that serves calls once it is registered.
func NewNode(config Config) *Node {
	sessions := &sessionTable{config: &config}
	config.Memory.SetCacheEvictor(memory.Query, func(int64) { sessions.evictCaches() })
	ledger := &Ledger{self: config.Self, transport: config.Transport, startTime: time.Now()}
	return &Node{
		config:            config,
		sessions:          sessions,
		detector:          NewDetector(ledger),
		distance:          zoneDistance{detector: liveness.NewDetector(config.Transport, methodIdlePing)},
		ledger:            ledger,
		queries:           newQueryCounter(config.Seed),
		directories:       lru.New[uint32, Directory](maxCachedDirectories),
		fetchingDirectory: semaphore.NewWeighted(1),

		attachments: newAttachmentCache(config.Memory), fetchingAttachment: semaphore.NewWeighted(1),
	}
}

// Register adds the node's handlers to mux.
func (n *Node) Register(mux *rpc.Mux) {
	n.ledger.Handle(mux, methodServe, n.serveEncoded)
	n.ledger.Handle(mux, methodFetchDirectory, fetchDirectory.NewHandler(n.serveDirectory))
	n.ledger.Handle(mux, methodFetchAttachment, fetchAttachment.NewHandler(n.serveAttachment))
	n.ledger.Handle(mux, methodFetchList, fetchList.NewHandler(n.serveList))
	n.ledger.Handle(mux, methodHedge, requestHedge.NewHandler(n.serveHedge))
	n.ledger.Handle(mux, methodFetchTaskAge, fetchTaskAge.NewHandler(n.serveTaskAge))
	n.ledger.Handle(mux, methodReportOutage, reportOutage.NewHandler(n.serveOutageReport))
	n.ledger.Handle(mux, methodPing, liveness.NewPingHandler(n.config.IsLoaded, n.config.IsDiskStalled))
	mux.Handle(methodIdlePing, liveness.NewPingHandler(nil, n.config.IsDiskStalled))
	collectTraffic.Handle(mux, n.ledger.serveTraffic)
}

// GetDetector returns the node's failure detector.
func (n *Node) GetDetector() *liveness.Detector { return n.detector }

// GetLedger returns the transport that counts the node's calls for their queries.
func (n *Node) GetLedger() *Ledger { return n.ledger }

// Close releases what queries have cached on the node.
func (n *Node) Close() { n.sessions.close() }

// IsPermanent reports whether err is a property of the query, so that another node would fail alike. Overload
// counts too: more attempts would add to it, and must not make a healthy worker look unavailable.
func IsPermanent(err error) bool {
	code := errcode.Get(err)
	return code == errcode.TooLarge || code == errcode.InvalidInput || code == errcode.Unsupported || code == errcode.Overloaded || code == errcode.Panicked
}
