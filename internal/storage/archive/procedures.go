package archive

import (
	"context"
	"errors"
	"syscall"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// The procedures that a coordinator calls on workers. All are idempotent, and may take hours.
var (
	BackupProcedure  = rpc.Procedure[BackupRequest, BackupReply]{Method: 80}
	RestoreProcedure = rpc.Procedure[RestoreRequest, struct{}]{Method: 81}
	CleanupProcedure = rpc.Procedure[CleanupRequest, struct{}]{Method: 83}
	SpaceProcedure   = rpc.Procedure[catalog.Revision, SpaceReply]{Method: 84}
)

// PingMethod is the method of the failure detector that watches those calls.
const PingMethod rpc.Method = 82

// BackupRequest asks a worker to write the committed batches of one extent to Location.
type BackupRequest struct {
	Location string              `cbor:"1,keyasint"`
	Batches  snapshot.BatchRange `cbor:"2,keyasint"`
	// Previous is the same extent in an earlier backup at Location, or nil.
	Previous *Extent `cbor:"3,keyasint,omitempty"`
	// IsFullCheck checks the digests of the files of Previous, and not only their sizes.
	IsFullCheck bool `cbor:"4,keyasint,omitempty"`
	// HeaderChunk is the catalog chunk with the revision of this backup's snapshot, so no earlier copy of Location has it.
	HeaderChunk Object `cbor:"5,keyasint"`
}

// BackupReply answers a BackupRequest.
type BackupReply struct {
	Extent       Extent `cbor:"1,keyasint"`
	WrittenBytes int64  `cbor:"2,keyasint,omitempty"`
}

// RestoreRequest asks a worker to fetch a copy of Extent from Location. The error is errcode.TooLarge if the copy does not fit its disk.
type RestoreRequest struct {
	Location string `cbor:"1,keyasint"`
	Extent   Extent `cbor:"2,keyasint"`
	// Attempt is the revision at which the restore began.
	Attempt catalog.Revision `cbor:"3,keyasint"`
}

// CleanupRequest asks a worker to delete the files that other restore attempts than Attempt have fetched.
type CleanupRequest struct {
	Attempt catalog.Revision `cbor:"1,keyasint"`
	// KeptExtents is ascending. It lists the extents whose files Attempt may reuse on this worker.
	KeptExtents []snapshot.ExtentID `cbor:"2,keyasint,omitempty"`
	// Location and Snapshot identify the backup of Attempt.
	Location string      `cbor:"3,keyasint"`
	Snapshot snapshot.ID `cbor:"4,keyasint"`
}

// SpaceReply has the results of store.Store.MeasureSpaceWithout for the copies that restores have fetched. The request is the attempt.
type SpaceReply struct {
	Disk              catalog.DiskSpace `cbor:"1,keyasint"`
	CopyOverheadBytes int64             `cbor:"2,keyasint,omitempty"`
}

// Register adds a worker's procedures to mux.
func Register(mux *rpc.Mux, local *store.Store, checker AttemptChecker) {
	mux.Handle(PingMethod, liveness.NewPingHandler(nil, local.IsDiskHung))
	BackupProcedure.Handle(mux, func(ctx context.Context, request *BackupRequest) (*BackupReply, error) {
		archive, err := Open(request.Location)
		if err != nil {
			return nil, err
		}
		if err := archive.checkHeaderChunk(ctx, request.HeaderChunk); err != nil {
			return nil, err
		}
		reply, err := archive.backUpExtent(ctx, local, request)
		if err != nil {
			return nil, err
		}
		return reply, archive.checkHeaderChunk(ctx, request.HeaderChunk) // The location may have been unmounted meanwhile.
	})
	registerRestore(mux, local, newRestoreFence(checker))
}

func registerRestore(mux *rpc.Mux, local *store.Store, fence *restoreFence) {
	SpaceProcedure.Handle(mux, func(ctx context.Context, attempt *catalog.Revision) (*SpaceReply, error) {
		tokens, err := fence.checker.CheckRestoreAttempt(ctx, *attempt)
		if err != nil {
			return nil, err
		}
		space, copyOverheadBytes, err := local.MeasureSpaceWithout(append(tokens.Failed, tokens.Current))
		return &SpaceReply{Disk: catalog.DiskSpace{FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes}, CopyOverheadBytes: copyOverheadBytes}, err
	})
	RestoreProcedure.Handle(mux, func(ctx context.Context, request *RestoreRequest) (*struct{}, error) {
		archive, err := Open(request.Location)
		if err != nil {
			return nil, err
		}
		files, err := archive.readIndex(ctx, &request.Extent)
		if err != nil {
			return nil, err
		}
		err = fence.runRequest(ctx, request, func(ctx context.Context, tokens *catalog.RestoreTokens) error {
			return archive.restoreExtent(ctx, local, request.Extent.Batches.WithToken(tokens.Current), files, tokens.Failed)
		})
		if errors.Is(err, store.ErrNoSpace) || errors.Is(err, syscall.ENOSPC) {
			return nil, errcode.New(errcode.TooLarge, "%w", err)
		}
		return &struct{}{}, err
	})
	CleanupProcedure.Handle(mux, func(ctx context.Context, request *CleanupRequest) (*struct{}, error) {
		return &struct{}{}, deleteUnusedCopies(ctx, local, fence, request)
	})
}
