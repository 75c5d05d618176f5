package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// maxConfirmationWait is how long a backup waits for the comparison of the extents of release 0.1.0, as it does for a worker that is down.
const maxConfirmationWait = 5 * time.Minute

func drawToken() snapshot.Token { return snapshot.Token(consensus.DrawNonce()) }

// confirmExtents gives a token to the extents of release 0.1.0 whose copies agree.
func (s *Service) confirmExtents(ctx context.Context) error {
	for {
		command, err := readLocal(s, func(kv.Reader) (*state.ConfirmExtents, error) {
			return s.machine.PlanConfirmations(s.extentToken), nil
		})
		if command == nil {
			return err
		}
		if err := s.executeOnce(ctx, command); err != nil || !command.IsFull() {
			return err
		}
	}
}

// ChooseCopies resolves the comparison of extents of release 0.1.0 in favor of the copies of worker, and returns those
// extents. If extent is 0, it selects each of the worker's extents that awaits a choice. The other copies are quarantined and repaired.
func (s *Service) ChooseCopies(ctx context.Context, worker string, extent snapshot.ExtentID) ([]snapshot.ExtentID, error) {
	chosen, err := propose[[]snapshot.ExtentID](ctx, s, &state.ChooseCopies{Worker: worker, Extent: extent, Token: drawToken()})
	s.LogAction(ctx, err, "choose copies", "worker", worker, "extents", chosen)
	return chosen, err
}

// WaitForConfirmations returns once every retained extent has its token. It fails at once if an administrator must choose a copy.
func (s *Service) WaitForConfirmations(ctx context.Context) error {
	for startTime := time.Now(); ; {
		unconfirmed, err := readLocal(s, func(kv.Reader) (*snapshot.Unconfirmed, error) { return s.machine.FindUnconfirmed(), nil })
		if unconfirmed == nil {
			return err
		}
		if unconfirmed.IsDisputed || time.Since(startTime) >= maxConfirmationWait || clock.Sleep(ctx, retryDelay) != nil {
			return unconfirmed.ToError()
		}
	}
}
