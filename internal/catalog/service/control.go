package service

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	repairInterval    = time.Second
	retentionInterval = 2 * time.Second
	sweepInterval     = 100 * time.Millisecond
	// maxLeaseWait is how long after its expiry an extent is kept for the queries of an unreachable coordinator.
	maxLeaseWait = 10 * time.Minute
	// maxHealthChangeCount keeps one command within the size limit.
	maxHealthChangeCount = 4_000
)

// startControlLoops starts the leader's periodic work. Each step compares the state with
// what it should be and proposes the difference, so a failed step needs no recovery.
func (s *Service) startControlLoops(ctx context.Context) {
	start := func(name string, interval time.Duration, step func(context.Context) error) {
		s.tasks.Go(func() {
			for clock.Sleep(ctx, interval) == nil {
				if s.node.GetStatus().Role != consensus.Leader {
					continue
				}
				if err := step(ctx); err != nil && ctx.Err() == nil {
					s.logger.Warn("catalog control step failed", "step", name, "error", err)
				}
			}
		})
	}
	start("liveness", livenessTick, s.updateLiveness)
	start("repair", repairInterval, s.repairExtents)
	start("retention", retentionInterval, s.enforceRetention)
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

func (s *Service) enforceRetention(ctx context.Context) error {
	plan, err := readLocal(s, func(kv.Reader) (state.RetentionPlan, error) { return s.machine.PlanRetention(time.Now()), nil })
	if err == nil && len(plan.Seal) > 0 {
		err = s.executeOnce(ctx, &state.SealExtents{Extents: plan.Seal})
	}
	if err == nil && len(plan.Expire) > 0 {
		s.logger.Info("expiring extents", "extent_count", len(plan.Expire))
		err = s.executeOnce(ctx, &state.ExpireExtents{Extents: plan.Expire})
	}
	if err == nil && len(plan.Purge) > 0 {
		err = s.purgeExtents(ctx, plan.Purge)
	}
	return err
}

// purgeExtents deletes the candidates that no running query needs. A query that starts later cannot
// need them either: they are in no pin, so every coordinator that has seen the expiry leaves them out.
func (s *Service) purgeExtents(ctx context.Context, candidates []state.ExpiredExtent) error {
	oldestRead, isAnyUnknown := catalog.Revision(math.MaxUint64), false
	for _, member := range s.listMemberStatuses(ctx) {
		if member.OldestRead == nil {
			isAnyUnknown = true
		} else {
			oldestRead = min(oldestRead, *member.OldestRead)
		}
	}
	var unneeded []snapshot.ExtentID
	for _, candidate := range candidates {
		if candidate.ExpiredAt <= oldestRead && (!isAnyUnknown || time.Since(candidate.ExpiryTime) >= maxLeaseWait) {
			unneeded = append(unneeded, candidate.ID)
		}
	}
	if len(unneeded) == 0 {
		return nil
	}
	return s.executeOnce(ctx, &state.PurgeExtents{Extents: unneeded})
}

func (s *Service) sweepGarbage(ctx context.Context) error {
	isDue, err := readLocal(s, func(kv.Reader) (bool, error) { return s.machine.IsSweepDue(), nil })
	if !isDue {
		return err
	}
	return s.executeOnce(ctx, &state.Sweep{})
}
