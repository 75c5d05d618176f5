package replication

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// commitNotice tells a replica what it may index. It is only a hint.
type commitNotice struct {
	_      struct{} `cbor:",toarray"`
	Extent snapshot.ExtentID
	End    snapshot.Sequence
}

// The procedures of a replica. The lane of an append depends on its size.
var (
	appendProcedure    = rpc.Procedure[store.Group, struct{}]{Method: 64}
	commitProcedure    = rpc.Procedure[commitNotice, struct{}]{Method: 66}
	readChunkProcedure = rpc.Procedure[store.ChunkRequest, store.Chunk]{Method: 67, Lane: rpc.Bulk}
)

// Register adds the replica's procedures to mux.
func (n *Node) Register(mux *rpc.Mux) {
	appendProcedure.Handle(mux, func(ctx context.Context, group *store.Group) (*struct{}, error) {
		return nil, n.store.Append(ctx, group)
	})
	n.detector.Register(mux, nil)
	commitProcedure.Handle(mux, func(_ context.Context, notice *commitNotice) (*struct{}, error) {
		n.store.Commit(notice.Extent, notice.End)
		return nil, nil
	})
	readChunkProcedure.Handle(mux, n.store.ReadChunk)
}

const (
	// chunkTimeout allows for a source that must first index its tail.
	chunkTimeout = time.Minute
	// minChunkPause bounds repair to 64 MiB/s on a fast link.
	minChunkPause = 4 * time.Millisecond
)

// replicaStorage implements catalog.Storage.
type replicaStorage struct{ node *Node }

func (s replicaStorage) ListExtents() []snapshot.ExtentID { return s.node.store.ListExtents() }

func (s replicaStorage) SealExtent(extent snapshot.ExtentID, batchCount snapshot.Sequence) error {
	return s.node.store.Seal(extent, batchCount)
}

func (s replicaStorage) DeleteExtent(extent snapshot.ExtentID) error {
	return s.node.store.Delete(s.node.ctx, extent)
}

func (s replicaStorage) FetchExtent(ctx context.Context, extent snapshot.ExtentID, batchCount snapshot.Sequence, peers []rpc.Peer) error {
	sources := make([]store.Source, len(peers))
	for index, peer := range peers {
		sources[index] = s.node.newRepairSource(peer)
	}
	err := s.node.store.Restore(ctx, extent, batchCount, sources)
	if err != nil && ctx.Err() == nil {
		s.node.config.Logger.Warn("repair failed", "extent", extent, "error", err)
	}
	return err
}

// newRepairSource reads from peer, and pauses after each chunk for as long as it
// took. Repair thus takes at most half of a link, whatever its speed.
func (n *Node) newRepairSource(peer rpc.Peer) store.Source {
	return func(ctx context.Context, request *store.ChunkRequest) (*store.Chunk, error) {
		const maxChunkPause = time.Second
		startTime := time.Now()
		callContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		defer cancel()
		var chunk *store.Chunk
		err := n.runWhileAlive(callContext, peer, func(ctx context.Context) (err error) {
			chunk, err = readChunkProcedure.Call(ctx, n.config.Transport, peer, request)
			return err
		})
		if err != nil {
			return nil, err
		}
		return chunk, clock.Sleep(ctx, min(max(time.Since(startTime), minChunkPause), maxChunkPause))
	}
}
