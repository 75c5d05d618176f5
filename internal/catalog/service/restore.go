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
	// maxRestoreBytes bounds the pairs of one command, and leaves room for the last key and the envelope.
	maxRestoreBytes = consensus.MaxCommandBytes / 2
	// pairOverheadBytes bounds the encoded size of an empty pair.
	pairOverheadBytes = 9
	// restoreStepTimeout outlasts several elections.
	restoreStepTimeout = time.Minute
)

// Restore fills an empty catalog with the pairs of an Export. The catalog refuses clients until a Restore has finished.
type Restore struct {
	service *Service
	// pending is the next command, with pendingBytes of pairs.
	pending      state.RestoreRecords
	pendingBytes int
}

// ErrRestoreFinished is the error of BeginRestore if an earlier attempt of the same request has finished the restore.
var ErrRestoreFinished = errors.New("an earlier attempt of the request has finished the restore")

// proposeRestoreStep gives the client's request ID only to the first and the last command, and its time only to the first.
func proposeRestoreStep[Value any](ctx context.Context, s *Service, command state.Command) (Value, error) {
	switch command := command.(type) {
	case *state.BeginRestore:
		if command.ReplacedAttempt != 0 {
			ctx = WithAttempt(ctx, Attempt{})
		}
	case *state.FinishRestore:
		ctx = WithAttempt(ctx, Attempt{GetID: getAttempt(ctx).GetID})
	default:
		ctx = WithAttempt(ctx, Attempt{})
	}
	ctx, cancel := context.WithTimeout(ctx, restoreStepTimeout)
	defer cancel()
	return propose[Value](ctx, s, command)
}

// HasCountedIDs reports whether CheckBackup can refuse a backup.
func (s *Service) HasCountedIDs(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, restoreStepTimeout)
	defer cancel()
	return readAfterBarrier(ctx, s, func(store kv.Reader) (bool, error) { return s.machine.HasCountedIDs(store), nil })
}

// CheckBackup returns errcode.Conflict if Finish would refuse the tables or views of a backup. It changes nothing.
func (s *Service) CheckBackup(ctx context.Context, backup *state.BackupIdentities) error {
	ctx, cancel := context.WithTimeout(ctx, restoreStepTimeout)
	defer cancel()
	_, err := readAfterBarrier(ctx, s, func(store kv.Reader) (any, error) { return nil, s.machine.CheckBackupIdentities(store, backup) })
	return err
}

// BeginRestore fails with errcode.Conflict unless the catalog is empty. It discards any unfinished restore.
func (s *Service) BeginRestore(ctx context.Context) (*Restore, error) {
	if err := s.eraseOwnReceiptRows(ctx); err != nil {
		return nil, err
	}
	return s.beginRestoreAttempt(ctx, 0)
}

// eraseOwnReceiptRows completes the purges of this cluster, because a restore keeps its receipts and drops its erasures.
func (s *Service) eraseOwnReceiptRows(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restoreStepTimeout)
	defer cancel()
	if isClosed, err := s.HasUnfinishedRestore(ctx); isClosed || err != nil {
		return err
	}
	return s.eraseReceiptRows(ctx, false)
}

// RestartAttempt is BeginRestore, but fails with errcode.Conflict unless i is still in progress.
func (i *Restore) RestartAttempt(ctx context.Context) (*Restore, error) {
	return i.service.beginRestoreAttempt(ctx, i.pending.Attempt)
}

func (s *Service) beginRestoreAttempt(ctx context.Context, replaced state.RestoreAttempt) (*Restore, error) {
	attempt, err := proposeRestoreStep[state.RestoreAttempt](ctx, s, &state.BeginRestore{ReplacedAttempt: replaced, Token: drawToken()})
	if err == nil && attempt == 0 {
		return nil, ErrRestoreFinished
	}
	step := state.RestoreStep(1)
	for startKey := []byte{0}; err == nil && len(startKey) > 0; step++ {
		startKey, err = proposeRestoreStep[[]byte](ctx, s, &state.ClearRecords{Attempt: attempt, Step: step, StartKey: startKey})
	}
	return &Restore{service: s, pending: state.RestoreRecords{Attempt: attempt, Step: step}}, err
}

