package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// UpdateFollowerMark returns the follower's mark after the update.
func (s *Service) UpdateFollowerMark(ctx context.Context, update *catalog.FollowerMarkUpdate) (*string, error) {
	if err := update.Validate(); err != nil {
		return nil, err
	}
	if update.IsRead {
		return readLatest(ctx, s, func(store kv.Reader) (*string, error) {
			return new(state.GetFollowerMark(store, update.FollowerID)), nil
		})
	}
	mark, err := propose[string](ctx, s, &state.UpdateFollowerMark{Update: *update})
	return &mark, err
}
