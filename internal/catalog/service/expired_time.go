package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// ReportExpiredTime makes later snapshots refuse the periods that lack the record. Most reports need no command.
func (s *Service) ReportExpiredTime(ctx context.Context, report *catalog.ExpiredTimeReport) (*struct{}, error) {
	if len(report.Load) > catalog.MaxLoadIDBytes {
		return nil, errcode.New(errcode.InvalidInput, "load ID has %d bytes; the limit is %d", len(report.Load), catalog.MaxLoadIDBytes)
	}
	isNew, err := readLatest(ctx, s, func(store kv.Reader) (bool, error) {
		return s.machine.IsNewExpiredTime(store, report, s.getCatalogTime()), nil
	})
	if isNew {
		// The command needs no request ID, because it is idempotent.
		_, err = retryWhileUnavailable(ctx, func() (any, error) { return nil, s.executeOnce(ctx, &state.RecordExpiredTime{Report: *report}) })
	}
	return &struct{}{}, err
}
