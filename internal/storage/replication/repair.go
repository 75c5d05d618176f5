package replication

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

const (
	// repairCallTimeout allows for a source that must first verify a file of the largest size.
	repairCallTimeout = time.Minute
	// targetLifetime is how long after its last read a target still counts. It exceeds the pauses of one that yields.
	targetLifetime = 2 * time.Second
)

// The procedures of the source of a repair.
var (
	listFilesProcedure = rpc.Procedure[store.FileListRequest, []store.FileSummary]{Method: 68, Lane: rpc.Bulk}
	readChunkProcedure = rpc.Procedure[chunkRequest, chunkReply]{Method: 67, Lane: rpc.Bulk}
)

type chunkRequest struct {
	Chunk store.ChunkRequest `cbor:"1,keyasint"`
	// Target is the name of the caller.
	Target string `cbor:"2,keyasint"`
}

type chunkReply struct {
	Data []byte `cbor:"1,keyasint"`
	// CompetitorCount is 0 unless the source runs queries. Then it is the number of targets that read from it.
	CompetitorCount int `cbor:"2,keyasint,omitempty"`
}

// throttleKey gives the repairs of last copies a window of their own, so that they do not pause with the other fetches from a source.
type throttleKey struct {
	source     string
	isLastCopy bool
}

// repairTraffic is the state that the repairs of one worker share. The zero repairTraffic is ready for use.
type repairTraffic struct {
	// throttles has a *transfer.Throttle for each throttleKey.
	throttles sync.Map
	// noSpaceTime is when a repair last failed with store.ErrNoSpace, or nil.
	noSpaceTime atomic.Pointer[time.Time]
	// refusalTimes has, by snapshot.ExtentID, the time.Time at which its repair last failed with that or with store.ErrFillLimit.
	refusalTimes sync.Map

	mu sync.Mutex
	// readTimes has the time at which each target last read from this worker.
	readTimes map[string]time.Time
}

// recordRead returns the number of targets that have read recently, this one included.
func (t *repairTraffic) recordRead(target string) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.readTimes == nil {
		t.readTimes = map[string]time.Time{}
	}
	maps.DeleteFunc(t.readTimes, func(_ string, readTime time.Time) bool { return time.Since(readTime) > targetLifetime })
	t.readTimes[target] = time.Now()
	return len(t.readTimes)
}

// isRecentFailure outlasts the longest delay between two attempts of a repair.
func isRecentFailure(failureTime *time.Time) bool {
	return failureTime != nil && time.Since(*failureTime) < time.Minute
}

func (t *repairTraffic) recordResult(extent snapshot.ExtentID, err error) {
	if errors.Is(err, store.ErrNoSpace) {
		t.noSpaceTime.Store(new(time.Now()))
	}
	if errors.Is(err, store.ErrNoSpace) || errors.Is(err, store.ErrFillLimit) {
		t.refusalTimes.Store(extent, time.Now())
	} else if err == nil {
		t.refusalTimes.Delete(extent)
	}
}

// listRefusedExtents returns the recent refusals in ascending order, and forgets the others.
func (t *repairTraffic) listRefusedExtents() (extents []snapshot.ExtentID) {
	for extent, refusalTime := range t.refusalTimes.Range {
		if isRecentFailure(new(refusalTime.(time.Time))) {
			extents = append(extents, extent.(snapshot.ExtentID))
		} else {
			t.refusalTimes.CompareAndDelete(extent, refusalTime)
		}
	}
	slices.Sort(extents)
	return extents
}

func (n *Node) registerRepairSource(mux *rpc.Mux) {
	catalog.MeasureCopiesProcedure.Handle(mux, func(_ context.Context, extents *[]snapshot.ExtentID) (*catalog.CopySizes, error) {
		return new(catalog.CopySizes(n.store.MeasureCopies(*extents))), nil
	})
	listFilesProcedure.Handle(mux, func(ctx context.Context, request *store.FileListRequest) (*[]store.FileSummary, error) {
		files, err := n.store.ListFiles(ctx, request)
		return &files, err
	})
	readChunkProcedure.Handle(mux, func(ctx context.Context, request *chunkRequest) (*chunkReply, error) {
		data, err := n.store.ReadChunk(ctx, &request.Chunk)
		reply, targetCount := &chunkReply{Data: data}, n.repairs.recordRead(request.Target)
		if n.store.IsServingQueries() {
			reply.CompetitorCount = targetCount
		}
		return reply, err
	})
}

func (s replicaStorage) FetchExtent(ctx context.Context, assignment *catalog.Assignment) error {
	n, sources := s.node, make([]store.Source, len(assignment.Sources))
	if n.restoreRequestCount.Load() > 0 {
		return errcode.New(errcode.Conflict, "a request of an earlier restore is still running")
	}
	for index, peer := range assignment.Sources {
		throttle, _ := n.repairs.throttles.LoadOrStore(throttleKey{peer.Name, assignment.IsLastCopy}, &transfer.Throttle{IsUrgent: assignment.IsLastCopy})
		sources[index] = &remoteSource{node: n, peer: peer, throttle: throttle.(*transfer.Throttle)}
	}
	err := s.repairCopy(ctx, assignment, sources)
	n.repairs.recordResult(assignment.Extent, err)
	if err != nil && ctx.Err() == nil {
		n.config.Logger.Warn("repair failed", "extent", assignment.Extent, "error", err)
	}
	return err
}

// remoteSource is the store.Source of another worker.
type remoteSource struct {
	node     *Node
	peer     rpc.Peer
	throttle *transfer.Throttle
}

func callSource[Request, Reply any](
	ctx context.Context, node *Node, peer rpc.Peer, procedure rpc.Procedure[Request, Reply], request *Request,
) (reply *Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, repairCallTimeout)
	defer cancel()
	err = node.runWhileAlive(ctx, peer, func(ctx context.Context) (err error) {
		reply, err = procedure.Call(ctx, node.config.Transport, peer, request)
		return err
	})
	return reply, err
}

func (s *remoteSource) ListFiles(ctx context.Context, request *store.FileListRequest) ([]store.FileSummary, error) {
	files, err := callSource(ctx, s.node, s.peer, listFilesProcedure, request)
	if err != nil {
		return nil, err
	}
	return *files, nil
}

func (s *remoteSource) ReadChunk(ctx context.Context, request *store.ChunkRequest) (data []byte, err error) {
	err = s.throttle.Run(ctx, request.Size, func() (competitorCount int, err error) {
		reply, err := callSource(ctx, s.node, s.peer, readChunkProcedure, &chunkRequest{Chunk: *request, Target: s.node.config.Self.Name})
		if err != nil {
			return 0, err
		}
		if data, competitorCount = reply.Data, reply.CompetitorCount; s.node.store.IsServingQueries() {
			competitorCount = max(competitorCount, 1)
		}
		return competitorCount, nil
	})
	return data, err
}
