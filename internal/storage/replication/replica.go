package replication

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// commitNotice tells a replica what it may index. It is only a hint.
type commitNotice struct {
	_      struct{} `cbor:",toarray"`
	Extent snapshot.ExtentID
	End    snapshot.Sequence
}

// The procedures of a replica. The lane of an append depends on its size.
var (
	appendProcedure = rpc.Procedure[appendMessage, appendReply]{Method: 64}
	commitProcedure = rpc.Procedure[commitNotice, struct{}]{Method: 66}
)

// Register adds the replica's procedures to mux.
func (n *Node) Register(mux *rpc.Mux) {
	n.handleAppends(mux, func(ctx context.Context, message *appendMessage) (*appendReply, error) {
		if err := n.checkDiskReserve(); err != nil {
			return nil, err
		}
		err := n.store.Append(ctx, &message.Group)
		if source := message.MergeSource; err == nil && source != nil && source.Name != n.config.Self.Name {
			n.store.SetMergeSource(message.Extent, remoteMergeSource{node: n, peer: *source})
		}
		_, writeTime := n.store.GetLogWriteTimes(message.Extent)
		return &appendReply{WriteTime: writeTime, RequiresAdmission: n.store.RequiresAdmission()}, err
	})
	admitGroupProcedure.Handle(mux, func(ctx context.Context, decodedBytes *int64) (*struct{}, error) {
		return &struct{}{}, n.store.AdmitGroup(ctx, *decodedBytes)
	})
	logWriteTimeProcedure.Handle(mux, func(_ context.Context, extent *snapshot.ExtentID) (*time.Duration, error) {
		writeTime, _ := n.store.GetLogWriteTimes(*extent)
		return &writeTime, nil
	})
	trialWriteProcedure.Handle(mux, n.serveTrialWrite)
	n.detector.Register(mux, nil)
	commitProcedure.Handle(mux, func(_ context.Context, notice *commitNotice) (*struct{}, error) {
		n.store.Commit(notice.Extent, notice.End)
		return nil, nil
	})
	catalog.ListCopySizesProcedure.Handle(mux, func(context.Context, *struct{}) (*catalog.CopySizes, error) {
		return new(catalog.CopySizes(n.store.ListCopySizes())), nil
	})
	n.registerRepairSource(mux)
	n.registerMergeSource(mux)
}

func (n *Node) checkDiskReserve() error {
	if space := n.diskSpace.Load(); space.IsBelowReserve() {
		return errcode.New(errcode.DiskUnavailable, "disk is full: %d of %d bytes are free", space.FreeBytes, space.TotalBytes)
	}
	return nil
}

// replicaStorage implements catalog.Storage.
type replicaStorage struct{ node *Node }

func (s replicaStorage) ListCopies() []snapshot.ExtentIdentity { return s.node.store.ListCopies() }

func (s replicaStorage) SealExtent(batches snapshot.BatchRange, retracted []snapshot.Span) error {
	s.node.store.SetRetractedBatches(batches.GetIdentity(), retracted)
	return s.node.store.Seal(batches)
}

func (s replicaStorage) VerifyExtent(ctx context.Context, batches snapshot.BatchRange) error {
	return s.node.store.VerifyCopy(ctx, batches)
}

func (s replicaStorage) DeleteCopy(identity snapshot.ExtentIdentity) error {
	return s.node.store.Delete(s.node.ctx, identity)
}
