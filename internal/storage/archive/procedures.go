package archive

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// The procedures that a coordinator calls on workers. Both are idempotent, and may take hours.
var (
	BackupProcedure  = rpc.Procedure[BackupRequest, BackupReply]{Method: 80}
	RestoreProcedure = rpc.Procedure[RestoreRequest, struct{}]{Method: 81}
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
}

// BackupReply answers a BackupRequest.
type BackupReply struct {
	Extent       Extent `cbor:"1,keyasint"`
	WrittenBytes int64  `cbor:"2,keyasint,omitempty"`
}

// RestoreRequest asks a worker to fetch a copy of Extent from Location.
type RestoreRequest struct {
	Location string `cbor:"1,keyasint"`
	Extent   Extent `cbor:"2,keyasint"`
	// Attempt is the revision at which the restore began.
	Attempt catalog.Revision `cbor:"3,keyasint"`
}

// Register adds a worker's procedures to mux.
func Register(mux *rpc.Mux, local *store.Store, checker AttemptChecker) {
	mux.Handle(PingMethod, liveness.NewPingHandler(nil, local.IsDiskHung))
	BackupProcedure.Handle(mux, func(ctx context.Context, request *BackupRequest) (*BackupReply, error) {
		archive, err := Open(request.Location)
		if err != nil {
			return nil, err
		}
		return archive.backUpExtent(ctx, local, request)
	})
	fence := newRestoreFence(checker)
	RestoreProcedure.Handle(mux, func(ctx context.Context, request *RestoreRequest) (*struct{}, error) {
		archive, err := Open(request.Location)
		if err != nil {
			return nil, err
		}
		// The index is read first, so that no call of the location lies between the fence's check and the deletion of a copy.
		files, err := archive.readIndex(ctx, &request.Extent)
		if err != nil {
			return nil, err
		}
		restore := func(ctx context.Context) error {
			if err := local.MarkPendingImport(); err != nil {
				return err
			}
			if err := archive.restoreExtent(ctx, local, &request.Extent, files); err != nil {
				return err
			}
			return local.MarkImportedCopy(request.Extent.Batches.Extent, uint64(request.Attempt))
		}
		return &struct{}{}, local.RunImport(func() error { return fence.runRequest(ctx, request, restore) })
	})
}
