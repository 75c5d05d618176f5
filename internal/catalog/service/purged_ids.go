package service

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// idReadTimeout limits the read of one run's digests from one worker.
const idReadTimeout = time.Minute

func (s *Service) findPurgedIDs(ctx context.Context, request *catalog.PurgedIDRequest) (*catalog.PurgedIDReply, error) {
	return readLatest(ctx, s, func(store kv.Reader) (*catalog.PurgedIDReply, error) { return state.FindPurgedIDs(store, request), nil })
}

// KeepPurgedIDs moves the IDs that a window has in any deletable extent to the catalog. It may run beside the leader's retention.
func (s *Service) KeepPurgedIDs(ctx context.Context) error {
	runs, err := readLocal(s, func(store kv.Reader) ([]state.PurgedIDRun, error) {
		return s.machine.ListPurgedIDRuns(store, s.machine.ListDeletableExtents()), nil
	})
	if err != nil {
		return err
	}
	return s.keepPurgedIDs(ctx, runs, math.MaxInt64)
}

// separatePurgedIDRuns returns the runs that a window has in candidates, and the candidates without any.
func (s *Service) separatePurgedIDRuns(candidates []state.PurgedExtent) (runs []state.PurgedIDRun, unneeded []state.PurgedExtent, err error) {
	runs, err = readLocal(s, func(store kv.Reader) ([]state.PurgedIDRun, error) {
		return s.machine.ListPurgedIDRuns(store, candidates), nil
	})
	if err != nil {
		return nil, nil, err
	}
	hasRun := map[snapshot.ExtentID]bool{}
	for _, run := range runs {
		hasRun[run.Command.Run.Extent] = true
	}
	return runs, slices.DeleteFunc(candidates, func(candidate state.PurgedExtent) bool { return hasRun[candidate.ID] }), nil
}

// keepPurgedIDs moves the IDs of runs to the catalog, and returns the last failure. It begins no run after maxDuration.
func (s *Service) keepPurgedIDs(ctx context.Context, runs []state.PurgedIDRun, maxDuration time.Duration) (err error) {
	startTime := time.Now()
	hasFailed := map[rpc.Peer]bool{} // A worker that hangs costs one timeout, not one for each run.
	for _, run := range runs {
		run.Replicas = slices.DeleteFunc(run.Replicas, func(replica rpc.Peer) bool { return hasFailed[replica] })
		if runErr := s.keepRunIDs(ctx, run, hasFailed); runErr != nil {
			err = fmt.Errorf("keep the record IDs of purged extent %d: %w", run.Command.Run.Extent, runErr)
		}
		if time.Since(startTime) >= maxDuration {
			break
		}
	}
	return err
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
