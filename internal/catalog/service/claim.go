package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// UpdateClaim requests, renews or releases a claim. It needs no request ID: a repeated
// request only leaves a claim that nobody renews, and that does not block its own load.
func (s *Service) UpdateClaim(ctx context.Context, update *catalog.ClaimUpdate) (*catalog.ClaimResult, error) {
	if err := update.Validate(); err != nil {
		return nil, err
	}
	if update.Requested != nil {
		// Waiting loaders poll, and this read keeps their requests out of the log.
		blockingLoad, err := readLatest(ctx, s, func(store kv.Reader) (string, error) {
			return s.machine.FindBlockingLoad(store, update.Table, update.Requested, s.getCatalogTime())
		})
		if blockingLoad != "" || err != nil {
			return &catalog.ClaimResult{BlockingLoad: blockingLoad}, err
		}
	}
	result, err := retryWhileUnavailable(ctx, func() (catalog.ClaimResult, error) {
		return proposeOnce[catalog.ClaimResult](ctx, s, 0, &state.UpdateClaim{Update: *update})
	})
	return &result, err
}

// SetLoadTimes stores the measured times of a load of an earlier release.
func (s *Service) SetLoadTimes(ctx context.Context, update *catalog.LoadTimesUpdate) (*struct{}, error) {
	if err := update.Validate(); err != nil {
		return nil, err
	}
	return &struct{}{}, s.execute(ctx, &state.SetLoadTimes{Update: *update})
}

// RestrictView returns view with only the records of the given loads. It must be called before view is released.
func (s *Service) RestrictView(view *state.View, loadIDs []string) (*state.View, error) {
	restrict := func(store kv.Reader) (*state.View, error) { return s.machine.RestrictView(store, view, loadIDs) }
	return readLocal(s, guardSnapshot(view.Snapshot, restrict))
}
