package service

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// getObservation returns the position of the last applied command with this member's addresses, or zero if the state cannot be read.
func (s *Service) getObservation() logposition.Observation {
	position, err := readLocal(s, func(kv.Reader) (logposition.Position, error) { return s.machine.GetLastEntry(), nil })
	if err != nil || position.TermID == 0 {
		return logposition.Observation{}
	}
	position.Generation = s.node.GetStatus().Generation
	return logposition.Observation{Position: position, AddressDigest: s.computeAddressDigest()}
}

func (s *Service) computeAddressDigest() uint64 {
	members := s.node.ListMembers()
	if consensus.IsListenAddress(members[0].Address) {
		return logposition.ListenAddressDigest
	}
	return logposition.ComputeAddressDigest(members)
}

// hasAppliedPositions reports whether this member has applied all of positions. A lagging member has not.
func (s *Service) hasAppliedPositions(positions ...logposition.Position) (bool, error) {
	return readLocal(s, func(store kv.Reader) (bool, error) {
		isMissing := func(position logposition.Position) bool { return !s.machine.HasEntry(store, position) }
		return !slices.ContainsFunc(positions, isMissing), nil
	})
}

// hasLostPositions reports whether the catalog lacks one of positions, which were committed before the call, even after a barrier.
// It ignores those of earlier generations, whose loss the operator has accepted.
func (s *Service) hasLostPositions(ctx context.Context, positions ...logposition.Position) (bool, error) {
	generation := s.node.GetStatus().Generation
	positions = slices.DeleteFunc(slices.Clone(positions), func(position logposition.Position) bool { return position.Generation < generation })
	if hasApplied, err := s.hasAppliedPositions(positions...); hasApplied || err != nil {
		return false, err
	}
	if err := s.node.WaitForBarrier(ctx); err != nil {
		return false, err
	}
	hasApplied, err := s.hasAppliedPositions(positions...)
	return !hasApplied && err == nil, err
}

// requiresPosition reports whether these coordinators may serve a worker only if they have the position of its observation.
// The operator has accepted a loss by a later recovery, or by starting earlier directories at the observed addresses.
func (s *Service) requiresPosition(observation logposition.Observation) bool {
	return observation.Position.TermID != 0 &&
		observation.Position.Generation >= s.node.GetStatus().Generation &&
		observation.AddressDigest != s.computeAddressDigest()
}

// mayServeObservation is false if these coordinators may be an outdated copy of those that the worker has observed.
func (s *Service) mayServeObservation(observation logposition.Observation) bool {
	if !s.requiresPosition(observation) {
		return true
	}
	hasApplied, _ := s.hasAppliedPositions(observation.Position) // It is false after an error, and the worker retries.
	return hasApplied
}

// checkObservation refuses a worker whose previous process has seen a commit that these coordinators lack, because they are an outdated copy.
func (s *Service) checkObservation(ctx context.Context, request *catalog.RegisterRequest) error {
	observation, name := request.LastObservation, request.Registration.Peer.Name
	if observation == nil || !s.requiresPosition(*observation) {
		return nil
	}
	if isLost, err := s.hasLostPositions(ctx, observation.Position); !isLost {
		return err
	}
	s.recordWorkerRefusal(request.Registration.Peer)
	return errcode.New(errcode.Conflict, "worker %q has seen commits of its coordinators that their moved directories lack; "+
		"stop these coordinators, and move the current directories instead; to accept the loss of the later batches, "+
		"delete the file \"position\" in the worker's data directory", name)
}
