package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/catalog/state"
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
		disk := l.observations[id].health.Disk
		disks[id] = placement.DiskSpace{FreeBytes: disk.FreeBytes, TotalBytes: disk.TotalBytes}
	}
	return disks
}

func (s *Service) repairExtents(ctx context.Context) error {
	command, err := readLocal(s, func(kv.Reader) (*state.RepairExtents, error) {
		s.machine.SetStallTimes(s.liveness.advanceStallTimes(s.machine.ListRepairTargets()))
		return s.machine.PlanRepairs(s.prepareMovePlan()), nil
	})
	if command == nil {
		return err
	}
	s.logger.Info("changing the copies of extents", "extent_count", len(command.Repairs))
	return s.executeOnce(ctx, command)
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

func (s *Service) sealSameZoneExtents(ctx context.Context) error {
	command, err := readLocal(s, func(kv.Reader) (*state.SealExtents, error) {
		return s.machine.PlanZoneSeals(s.prepareMovePlan()), nil
	})
	if command == nil {
		return err
	}
	s.logger.Info("sealing extents whose copies share a zone", "extent_count", len(command.Extents))
	return s.executeOnce(ctx, command)
}
