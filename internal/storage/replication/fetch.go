package replication

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// The procedures of a store.MergeSource.
var (
	listMergedFilesProcedure = rpc.Procedure[snapshot.ExtentIdentity, store.MergedFileList]{Method: 69}
	readMergedChunkProcedure = rpc.Procedure[store.ChunkRequest, []byte]{Method: 70, Lane: rpc.Bulk}
)

func (n *Node) registerMergeSource(mux *rpc.Mux) {
	listMergedFilesProcedure.Handle(mux, func(ctx context.Context, identity *snapshot.ExtentIdentity) (*store.MergedFileList, error) {
		return n.store.ListMergedFiles(ctx, *identity)
	})
	readMergedChunkProcedure.Handle(mux, func(ctx context.Context, request *store.ChunkRequest) (*[]byte, error) {
		data, err := n.store.ReadChunk(ctx, request)
		return &data, err
	})
}

// chooseMergeSource returns the replica that merges group for the others, or nil if each merges for itself.
// It is not the writer, which has the larger share of the work already: it builds the batches.
func (n *Node) chooseMergeSource(replicas []catalog.Replica, group *store.Group) *rpc.Peer {
	index := slices.IndexFunc(replicas, func(replica catalog.Replica) bool { return replica.Worker != n.GetWorkerID() })
	if index < 0 || !slices.ContainsFunc(group.Batches, store.IsPrebuilt) {
		return nil
	}
	return &replicas[index].Peer
}

// remoteMergeSource is the store.MergeSource of another worker.
type remoteMergeSource struct {
	node *Node
	peer rpc.Peer
}

func (s remoteMergeSource) ListMergedFiles(ctx context.Context, identity snapshot.ExtentIdentity) (*store.MergedFileList, error) {
	return callSource(ctx, s.node, s.peer, listMergedFilesProcedure, &identity)
}

// ReadChunk does not pause for queries as a repair does, because a copy that falls behind leaves them many small segments.
func (s remoteMergeSource) ReadChunk(ctx context.Context, request *store.ChunkRequest) (data []byte, err error) {
	err = s.node.fetchThrottle.Run(ctx, request.Size, func() (competitorCount int, err error) {
		reply, err := callSource(ctx, s.node, s.peer, readMergedChunkProcedure, request)
		if err == nil {
			data = *reply
		}
		return 0, err
	})
	return data, err
}