// AddPair adds a pair of Export.VisitPairs.
func (i *Restore) AddPair(ctx context.Context, pair kv.Pair) error {
	for _, converted := range state.ConvertExportedPair(state.InvalidateLoaderReport(pair)) {
		if err := i.addConvertedPair(ctx, converted); err != nil {
			return err
		}
	}
	return nil
}

func (i *Restore) addConvertedPair(ctx context.Context, pair kv.Pair) error {
	for {
		size := min(len(pair.Value), maxRestoreBytes-i.pendingBytes)
		i.pending.Pairs = append(i.pending.Pairs, kv.Pair{Key: pair.Key, Value: pair.Value[:size]})
		pair.Value = pair.Value[size:]
		if i.pendingBytes += len(pair.Key) + size + pairOverheadBytes; i.pendingBytes < maxRestoreBytes {
			return nil
		}
		if err := i.flushPairs(ctx); err != nil || len(pair.Value) == 0 {
			return err
		}
		i.pending.IsContinuation = true
	}
}

func (i *Restore) flushPairs(ctx context.Context) error {
	_, err := proposeRestoreStep[any](ctx, i.service, &i.pending)
	i.pending, i.pendingBytes = state.RestoreRecords{Attempt: i.pending.Attempt, Step: i.pending.Step + 1}, 0
	return err
}

// AddCopies records the workers that have fetched an extent of Export.Extents.
func (i *Restore) AddCopies(ctx context.Context, extent snapshot.ExtentID, workers []snapshot.WorkerID) error {
	return i.AddPair(ctx, state.NewPlacementPair(extent, workers))
}

// Finish publishes everything that was added, in one command. holders lists the processes that have fetched the copies.
// After errcode.ShardUnavailable the restore goes on: AddCopies replaces an extent's workers, and Finish can be called again.
func (i *Restore) Finish(ctx context.Context, holders ...catalog.Incarnation) error {
	if err := i.flushPairs(ctx); err != nil {
		return err
	}
	command := &state.FinishRestore{Attempt: i.pending.Attempt, Step: i.pending.Step, Nonce: consensus.DrawNonce(), Holders: holders}
	_, err := proposeRestoreStep[any](ctx, i.service, command)
	return err
}

// PlanReplicaPairs returns a pair of replicas for each worker that accepts copies, or none if there are too few.
// zones is indexed by the worker's ID.
func (s *Service) PlanReplicaPairs() (pairs [][]snapshot.WorkerID, zones []string, err error) {
	err = s.node.View(func(kv.Reader) { pairs, zones = s.machine.PlanReplicaPairs(), s.machine.ListZones() })
	return pairs, zones, err
}

// HasUnfinishedRestore reports whether the catalog is closed to clients. The read is linearizable.
func (s *Service) HasUnfinishedRestore(ctx context.Context) (bool, error) {
	return readAfterBarrier(ctx, s, func(kv.Reader) (bool, error) { return s.machine.CheckNoRestore() != nil, nil })
}

// ListWorkerHealth returns the workers as this coordinator knows them, indexed by their IDs.
func (s *Service) ListWorkerHealth() ([]state.WorkerHealth, error) {
	return readLocal(s, func(kv.Reader) ([]state.WorkerHealth, error) { return s.machine.ListWorkerHealth(), nil })
}

// GetAttempt returns the revision with which workers check that the restore is still in progress.
func (i *Restore) GetAttempt() catalog.Revision { return catalog.Revision(i.pending.Attempt) }

func (s *Service) checkRestoreAttempt(ctx context.Context, attempt *catalog.Revision) (*catalog.RestoreTokens, error) {
	return readAfterBarrier(ctx, s, func(kv.Reader) (*catalog.RestoreTokens, error) {
		return s.machine.GetRestoreTokens(state.RestoreAttempt(*attempt))
	})
}
