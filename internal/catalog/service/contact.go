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
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	contactInterval = time.Second
	contactTimeout  = time.Second
	// contactSampleSize is the number of workers that a round calls if its first call fails, or half of the workers are down.
	contactSampleSize = 8
	// callbackTimeout limits a call of catalog.PingCoordinatorsProcedure.
	callbackTimeout = contactTimeout + catalog.PingTimeout
	// isolationRoundCount is the number of consecutive rounds that must fail here while they succeed on another coordinator.
	isolationRoundCount = 3
)

// countReachedWorkersProcedure makes a coordinator call the given workers, and returns how many have answered.
var countReachedWorkersProcedure = rpc.Procedure[contactRequest, int]{Method: 51}

type contactRequest struct {
	Workers []rpc.Peer `cbor:"1,keyasint"`
	// RequiresCallback counts a worker only if it can also call the coordinator, as it must to commit a batch.
	RequiresCallback bool `cbor:"2,keyasint,omitempty"`
}

// workerContact is what a coordinator knows of its own connection to the workers.
type workerContact struct {
	isIsolated atomic.Bool
	// isReplaced is set while every worker is down, and follows coordinators that have left these addresses.
	isReplaced atomic.Bool
}

// CheckWorkerContact fails with errcode.CatalogUnavailable while this coordinator reaches no worker, and another one does,
// or while its workers follow moved coordinators.
func (s *Service) CheckWorkerContact() error {
	if s.contact.isReplaced.Load() {
		return s.newMovedError()
	}
	if s.contact.isIsolated.Load() {
		return errcode.New(errcode.CatalogUnavailable, "coordinator %s reaches no worker, but another coordinator does", s.config.Consensus.Name)
	}
	return nil
}

// monitorWorkerContact makes a leader resign in favor of the members that reach, and can be called by, at least twice as many workers.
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
		if failedRoundCount < isolationRoundCount || s.node.GetStatus().Role != consensus.Leader {
			continue
		}
		if s.node.ResignLeadership(s.selectCallableMembers(ctx, successors, sample, ownCount)) {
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
	counts := s.collectWorkerCounts(ctx, members, &contactRequest{Workers: workers})
	if ownIndex := slices.IndexFunc(members, s.isOwnMember); ownIndex >= 0 {
		ownCount = counts[ownIndex]
	}
	return ownCount, selectMembers(members, counts, max(1, 2*ownCount))
}

// selectCallableMembers repeats the comparison with ownCount for candidates, counting only those of workers that can call a candidate back.
func (s *Service) selectCallableMembers(ctx context.Context, candidates, workers []rpc.Peer, ownCount int) []rpc.Peer {
	ctx, cancel := context.WithTimeout(ctx, callbackTimeout+memberStatusTimeout)
	defer cancel()
	counts := s.collectWorkerCounts(ctx, candidates, &contactRequest{Workers: workers, RequiresCallback: true})
	return selectMembers(candidates, counts, max(1, 2*ownCount))
}

func (s *Service) isOwnMember(member rpc.Peer) bool { return member.Name == s.config.Consensus.Name }

// collectWorkerCounts returns the reply of each of members to request, or 0 if its call fails.
func (s *Service) collectWorkerCounts(ctx context.Context, members []rpc.Peer, request *contactRequest) []int {
	counts := make([]int, len(members))
	var calls panics.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			if s.isOwnMember(member) {
				counts[index] = s.countContactedWorkers(ctx, request)
			} else if count, err := countReachedWorkersProcedure.Call(ctx, s.config.Consensus.Transport, member, request); err == nil {
				counts[index] = *count
			}
		})
	}
	calls.Wait()
	return counts
}

// selectMembers returns the members whose element of counts is at least minCount.
func selectMembers(members []rpc.Peer, counts []int, minCount int) (selected []rpc.Peer) {
	for index, member := range members {
		if counts[index] >= minCount {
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

// countCallingWorkers returns for each of members how many of workers answer this coordinator and can call that member.
func (s *Service) countCallingWorkers(ctx context.Context, workers, members []rpc.Peer) []int {
	ctx, cancel := context.WithTimeout(ctx, callbackTimeout)
	defer cancel()
	replies := make([][]bool, len(workers))
	var calls panics.WaitGroup
	for index, worker := range workers {
		calls.Go(func() {
			if hasAnswer, err := catalog.PingCoordinatorsProcedure.Call(ctx, s.config.Consensus.Transport, worker, &members); err == nil {
				replies[index] = *hasAnswer
			}
		})
	}
	calls.Wait()
	counts := make([]int, len(members))
	for _, hasAnswer := range replies {
		for index := range hasAnswer {
			if hasAnswer[index] {
				counts[index]++
			}
		}
	}
	return counts
}

func (s *Service) countContactedWorkers(ctx context.Context, request *contactRequest) int {
	if !request.RequiresCallback {
		return s.countReachedWorkers(ctx, request.Workers)
	}
	members := s.node.ListMembers()
	ownIndex := slices.IndexFunc(members, s.isOwnMember)
	if ownIndex < 0 {
		return 0
	}
	return s.countCallingWorkers(ctx, request.Workers, members[ownIndex:ownIndex+1])[0]
}

func (s *Service) serveReachedWorkerCount(ctx context.Context, request *contactRequest) (*int, error) {
	return new(s.countContactedWorkers(ctx, request)), nil
}

// selectMembersWithMoreCallers asks every worker, and returns the members that more of them can call than the member at ownIndex.
func (s *Service) selectMembersWithMoreCallers(ctx context.Context, ownIndex int) []rpc.Peer {
	var workers []rpc.Peer
	for _, worker := range s.listMemberWorkers() {
		workers = append(workers, worker.Peer)
	}
	members := s.node.ListMembers()
	counts := s.countCallingWorkers(ctx, workers, members)
	return selectMembers(members, counts, counts[ownIndex]+1)
}

// newInboundCheck returns a control step that makes the leader resign if most workers are down
// because they cannot call it, although they answer its calls and more workers can call another coordinator.
func (s *Service) newInboundCheck() func(context.Context) error {
	checkCount, failedCheckCount := 0, 0
	ownIndex := slices.IndexFunc(s.node.ListMembers(), s.isOwnMember)
	return func(ctx context.Context) error {
		down, memberCount := s.listDownWorkers()
		if 2*len(down) <= memberCount {
			failedCheckCount = 0
			return nil
		}
		checkCount++
		counts := s.countCallingWorkers(ctx, []rpc.Peer{down[checkCount%len(down)].Peer}, s.node.ListMembers())
		switch {
		case !slices.Contains(counts, 1): // A worker that has stopped, or can call no coordinator, favors no member.
		case counts[ownIndex] == 1:
			failedCheckCount = 0
		case failedCheckCount+1 < isolationRoundCount:
			failedCheckCount++
		default:
			failedCheckCount = 0
			if s.node.ResignLeadership(s.selectMembersWithMoreCallers(ctx, ownIndex)) {
				s.logger.Warn("resigning, because workers can call other coordinators but not this one", "down_workers", len(down))
			}
		}
		return nil
	}
}
