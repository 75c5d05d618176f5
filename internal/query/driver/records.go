package driver

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/operation"
)

// selectRecords returns the source rows of a query of single records. Each subtree passes on only its first ones.
func (e *execution) selectRecords(ctx context.Context) ([][]value.Value, error) {
	query := e.request.Query
	scope := operation.Scope{Filter: query.Filter, Records: query.Records}.WithDerived(query.Derived)
	replyBytes := float64(unknownReplyBytes)
	if query.Records.Limit > 0 && query.Records.PartitionKeyCount == 0 {
		replyBytes = float64(query.Records.Limit) * float64(e.request.RecordBytes)
	}
	partials, err := e.reduce(ctx, e.whole, RoundStats{Method: "records"}, operation.EncodeRecords(&scope), replyBytes)
	if err != nil {
		return nil, err
	}
	list, err := operation.MergeRecords(&scope, partials, memory.NewAllowance(ctx))
	if err != nil {
		return nil, err
	}
	return list.ListSourceRows(), nil
}
