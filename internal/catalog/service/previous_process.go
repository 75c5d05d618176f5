package service

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// If a majority of the members has moved at once, their previous processes have a quorum, and no member tells them of the move.
// The workers of their roster do. A cold copy gets the same answers, but only until one of its own workers has registered.

// newMovedError is the error of a previous process.
func (s *Service) newMovedError() error {
	return errcode.New(errcode.CatalogUnavailable, "the workers of coordinator %s follow coordinators that have moved to other addresses; "+
		"stop this previous process, or if it belongs to a copy, start the copy's workers", s.config.Consensus.Name)
}

// isPreviousProcess asks workers for their coordinators. It reports whether one answers, and all that answer follow successors of these.
func (s *Service) isPreviousProcess(ctx context.Context, workers []rpc.Peer) bool {
	own := s.getCoordinatorList()
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	var hasAnswer, hasOwnWorker atomic.Bool
	var calls panics.WaitGroup
	for _, worker := range workers {
		calls.Go(func() {
			followed, err := catalog.GetCoordinatorsProcedure.Call(ctx, s.config.Consensus.Transport, worker, new(struct{}))
			if err != nil {
				return
			}
			hasAnswer.Store(true)
			if !s.followsSuccessors(ctx, followed, &own) {
				hasOwnWorker.Store(true)
				cancel() // No other answer changes the result.
			}
		})
	}
	calls.Wait()
	return hasAnswer.Load() && !hasOwnWorker.Load()
}

// followsSuccessors reports whether a worker has recorded a move from own, or has seen a commit that this catalog lacks.
// After a rollback in place, the latter lasts only until its next heartbeat.
func (s *Service) followsSuccessors(ctx context.Context, followed *catalog.FollowedCoordinators, own *catalog.CoordinatorList) bool {
	if followed.List.HasReplaced(own) {
		return true
	}
	if followed.List.ClusterID != own.ClusterID {
		return false
	}
	isLost, _ := s.hasLostPositions(ctx, followed.Position) // It is false without a quorum, and then no snapshot commits.
	return isLost
}

// checkReplacement precedes the first snapshot of a process, for which the workers are not yet down.
func (s *Service) checkReplacement(ctx context.Context) error {
	sample, _ := sampleWorkers(s.listMemberWorkers(), 0)
	if s.isPreviousProcess(ctx, sample) {
		return s.newMovedError()
	}
	return nil
}

// monitorReplacement maintains workerContact.isReplaced. It makes calls only while every worker is down.
func (s *Service) monitorReplacement(ctx context.Context) {
	for round := 0; clock.Sleep(ctx, contactInterval) == nil; round++ {
		var sample []rpc.Peer
		if isUp := func(worker snapshot.Worker) bool { return !worker.Down }; !slices.ContainsFunc(s.GetRoster().Workers, isUp) {
			sample, _ = sampleWorkers(s.listMemberWorkers(), round)
		}
		s.contact.isReplaced.Store(len(sample) > 0 && s.isPreviousProcess(ctx, sample))
	}
}
