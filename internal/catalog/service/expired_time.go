package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// ReportExpiredTime makes later snapshots treat the record like a stored one that has expired. Most reports need no command.
func (s *Service) ReportExpiredTime(ctx context.Context, report *catalog.ExpiredTimeReport) (*struct{}, error) {
	isNew, err := readLatest(ctx, s, func(kv.Reader) (bool, error) { return s.machine.IsNewExpiredTime(report), nil })
	if isNew {
		// The command needs no request ID, because it is idempotent.
		_, err = retryWhileUnavailable(ctx, func() (any, error) { return nil, s.executeOnce(ctx, &state.RecordExpiredTime{Report: *report}) })
	}
	return &struct{}{}, err
}
