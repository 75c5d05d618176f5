package service

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	generationCheckInterval = time.Second
	generationCheckTimeout  = time.Second
)

// listMemberWorkers returns the workers that are not removed. Only their generations can stop this coordinator:
// a restored cold copy includes their directories, whereas another worker may be left over from the history that it undoes.
func (s *Service) listMemberWorkers() (workers []snapshot.Worker) {
	// View fails only if this coordinator has stopped already.
	_ = s.node.View(func(kv.Reader) {
		roster := s.GetRoster()
		for id, health := range s.machine.ListWorkerHealth() {
			if !health.IsRemoved {
				workers = append(workers, roster.Workers[id])
			}
		}
	})
	return workers
}

// listDownWorkers returns those of listMemberWorkers that are down, and the number of all.
func (s *Service) listDownWorkers() (down []snapshot.Worker, memberCount int) {
	workers := s.listMemberWorkers()
	return slices.DeleteFunc(workers, func(worker snapshot.Worker) bool { return !worker.Down }), len(workers)
}

// newGenerationCheck returns a control step that asks the down workers in turn whether they have left for a newer
// generation. If a recovery has moved every coordinator to another address, no node ever calls the replaced ones.
func (s *Service) newGenerationCheck() func(context.Context) error {
	checkCount := 0
	return func(ctx context.Context) error {
		down, _ := s.listDownWorkers()
		if len(down) == 0 {
			return nil
		}
		checkCount++
		ctx, cancel := context.WithTimeout(ctx, generationCheckTimeout)
		defer cancel()
		// A failure is the normal result for a worker that is down.
		if generation, err := catalog.GetGenerationProcedure.Call(ctx, s.config.Consensus.Transport, down[checkCount%len(down)].Peer, &struct{}{}); err == nil {
			s.node.ObserveGeneration(generation.ClusterID, generation.Number)
		}
		return nil
	}
}
