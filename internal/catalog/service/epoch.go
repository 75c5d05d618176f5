package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// witnessWait is how long after its start a coordinator waits for workers to confirm its time.
const witnessWait = 3 * time.Second

// needsEpoch reports whether command can issue an ID, depend on the time, or allow a deletion on a verification from
// before this process started. The others must not wait for an epoch, because a lone coordinator
// confirms its time with the workers that register.
func needsEpoch(command state.Command) bool {
	switch command.(type) {
	case *state.StartEpoch, *state.RegisterWorker, *state.SetWorkerHealth, *state.ReportCopies, *state.RepairExtents,
		*state.ConfirmExtents, *state.CreateTable, *state.Sweep, *state.SetCopysets:
		return false
	}
	return true
}

// maybeStartEpoch commits a state.StartEpoch unless this process has done so since the last recovery.
//
// A cluster that was restored from a copy of all its directories cannot be told from one that has restarted. In both,
// every process is new. So each process moves the IDs beyond those of any lost history before it proposes a command.
func (s *Service) maybeStartEpoch(ctx context.Context) error {
	if s.isInEpoch() {
		return nil
	}
	// The barrier brings the committed time and the roster up to date. Concurrent callers may each start an epoch.
	if err := s.node.WaitForBarrier(ctx); err != nil {
		return err
	}
	if err := s.checkReplacement(ctx); err != nil {
		return err
	}
	generation := s.node.GetStatus().Generation
	command, err := s.planEpoch(ctx)
	if err != nil || s.isInEpoch() {
		return err
	}
	if err := s.executeOnce(ctx, command); err != nil {
		return err
	}
	s.epochGeneration.Store(&generation)
	return nil
}

// isInEpoch is false again if the cluster has been initialized anew, or recovered from before its first epoch.
func (s *Service) isInEpoch() bool {
	generation := s.epochGeneration.Load()
	return generation != nil && *generation == s.node.GetStatus().Generation && s.machine.GetTime() != 0
}

func (s *Service) planEpoch(ctx context.Context) (*state.StartEpoch, error) {
	for {
		readings, witnessCount := s.readClocks(ctx)
		majorityTime, isConfirmed := s.timeSource.AddReadings(readings, witnessCount)
		if isConfirmed || len(s.config.Consensus.Members) >= minWitnessCount || time.Since(s.startedAt) >= witnessWait {
			// The earliest clock is the safe guess, because the catalog time can be corrected only forwards.
			command := &state.StartEpoch{MajorityTime: majorityTime, EarliestWallTime: s.config.ReadWallClock().UnixMicro(), Nonce: consensus.DrawNonce()}
			for _, reading := range readings {
				command.EarliestWallTime = min(command.EarliestWallTime, reading.WallTime)
			}
			return command, nil
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
}
