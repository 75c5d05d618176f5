package service

import (
	"context"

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
	rebalance, err := readLocal(s, func(kv.Reader) (*state.Rebalance, error) {
		if !s.machine.IsRebalanceRequested() {
			return nil, nil
		}
		s.prepareMovePlan()
		return s.machine.PrepareRebalance(), nil
	})
	if rebalance == nil {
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
