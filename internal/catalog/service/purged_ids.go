package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/rpc"
)

// idReadTimeout limits the read of one run's digests from one worker.
const idReadTimeout = time.Minute

func (s *Service) findPurgedIDs(ctx context.Context, request *catalog.PurgedIDRequest) (*catalog.PurgedIDReply, error) {
	return readLatest(ctx, s, func(store kv.Reader) (*catalog.PurgedIDReply, error) { return state.FindPurgedIDs(store, request), nil })
}

// KeepPurgedIDs moves the IDs that a window has in any deletable extent to the catalog. It may run beside the leader's retention.
func (s *Service) KeepPurgedIDs(ctx context.Context) error {
	deletable, err := readLocal(s, func(kv.Reader) ([]state.PurgedExtent, error) { return s.machine.ListDeletableExtents(), nil })
	if err != nil {
		return err
	}
	_, err = s.keepPurgedIDs(ctx, deletable)
	return err
}

// keepPurgedIDs moves the IDs that a window has in candidates to the catalog.
// It returns the candidates that no window needs, also with an error about the others.
func (s *Service) keepPurgedIDs(ctx context.Context, candidates []state.PurgedExtent) ([]state.PurgedExtent, error) {
	runs, err := readLocal(s, func(store kv.Reader) ([]state.PurgedIDRun, error) {
		return s.machine.ListPurgedIDRuns(store, candidates), nil
	})
	if err != nil {
		return nil, err
	}
	hasFailed := map[rpc.Peer]bool{} // A worker that hangs costs one timeout, not one for each run.
	for _, run := range runs {
		run.Replicas = slices.DeleteFunc(run.Replicas, func(replica rpc.Peer) bool { return hasFailed[replica] })
		if runErr := s.keepRunIDs(ctx, run, hasFailed); runErr != nil {
			candidates = slices.DeleteFunc(candidates, func(candidate state.PurgedExtent) bool { return candidate.ID == run.Command.Run.Extent })
			err = fmt.Errorf("keep the record IDs of purged extent %d: %w", run.Command.Run.Extent, runErr)
		}
	}
	return candidates, err
}

func (s *Service) keepRunIDs(ctx context.Context, run state.PurgedIDRun, hasFailed map[rpc.Peer]bool) error {
	digests, err := s.readIDDigests(ctx, run, hasFailed)
	for isComplete := false; err == nil && !isComplete; {
		command := run.Command
		byteCount := min(len(digests), catalog.MaxIDDigestCount*catalog.IDDigestBytes)
		isComplete = byteCount == len(digests)
		command.Digests, command.IsComplete, digests = digests[:byteCount], isComplete, digests[byteCount:]
		err = s.executeOnce(ctx, &command)
	}
	return err
}

// readIDDigests adds the replicas that time out to hasFailed.
func (s *Service) readIDDigests(ctx context.Context, run state.PurgedIDRun, hasFailed map[rpc.Peer]bool) ([]byte, error) {
	err := errors.New("no worker with a copy is up")
	for _, replica := range run.Replicas {
		callContext, cancel := context.WithTimeout(ctx, idReadTimeout)
		var digests *[]byte
		digests, err = catalog.ListIDDigestsProcedure.Call(callContext, s.config.Consensus.Transport, replica, &run.Range)
		hasFailed[replica] = callContext.Err() != nil
		cancel()
		if err == nil {
			return *digests, nil
		}
	}
	return nil, err
}
