package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// repairDelays says how long a worker is down before its copies are replaced.
type repairDelays struct{ recentExtents, allExtents time.Duration }

// defaultRepairDelays outlasts the restart of a process for the recent extents, and the reboot of a
// machine for the others. Most queries read the recent ones, and need their second copy to evade a
// slow worker; the others are most of the disk. See journal/repair.md.
var defaultRepairDelays = repairDelays{recentExtents: 15 * time.Second, allExtents: 15 * time.Minute}

func (c *Config) getRepairDelays() repairDelays {
	if c.RepairDelay == 0 {
		return defaultRepairDelays
	}
	return repairDelays{recentExtents: c.RepairDelay, allExtents: c.RepairDelay}
}

// listCopyVerification must run inside readLocal.
func (s *Service) listCopyVerification() []placement.CopyVerificationState {
	return s.liveness.listCopyVerification(s.node.GetStatus().Term, s.machine.ListWorkerHealth(), s.config.getRepairDelays())
}

// prepareMovePlan returns listCopyVerification. It updates the disks afterwards, so that those of all Verified workers are known.
func (s *Service) prepareMovePlan() []placement.CopyVerificationState {
	states := s.listCopyVerification()
	s.machine.SetDiskSpaces(s.liveness.listDiskSpaces(len(states)))
	return states
}

func (l *liveness) listDiskSpaces(workerCount int) []placement.DiskSpace {
	l.mu.Lock()
	defer l.mu.Unlock()
	disks := make([]placement.DiskSpace, workerCount)
	for id := range min(workerCount, len(l.observations)) {
		if health := &l.observations[id].health; health.Disk.TotalBytes > 0 {
			// Derived data counts as free space, so it never keeps a lost copy from being restored.
			disks[id] = placement.DiskSpace{
				StoredBytes: health.StoredBytes - health.DerivedBytes, FreeBytes: health.Disk.FreeBytes + health.DerivedBytes,
				ReservedBytes: health.Disk.FreeBytes - health.Disk.GetUsableBytes(),
			}
		}
	}
	return disks
}

func (s *Service) repairExtents(ctx context.Context) error {
	extentsBySource, err := readLocal(s, func(kv.Reader) (map[snapshot.WorkerID][]snapshot.ExtentID, error) {
		return s.machine.ListExtentsToMeasure(s.listCopyVerification()), nil
	})
	if err != nil {
		return err
	}
	sizes := s.measureCopies(ctx, extentsBySource)
	plan, err := readLocal(s, func(kv.Reader) (state.RepairPlan, error) {
		s.machine.SetCopySizes(sizes, s.liveness.listCopyRefusals())
		if len(extentsBySource) == 0 { // No copy can change, so the further passes over all extents would only block the catalog.
			s.machine.SetStallTimes(s.liveness.advanceStallTimes(make([]bool, len(s.GetRoster().Workers))))
			return state.RepairPlan{}, nil
		}
		s.machine.SetStallTimes(s.liveness.advanceStallTimes(s.machine.ListRepairTargets()))
		return s.machine.PlanRepairs(s.prepareMovePlan()), nil
	})
	if previousCount := s.noSpaceCount.Swap(int64(plan.NoSpaceCount)); previousCount == 0 && plan.NoSpaceCount > 0 {
		s.logger.Warn("copies wait for disk space", "extent_count", plan.NoSpaceCount, "max_fill_percent", placement.MaxFillPercent)
	}
	if plan.BlockedMoves != nil {
		s.logger.Warn("giving up moves of a rebalance that would cost a zone or overfill a disk; run rebalance again", "extent_count", len(plan.BlockedMoves))
		if err := s.executeOnce(ctx, &state.MoveExtents{Moves: plan.BlockedMoves, IsAbandonment: true}); err != nil {
			return err
		}
	}
	if plan.Command == nil {
		return err
	}
	s.logger.Info("changing the copies of extents", "extent_count", len(plan.Command.Repairs))
	return s.executeOnce(ctx, plan.Command)
}

// advanceStallTimes counts one repairInterval against each target of a repair, and returns the totals by worker.
func (l *liveness) advanceStallTimes(isTarget []bool) []time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	stallTimes := make([]time.Duration, len(isTarget))
	for id := range min(len(isTarget), len(l.observations)) {
		if isTarget[id] {
			stallTimes[id] = l.observations[id].stallTime + repairInterval
		}
		l.observations[id].stallTime = stallTimes[id]
	}
	return stallTimes
}
