package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// RecordUpgradeChoice records choice for table, or for every table if that is empty. since is empty, a snapshot's ID or a pin's name.
func (s *Service) RecordUpgradeChoice(ctx context.Context, choice catalog.UpgradeChoice, table, since string) error {
	sinceID, err := s.ResolveSnapshot(ctx, since)
	if err != nil {
		return s.SettleChange(ctx, err)
	}
	_, err = propose[any](ctx, s, &state.RecordUpgradeChoice{Choice: choice, Table: table, Since: sinceID})
	s.LogAction(ctx, err, "record upgrade choice", "choice", string(choice), "table", table, "since", since)
	return err
}
