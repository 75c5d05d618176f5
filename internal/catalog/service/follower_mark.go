package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// UpdateFollowerMark returns the follower's mark after the update.
func (s *Service) UpdateFollowerMark(ctx context.Context, update *catalog.FollowerMarkUpdate) (*string, error) {
	if err := update.Validate(); err != nil {
		return nil, err
	}
	mark, err := propose[string](ctx, s, &state.UpdateFollowerMark{Update: *update})
	return &mark, err
}
