package service

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Export is the whole catalog as of one snapshot. No extent is deleted until it is closed.
type Export struct {
	Snapshot catalog.Snapshot
	// Extents holds the batches that the catalog refers to.
	Extents []state.RetainedExtent
	state   *consensus.Export
	release func()
}

// ErrUnconfirmed is the error of OpenExport if the caller must call WaitForConfirmations first.
var ErrUnconfirmed = errors.New("an extent of release 0.1.0 is not confirmed")

// ErrUnkeptIDs is the error of OpenExport if the caller must call KeepPurgedIDs first. The export would have neither those IDs nor their extent.
var ErrUnkeptIDs = errors.New("the record IDs of a purged extent are not in the catalog yet")

// OpenExport takes a snapshot. The caller must close the Export.
func (s *Service) OpenExport(ctx context.Context) (*Export, error) {
	// The lease is on the oldest possible snapshot, since a pin that holds purged extents may be deleted during the backup.
	release := s.leases.acquire(1)
	export, err := retryWhileUnavailable(ctx, func() (*Export, error) { return s.tryOpenExport(ctx) })
	if err != nil {
		release()
		return nil, err
	}
	export.release = release
	return export, nil
}

func (s *Service) tryOpenExport(ctx context.Context) (*Export, error) {
	if err := s.maybeStartEpoch(ctx); err != nil {
		return nil, err
	}
	export := new(Export)
	var unconfirmed *snapshot.Unconfirmed
	var unkeptRuns []state.PurgedIDRun
	result, opened, err := s.node.ProposeAndExport(ctx, s.encodeProposal(state.Proposal{Command: new(state.TakeSnapshot)}), func(store kv.Reader) {
		export.Extents, unconfirmed = s.machine.ListRetainedExtents(), s.machine.FindUnconfirmed()
		unkeptRuns = s.machine.ListPurgedIDRuns(store, s.machine.ListDeletableExtents())
	})
	if err != nil {
		return nil, err
	}
	export.Snapshot, err = state.GetValue[catalog.Snapshot](result.(state.Result))
	if err == nil && unconfirmed != nil {
		err = ErrUnconfirmed
	} else if err == nil && len(unkeptRuns) > 0 {
		err = ErrUnkeptIDs
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	export.state = opened
	return export, nil
}

// VisitPairs calls visit with each record of the catalog, in the order of the keys.
func (e *Export) VisitPairs(visit func(kv.Pair) error) error {
	for startKey := []byte(nil); ; {
		pairs, err := e.state.ReadPairs(startKey)
		if err != nil || len(pairs) == 0 {
			return err
		}
		for _, pair := range pairs {
			if !state.IsExported(pair.Key) {
				continue
			}
			if err := visit(pair); err != nil {
				return err
			}
		}
		startKey = slices.Concat(pairs[len(pairs)-1].Key, []byte{0})
	}
}

// Close ends the export.
func (e *Export) Close() {
	e.state.Close()
	e.release()
}

// ListReadableCopies returns the workers from which an extent can be read, as far as this coordinator knows.
func (s *Service) ListReadableCopies(extent snapshot.ExtentID) ([]rpc.Peer, error) {
	return readLocal(s, func(kv.Reader) ([]rpc.Peer, error) { return s.machine.ListReadableCopies(extent), nil })
}
