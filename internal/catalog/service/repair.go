package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/kv"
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

func (s *Service) repairExtents(ctx context.Context) error {
	term := s.node.GetStatus().Term
	command, err := readLocal(s, func(kv.Reader) (*state.RepairExtents, error) {
		return s.machine.PlanRepairs(s.liveness.listCopyVerification(term, s.machine.ListWorkerHealth(), s.config.getRepairDelays())), nil
	})
	if command == nil {
		return err
	}
	s.logger.Info("changing the copies of extents", "extent_count", len(command.Repairs))
	return s.executeOnce(ctx, command)
}
