package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

func (s *Service) recordRefusal(ctx context.Context, refusal *catalog.Refusal) (*struct{}, error) {
	return &struct{}{}, s.executeOnce(ctx, &state.SettleRequest{Refusal: refusal})
}
