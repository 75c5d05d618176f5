package service

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// getAppliedPosition returns the position of the last applied command, or zero if the state cannot be read.
func (s *Service) getAppliedPosition() logposition.Position {
	position, err := readLocal(s, func(kv.Reader) (logposition.Position, error) { return s.machine.GetLastEntry(), nil })
	if err != nil || position.TermID == 0 {
		return logposition.Position{}
	}
	position.Generation = s.node.GetStatus().Generation
	return position
}

// hasAppliedPositions reports whether this member has applied all of positions. A lagging member has not.
func (s *Service) hasAppliedPositions(positions ...logposition.Position) (bool, error) {
	return readLocal(s, func(store kv.Reader) (bool, error) {
		isMissing := func(position logposition.Position) bool { return !s.machine.HasEntry(store, position) }
		return !slices.ContainsFunc(positions, isMissing), nil
	})
}

// hasLostPositions reports whether the catalog lacks one of positions, which were committed before the call, even after a barrier.
func (s *Service) hasLostPositions(ctx context.Context, positions ...logposition.Position) (bool, error) {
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
		observation.AddressDigest != logposition.ComputeAddressDigest(s.node.ListMembers())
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
	s.refusedWorkers.recordRefusal(name, s.listMemberIncarnations()[name])
	return errcode.New(errcode.Conflict, "worker %q has seen commits of its coordinators that their moved directories lack; "+
		"stop these coordinators, and move the current directories instead; to accept the loss of the later batches, "+
		"delete the file \"position\" in the worker's data directory", name)
}

// listMemberIncarnations returns, by name, the incarnations of the workers that are not removed.
func (s *Service) listMemberIncarnations() map[string]catalog.Incarnation {
	incarnations := map[string]catalog.Incarnation{}
	// View fails only if this coordinator has stopped already.
	_ = s.node.View(func(kv.Reader) {
		workers := s.GetRoster().Workers
		for id, health := range s.machine.ListWorkerHealth() {
			if !health.IsRemoved {
				incarnations[workers[id].Peer.Name] = health.Incarnation
			}
		}
	})
	return incarnations
}

// refusedWorkers has the workers that checkObservation has refused. They have exited, so no probe reaches them.
type refusedWorkers struct {
	mu sync.Mutex
	// incarnations has, by name, the incarnation that was current at the refusal.
	incarnations map[string]catalog.Incarnation
}

func (r *refusedWorkers) recordRefusal(name string, incarnation catalog.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.incarnations == nil {
		r.incarnations = map[string]catalog.Incarnation{}
	}
	r.incarnations[name] = incarnation
}

// listRefusedWorkers returns the names of the refusedWorkers that have neither registered nor been removed since.
func (s *Service) listRefusedWorkers(context.Context, *struct{}) (*[]string, error) {
	incarnations := s.listMemberIncarnations()
	s.refusedWorkers.mu.Lock()
	defer s.refusedWorkers.mu.Unlock()
	var names []string
	for name, refused := range s.refusedWorkers.incarnations {
		if current, isMember := incarnations[name]; isMember && current == refused {
			names = append(names, name)
		}
	}
	return &names, nil
}
