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
	// contactSampleSize is the number of workers that a round calls if its first call fails, or half of the workers are down.
	contactSampleSize = 8
	// isolationRoundCount is the number of consecutive rounds that must fail here while they succeed on another coordinator.
	isolationRoundCount = 3
)

// countReachedWorkersProcedure makes a coordinator call the given workers, and returns how many have answered.
var countReachedWorkersProcedure = rpc.Procedure[[]rpc.Peer, int]{Method: 51}

// workerContact is what a coordinator knows of its own connection to the workers.
type workerContact struct {
	isIsolated atomic.Bool
}

// CheckWorkerContact fails with errcode.CatalogUnavailable while this coordinator reaches no worker, and another one does.
func (s *Service) CheckWorkerContact() error {
	if s.contact.isIsolated.Load() {
		return errcode.New(errcode.CatalogUnavailable, "coordinator %s reaches no worker, but another coordinator does", s.config.Consensus.Name)
	}
	return nil
}

// monitorWorkerContact makes a leader resign in favor of the members that reach at least twice as many workers.
// Workers that it does not reach commit no batch, and a single worker has no second replica.
func (s *Service) monitorWorkerContact(ctx context.Context) {
	failedRoundCount := 0
	for round := 0; len(s.config.Consensus.Members) > 1 && clock.Sleep(ctx, contactInterval) == nil; round++ {
		sample, isMostlyUp := sampleWorkers(s.listMemberWorkers(), round)
		if failedRoundCount == 0 && isMostlyUp && s.countReachedWorkers(ctx, sample[:1]) == 1 {
			continue
		}
		ownCount, successors := s.compareWorkerContact(ctx, sample)
		failedRoundCount++
		if len(successors) == 0 {
			failedRoundCount = 0
		}
		s.contact.isIsolated.Store(failedRoundCount >= isolationRoundCount && ownCount == 0)
		if failedRoundCount >= isolationRoundCount && s.node.ResignLeadership(successors) {
			s.logger.Warn("resigning, because another coordinator reaches more workers", "called_workers", len(sample), "reached_workers", ownCount)
		}
	}
}

// sampleWorkers returns up to contactSampleSize of workers, which vary with round. Those that are down only fill it up.
// isMostlyUp states that over half of workers are up.
func sampleWorkers(workers []snapshot.Worker, round int) (sample []rpc.Peer, isMostlyUp bool) {
	var up, down []rpc.Peer
	for _, worker := range workers {
		if worker.Down {
			down = append(down, worker.Peer)
		} else {
			up = append(up, worker.Peer)
		}
	}
	for _, peers := range [][]rpc.Peer{up, down} {
		count := min(len(peers), contactSampleSize-len(sample))
		for index := range count {
			sample = append(sample, peers[(round+index*len(peers)/count)%len(peers)])
		}
	}
	return sample, len(up) > len(down)
}

// compareWorkerContact has every member call the same workers, so that failed workers favor no member.
// It returns how many have answered this member, and the members that more and at least twice as many have answered.
func (s *Service) compareWorkerContact(ctx context.Context, workers []rpc.Peer) (ownCount int, successors []rpc.Peer) {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout+memberStatusTimeout)
	defer cancel()
	members := s.node.ListMembers()
	counts := make([]int, len(members))
	var calls panics.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			if member.Name == s.config.Consensus.Name {
				ownCount = s.countReachedWorkers(ctx, workers)
			} else if count, err := countReachedWorkersProcedure.Call(ctx, s.config.Consensus.Transport, member, &workers); err == nil {
				counts[index] = *count
			}
		})
	}
	calls.Wait()
	return ownCount, s.selectMembers(func(index int) bool { return counts[index] > 0 && counts[index] >= 2*ownCount })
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

// countReachedWorkers returns how many of workers answer within contactTimeout.
func (s *Service) countReachedWorkers(ctx context.Context, workers []rpc.Peer) int {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	var answerCount atomic.Int64
	var calls panics.WaitGroup
	for _, worker := range workers {
		calls.Go(func() {
			if s.checkAddress(ctx, worker) == nil {
				answerCount.Add(1)
			}
		})
	}
	calls.Wait()
	return int(answerCount.Load())
}

func (s *Service) serveReachedWorkerCount(ctx context.Context, workers *[]rpc.Peer) (*int, error) {
	return new(s.countReachedWorkers(ctx, *workers)), nil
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
