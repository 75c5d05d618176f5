package operation

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/grouped"
)

// nullSumOperator answers a request for the keys without a value, which takes two requests to the task's scan.
type nullSumOperator struct{ *groupedOperator }

func (o nullSumOperator) RunTask(ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	var scope Scope
	if err := wire.UnmarshalStrictly(o.encodedScope, &scope); err != nil {
		return nil, 0, err
	}
	columns := scope.GetGroupedColumns()
	reportTask := func(operator *grouped.Operator) ([]byte, uint64, error) {
		local := groupedOperator{Operator: *operator, scanner: o.scanner}
		return local.RunTask(ctx, session, ranges)
	}
	return o.ReportNullSums(reportTask, func(key aggregate.GroupKey) uint64 { return columns.HashKey(o.executor.Hasher, key) })
}
