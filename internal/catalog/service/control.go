package service

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

const (
	repairInterval = time.Second
	sweepInterval  = 100 * time.Millisecond
	// sealInterval bounds the rate at which a writer gets new extents while it cannot reach another zone.
	sealInterval = 5 * time.Second
	// maxHealthChangeCount keeps one command within the size limit.
	maxHealthChangeCount = 4_000
)

// startControlLoops starts the leader's periodic work. Each step compares the state with
// what it should be and proposes the difference, so a step that fails or panics needs no recovery.
func (s *Service) startControlLoops(ctx context.Context) {
	start := func(name string, interval time.Duration, step func(context.Context) error) {
		s.tasks.Go(func() {
			for clock.Sleep(ctx, interval) == nil {
				status := s.node.GetStatus()
				if status.Role != consensus.Leader {
					s.liveness.observeTerm(0)
					continue
				}
				s.liveness.observeTerm(status.Term)
				err := panics.CallTask(func() error { return step(ctx) })
				if err != nil && ctx.Err() == nil {
					s.logger.Warn("catalog control step failed", "step", name, "error", err)
				}
			}
		})
	}
	start("liveness", livenessTick, s.updateLiveness)
	start("addresses", addressCheckInterval, s.checkWorkerAddresses)
	start("generation", generationCheckInterval, s.newGenerationCheck())
	start("coordinator addresses", announcementInterval, s.newAnnouncementStep())
	start("inbound calls", contactInterval, s.newInboundCheck())
	start("repair", repairInterval, s.repairExtents)
	start("confirmation", repairInterval, s.confirmExtents)
	start("copysets", repairInterval, s.recordCopysets)
	start("rebalance", repairInterval, s.planRebalance)
	start("seals", sealInterval, s.newSealStep())
	start("retention", retentionInterval, s.enforceRetention)
	start("erasure", retentionInterval, s.finishErasures)
	start("column checks", columnCheckInterval, s.newColumnCheckCleanup())
	start("space", reclaimInterval, s.reclaimSpace)
	start("time", clockReadInterval, s.recordTime)
	start("sweep", sweepInterval, s.sweepGarbage)
}

func (s *Service) updateLiveness(ctx context.Context) error {
	var recorded []state.WorkerHealth
	if err := s.node.View(func(kv.Reader) { recorded = s.machine.ListWorkerHealth() }); err != nil {
		return err
	}
	roster := s.GetRoster()
	for changes := range slices.Chunk(s.liveness.advance(s.node.GetStatus().Term, recorded), maxHealthChangeCount) {
		if err := s.executeOnce(ctx, &state.SetWorkerHealth{Workers: changes}); err != nil {
			return err
		}
		for _, change := range changes {
			name := roster.Workers[change.Incarnation.Worker].Peer.Name
			s.logger.Info("worker health changed", "worker", name, "down", change.IsDown, "disk_full", change.IsDiskFull)
		}
	}
	return nil
}

func (s *Service) sweepGarbage(ctx context.Context) error {
	isDue, err := readLocal(s, func(kv.Reader) (bool, error) { return s.machine.IsSweepDue(), nil })
	if !isDue {
		return err
	}
	return s.executeOnce(ctx, &state.Sweep{})
}
