package service

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	contactInterval = time.Second
	contactTimeout  = time.Second
	// contactSampleSize is the number of workers that a round calls after a failed one.
	contactSampleSize = 8
	// isolationRoundCount is the number of consecutive rounds that must fail here while they succeed on another coordinator.
	isolationRoundCount = 3
)

// workerContact is what a coordinator knows of its own connection to the workers.
type workerContact struct {
	// hasContact is the result of the last round.
	hasContact atomic.Bool
	isIsolated atomic.Bool
}

// CheckWorkerContact fails with errcode.CatalogUnavailable while this coordinator reaches no worker, and another one does.
func (s *Service) CheckWorkerContact() error {
	if s.contact.isIsolated.Load() {
		return errcode.New(errcode.CatalogUnavailable, "coordinator %s reaches no worker, but another coordinator does", s.config.Consensus.Name)
	}
	return nil
}

// monitorWorkerContact also makes an isolated leader resign, because no worker could commit a batch.
func (s *Service) monitorWorkerContact(ctx context.Context) {
	failedRoundCount, sampleSize := 0, 1
	for round := 0; len(s.config.Consensus.Members) > 1 && clock.Sleep(ctx, contactInterval) == nil; round++ {
		hasContact := s.callAnyWorker(ctx, round, sampleSize)
		s.contact.hasContact.Store(hasContact)
		var successors []rpc.Peer
		if sampleSize = 1; !hasContact {
			statuses := s.listMemberStatuses(ctx)
			successors, sampleSize = s.selectMembers(func(index int) bool { return statuses[index].HasWorkerContact }), contactSampleSize
		}
		if failedRoundCount++; len(successors) == 0 {
			failedRoundCount = 0
		}
		isIsolated := failedRoundCount >= isolationRoundCount
		if s.contact.isIsolated.Store(isIsolated); isIsolated {
			s.node.ResignLeadership(successors)
		}
	}
}

// selectMembers returns the members whose index in the configuration satisfies isSelected.
func (s *Service) selectMembers(isSelected func(index int) bool) (selected []rpc.Peer) {
	for index, member := range s.node.ListMembers() {
		if isSelected(index) {
			selected = append(selected, member)
		}
	}
	return selected
}

// callAnyWorker reports whether one of sampleSize workers, which vary with round, answers. It prefers those that are up.
func (s *Service) callAnyWorker(ctx context.Context, round, sampleSize int) bool {
	workers := s.GetRoster().Workers
	if up := slices.DeleteFunc(slices.Clone(workers), func(worker snapshot.Worker) bool { return worker.Down }); len(up) > 0 {
		workers = up
	}
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	var hasAnswer atomic.Bool
	var calls panics.WaitGroup
	sampleSize = min(sampleSize, len(workers))
	for index := range sampleSize {
		calls.Go(func() {
			if s.checkAddress(ctx, workers[(round+index*len(workers)/sampleSize)%len(workers)].Peer) == nil {
				hasAnswer.Store(true)
			}
		})
	}
	calls.Wait()
	return hasAnswer.Load()
}

// newInboundCheck returns a control step that makes the leader resign if most workers are down
// because they cannot call it, although they answer its calls and can call another coordinator.
func (s *Service) newInboundCheck() func(context.Context) error {
	checkCount, failedCheckCount := 0, 0
	ownIndex := slices.IndexFunc(s.node.ListMembers(), func(member rpc.Peer) bool { return member.Name == s.config.Consensus.Name })
	return func(ctx context.Context) error {
		down, memberCount := s.listDownWorkers()
		if 2*len(down) <= memberCount {
			failedCheckCount = 0
			return nil
		}
		checkCount++
		ctx, cancel := context.WithTimeout(ctx, contactTimeout+catalog.PingTimeout)
		defer cancel()
		hasAnswer, err := catalog.PingCoordinatorsProcedure.Call(ctx, s.config.Consensus.Transport, down[checkCount%len(down)].Peer, new(s.node.ListMembers()))
		switch {
		case err != nil: // That is the normal result for a worker that is down.
		case (*hasAnswer)[ownIndex] || !slices.Contains(*hasAnswer, true):
			failedCheckCount = 0
		case failedCheckCount+1 < isolationRoundCount:
			failedCheckCount++
		case s.node.ResignLeadership(s.selectMembers(func(index int) bool { return (*hasAnswer)[index] })):
			failedCheckCount = 0
			s.logger.Warn("resigning, because workers can call other coordinators but not this one", "down_workers", len(down))
		}
		return nil
	}
}
