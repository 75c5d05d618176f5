package service

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// refusedWorkers has the workers that checkObservation has refused. They have exited, so no probe reaches them.
type refusedWorkers struct {
	mu sync.Mutex
	// refusals is keyed by the incarnation that was current for the worker's name.
	refusals map[catalog.Incarnation]workerRefusal
}

type workerRefusal struct {
	name string
	// hasRegisteredAddress is false for a worker of a cold copy that has a wrong --join, which must not stop its original.
	hasRegisteredAddress bool
}

// recordWorkerRefusal does nothing unless the roster has the name of peer.
func (s *Service) recordWorkerRefusal(peer rpc.Peer) {
	refusal := workerRefusal{name: peer.Name}
	// View fails only if this coordinator has stopped already.
	_ = s.node.View(func(kv.Reader) {
		workers := s.GetRoster().Workers
		id := slices.IndexFunc(workers, func(worker snapshot.Worker) bool { return worker.Peer.Name == peer.Name })
		if id >= 0 {
			refusal.hasRegisteredAddress = workers[id].Peer == peer
			s.refusedWorkers.addRefusal(s.machine.ListWorkerHealth()[id].Incarnation, refusal)
		}
	})
	if refusal.hasRegisteredAddress {
		s.logger.Error("no batch is committed, because a worker has seen commits that these coordinators lack; "+
			"if they are the current ones, delete the file \"position\" in its data directory and start it", "worker", peer.Name)
	}
}

func (r *refusedWorkers) addRefusal(incarnation catalog.Incarnation, refusal workerRefusal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refusals == nil {
		r.refusals = map[catalog.Incarnation]workerRefusal{}
	}
	refusal.hasRegisteredAddress = refusal.hasRegisteredAddress || r.refusals[incarnation].hasRegisteredAddress
	r.refusals[incarnation] = refusal
}

// deleteRefusal ends the refusal of incarnation. After its heartbeat, the refused process is known to be another one.
func (r *refusedWorkers) deleteRefusal(incarnation catalog.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.refusals, incarnation)
}

// listWorkerRefusals returns the refusals of the workers that have neither registered nor been removed since.
func (s *Service) listWorkerRefusals() (current []workerRefusal) {
	refusals := panics.CallLocked(&s.refusedWorkers.mu, func() map[catalog.Incarnation]workerRefusal { return maps.Clone(s.refusedWorkers.refusals) })
	if len(refusals) == 0 {
		return nil
	}
	healths, err := readLocal(s, func(kv.Reader) ([]state.WorkerHealth, error) { return s.machine.ListWorkerHealth(), nil })
	if err != nil {
		return nil // This coordinator has stopped.
	}
	for incarnation, refusal := range refusals {
		if id := int(incarnation.Worker); id < len(healths) && healths[id].Incarnation == incarnation && !healths[id].IsRemoved {
			current = append(current, refusal)
		} else {
			s.refusedWorkers.deleteRefusal(incarnation)
		}
	}
	return current
}

// listRefusedWorkers returns the names of listWorkerRefusals.
func (s *Service) listRefusedWorkers(context.Context, *struct{}) (*[]string, error) {
	var names []string
	for _, refusal := range s.listWorkerRefusals() {
		names = append(names, refusal.name)
	}
	return &names, nil
}

// checkNoRefusal fails with code while the refusal of a worker shows that this catalog is an outdated copy, in which a commit would be lost,
// and a registration would truncate open extents. It succeeds if exemptName is that of a refused worker, so that each can accept the loss.
func (s *Service) checkNoRefusal(code errcode.Code, exemptName string) error {
	var names []string
	for _, refusal := range s.listWorkerRefusals() {
		if refusal.hasRegisteredAddress {
			names = append(names, refusal.name)
		}
	}
	if len(names) == 0 || slices.Contains(names, exemptName) {
		return nil
	}
	slices.Sort(names)
	return errcode.New(code, "the workers %s have seen commits that the coordinators' moved directories lack; stop these coordinators, and move the current directories instead; "+
		"to accept the loss, delete the file \"position\" in the data directories of those workers, and start them", strings.Join(names, ", "))
}
