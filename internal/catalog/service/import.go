package service

import (
	"context"
	"errors"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// maxImportBytes bounds the pairs of one command, and leaves room for the last key and the envelope.
	maxImportBytes = consensus.MaxCommandBytes / 2
	// pairOverheadBytes bounds the encoded size of an empty pair.
	pairOverheadBytes = 9
	// importStepTimeout outlasts several elections.
	importStepTimeout = time.Minute
)

// Import fills an empty catalog with the pairs of an Export. The catalog refuses clients until an Import has finished.
type Import struct {
	service *Service
	// pending is the next command, with pendingBytes of pairs.
	pending      state.ImportRecords
	pendingBytes int
}

// ErrImportFinished is the error of BeginImport if an earlier attempt of the same request has finished the import.
var ErrImportFinished = errors.New("an earlier attempt of the request has finished the import")

// proposeImportStep gives the client's request ID only to the first and the last command, and its time only to the first.
func proposeImportStep[Value any](ctx context.Context, s *Service, command state.Command) (Value, error) {
	switch command := command.(type) {
	case *state.BeginImport:
		if command.ReplacedAttempt != 0 {
			ctx = WithAttempt(ctx, Attempt{})
		}
	case *state.FinishImport:
		ctx = WithAttempt(ctx, Attempt{GetID: getAttempt(ctx).GetID})
	default:
		ctx = WithAttempt(ctx, Attempt{})
	}
	ctx, cancel := context.WithTimeout(ctx, importStepTimeout)
	defer cancel()
	return propose[Value](ctx, s, command)
}

// BeginImport fails with errcode.Conflict unless the catalog is empty. It discards any unfinished import.
func (s *Service) BeginImport(ctx context.Context) (*Import, error) {
	return s.beginImportAttempt(ctx, 0)
}

// RestartAttempt is BeginImport, but fails with errcode.Conflict unless i is still in progress.
func (i *Import) RestartAttempt(ctx context.Context) (*Import, error) {
	return i.service.beginImportAttempt(ctx, i.pending.Attempt)
}

func (s *Service) beginImportAttempt(ctx context.Context, replaced state.ImportAttempt) (*Import, error) {
	attempt, err := proposeImportStep[state.ImportAttempt](ctx, s, &state.BeginImport{ReplacedAttempt: replaced})
	if err == nil && attempt == 0 {
		return nil, ErrImportFinished
	}
	for startKey := []byte{0}; err == nil && len(startKey) > 0; {
		startKey, err = proposeImportStep[[]byte](ctx, s, &state.ClearRecords{Attempt: attempt, StartKey: startKey})
	}
	return &Import{service: s, pending: state.ImportRecords{Attempt: attempt}}, err
}

// AddPair imports a pair of Export.VisitPairs.
func (i *Import) AddPair(ctx context.Context, pair kv.Pair) error {
	for _, converted := range state.ConvertExportedPair(pair) {
		if err := i.addConvertedPair(ctx, converted); err != nil {
			return err
		}
	}
	return nil
}

func (i *Import) addConvertedPair(ctx context.Context, pair kv.Pair) error {
	for {
		size := min(len(pair.Value), maxImportBytes-i.pendingBytes)
		i.pending.Pairs = append(i.pending.Pairs, kv.Pair{Key: pair.Key, Value: pair.Value[:size]})
		pair.Value = pair.Value[size:]
		if i.pendingBytes += len(pair.Key) + size + pairOverheadBytes; i.pendingBytes < maxImportBytes {
			return nil
		}
		if err := i.flushPairs(ctx); err != nil || len(pair.Value) == 0 {
			return err
		}
		i.pending.IsContinuation = true
	}
}

func (i *Import) flushPairs(ctx context.Context) error {
	_, err := proposeImportStep[any](ctx, i.service, &i.pending)
	i.pending, i.pendingBytes = state.ImportRecords{Attempt: i.pending.Attempt}, 0
	return err
}

// AddCopies records the workers that have fetched an extent of Export.Extents.
func (i *Import) AddCopies(ctx context.Context, extent snapshot.ExtentID, workers []snapshot.WorkerID) error {
	return i.AddPair(ctx, state.NewPlacementPair(extent, workers))
}

// Finish publishes everything that was added, in one command. holders is that of state.FinishImport.
// After errcode.ShardUnavailable the import goes on: AddCopies replaces an extent's workers, and Finish can be called again.
func (i *Import) Finish(ctx context.Context, holders ...catalog.Incarnation) error {
	if err := i.flushPairs(ctx); err != nil {
		return err
	}
	command := &state.FinishImport{Attempt: i.pending.Attempt, Nonce: consensus.DrawNonce(), Holders: holders, RequiresImportMarkers: true}
	_, err := proposeImportStep[any](ctx, i.service, command)
	return err
}

// PlanReplicaPairs returns a pair of replicas for each worker that accepts copies, or none if there are too few.
// zones is indexed by the worker's ID.
func (s *Service) PlanReplicaPairs() (pairs [][]snapshot.WorkerID, zones []string, err error) {
	err = s.node.View(func(kv.Reader) { pairs, zones = s.machine.PlanReplicaPairs(), s.machine.ListZones() })
	return pairs, zones, err
}

// HasUnfinishedImport reports whether the catalog is closed to clients. The read is linearizable.
func (s *Service) HasUnfinishedImport(ctx context.Context) (bool, error) {
	return readAfterBarrier(ctx, s, func(kv.Reader) (bool, error) { return s.machine.CheckNoImport() != nil, nil })
}

// ListWorkerHealth returns the workers as this coordinator knows them, indexed by their IDs.
func (s *Service) ListWorkerHealth() ([]state.WorkerHealth, error) {
	return readLocal(s, func(kv.Reader) ([]state.WorkerHealth, error) { return s.machine.ListWorkerHealth(), nil })
}

// GetAttempt returns the revision with which workers check that the import is still in progress.
func (i *Import) GetAttempt() catalog.Revision { return catalog.Revision(i.pending.Attempt) }

func (s *Service) checkImportAttempt(ctx context.Context, attempt *catalog.Revision) (*struct{}, error) {
	return readAfterBarrier(ctx, s, func(kv.Reader) (*struct{}, error) {
		return &struct{}{}, s.machine.CheckImportAttempt(state.ImportAttempt(*attempt))
	})
}
