package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

func (s *Service) recordCopysets(ctx context.Context) error {
	command, err := readLocal(s, func(kv.Reader) (*state.SetCopysets, error) { return s.machine.PlanCopysets(), nil })
	if command == nil {
		return err
	}
	s.logger.Info("changing the copysets of workers", "worker_count", len(command.Copysets))
	return s.executeOnce(ctx, command)
}

// returnTracker finds the revision at which each worker last became usable for writers. It is not replicated,
// so a new leader takes every worker to have returned, and seals each extent with a substitute once more.
type returnTracker struct {
	// usable has the health of each worker at the last step, or the zero value if it was not usable.
	usable []state.WorkerHealth
	// revisions is 0 for a worker until it has been usable at two successive steps. By then the writers' pings have reached it.
	revisions []catalog.Revision
}

func (t *returnTracker) observeWorkers(workers []state.WorkerHealth, states []placement.CopyVerificationState, revision catalog.Revision) {
	t.usable = append(t.usable, make([]state.WorkerHealth, max(len(workers)-len(t.usable), 0))...)
	t.revisions = append(t.revisions, make([]catalog.Revision, len(t.usable)-len(t.revisions))...)
	for id, worker := range workers {
		switch {
		case states[id] != placement.Verified || worker.IsDiskFull:
			t.usable[id], t.revisions[id] = state.WorkerHealth{}, 0
		case t.usable[id] != worker:
			t.usable[id], t.revisions[id] = worker, 0
		case t.revisions[id] == 0:
			t.revisions[id] = revision
		}
	}
}

// newSealStep returns the control step that seals the open extents which lack a copy, a zone, or a partner that has returned.
func (s *Service) newSealStep() func(context.Context) error {
	var returns returnTracker
	return func(ctx context.Context) error {
		command, err := readLocal(s, func(kv.Reader) (*state.SealExtents, error) {
			states := s.prepareMovePlan()
			returns.observeWorkers(s.machine.ListWorkerHealth(), states, s.machine.GetRevision())
			return s.machine.PlanSeals(states, returns.revisions), nil
		})
		if command == nil {
			return err
		}
		s.logger.Info("sealing extents whose copies must change", "extent_count", len(command.Extents))
		return s.executeOnce(ctx, command)
	}
}
