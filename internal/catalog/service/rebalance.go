package service

import (
	"context"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// Rebalance starts to move copies until all workers hold the same amount of data. GetStatus shows the progress.
func (s *Service) Rebalance(ctx context.Context) error {
	err := s.execute(ctx, &state.RequestRebalance{})
	s.LogAction(ctx, err, "rebalance")
	return err
}

// planRebalance ends a request only with its last command, so after a failure the next step plans the rest.
func (s *Service) planRebalance(ctx context.Context) error {
	if isRequested, err := readLocal(s, func(kv.Reader) (bool, error) { return s.machine.IsRebalanceRequested(), nil }); !isRequested {
		return err
	}
	sizes := s.collectCopySizes(ctx)
	rebalance, err := readLocal(s, func(kv.Reader) (*state.Rebalance, error) {
		s.prepareMovePlan()
		return s.machine.PrepareRebalance(sizes), nil
	})
	if err != nil {
		return err
	}
	moveCount := 0
	for _, command := range rebalance.PlanCommands() {
		if err := s.executeOnce(ctx, command); err != nil {
			return err
		}
		moveCount += len(command.Moves)
	}
	s.logger.Info("planned a rebalance", "extent_count", moveCount)
	return nil
}

// collectCopySizes returns the size of each extent's largest copy, because the others may not have their day files yet.
// It ignores a worker that does not answer: each of its extents has another copy, and the sizes only guide the plan.
func (s *Service) collectCopySizes(ctx context.Context) catalog.CopySizes {
	const callTimeout, maxParallelCalls = 5 * time.Second, 16
	var mu sync.Mutex
	calls := panics.NewErrorGroup()
	calls.SetLimit(maxParallelCalls)
	sizes := catalog.CopySizes{}
	for _, worker := range s.GetRoster().Workers {
		if worker.Down {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			reported, err := catalog.ListCopySizesProcedure.Call(ctx, s.config.Consensus.Transport, worker.Peer, &struct{}{})
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for extent, size := range *reported {
				sizes[extent] = max(sizes[extent], size)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		s.logger.Warn("cannot get the sizes of a worker's copies for a rebalance", "error", err)
	}
	return sizes
}
