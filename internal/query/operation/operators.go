package operation

import (
	"cmp"
	"context"
	"errors"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/dayaggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan/dayrank"
	"github.com/shardstat/shardstat/internal/query/dayscan/daytopk"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

type aggregateOperator struct {
	scanner
	scope Scope
	// mergeContext has the reservation of Merge, which takes no context.
	mergeContext context.Context
}

func (o *aggregateOperator) RunTask(ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	table, recordCount, err := o.aggregateDays(ctx, ranges)
	if err != nil && !errors.Is(err, aggregate.NewTooManyGroupsError()) {
		table, recordCount, err = o.executor.aggregateSegments(ctx, session, &o.scope, ranges)
	}
	if err != nil {
		return nil, 0, err
	}
	defer table.Release()
	return table.Encode(), recordCount, nil
}

// aggregateDays is aggregateSegments with day files. The segments may succeed after any error but that of too many groups.
func (o *aggregateOperator) aggregateDays(ctx context.Context, ranges []snapshot.BatchRange) (*aggregate.Table, uint64, error) {
	task := o.openDayTask(ctx, ranges)
	if task == nil {
		return nil, 0, dayscan.ErrUnused
	}
	defer task.release()
	table, recordCount, err := dayaggregate.Aggregate(ctx, &task.Task, o.scope.GroupBy, o.scope.Aggregates)
	if ctx.Err() == nil {
		o.executor.observeDayRound(err)
	}
	return table, recordCount, err
}

// aggregateSegments also returns the number of records in ranges.
func (e *Executor) aggregateSegments(
	ctx context.Context, session *collective.Session, scope *Scope, ranges []snapshot.BatchRange,
) (*aggregate.Table, uint64, error) {
	stored, streaming := *scope, scan.Streaming{MaxCollectedCount: scope.MaxCollectedCount}
	stored.Derived, streaming.Columns = aggregatescan.SplitDerived(scope.Derived, scope.Filter, scope.GroupBy, scope.Aggregates)
	shared, err := e.loadInput(ctx, session, &stored, ranges)
	if err != nil {
		return nil, 0, err
	}
	defer shared.release()
	input, err := shared.getInput(ctx, scope)
	if err != nil {
		return nil, 0, err
	}
	input.Streaming, input.MayRefuseEarly = streaming, scope.MayRefuseEarly
	table, err := aggregatescan.Aggregate(ctx, input, scope.GroupBy, scope.Aggregates)
	return table, shared.lease.CountRecords(), err
}

func (o *aggregateOperator) Merge(partials [][]byte) ([]byte, error) {
	tableMemory := aggregate.NewMergeMemory(o.mergeContext)
	defer tableMemory.Release()
	table, err := MergeAggregates(&o.scope, partials, tableMemory)
	if err != nil {
		return nil, err
	}
	defer table.Release()
	return table.Encode(), nil
}

// MergeAggregates merges partial results of EncodeAggregate(scope). The caller releases covering.
func MergeAggregates(scope *Scope, partials [][]byte, covering *aggregate.MergeMemory) (*aggregate.Table, error) {
	table := aggregate.NewTable(scope.GroupBy, scope.Aggregates)
	table.SetMemory(covering)
	for _, partial := range partials {
		if err := table.MergeEncoded(partial); err != nil {
			return nil, err
		}
	}
	return table, nil
}

type topKOperator struct {
	topk.Operator
	scanner
}

func (o *topKOperator) RunTask(
	ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange,
) (_ []byte, _ uint64, err error) {
	defer segment.RecoverReadError(&err)
	onDays := dayRound[daytopk.Ranking]{
		start: func(task *dayscan.Task, scope *Scope) (daytopk.Ranking, uint64, error) {
			return daytopk.NewRanking(ctx, task, scope.Column, scope.Weight)
		},
		report: func(totals daytopk.Ranking, _ uint64) ([]byte, error) { return o.Report(totals.GetSource(ctx)) },
	}
	// Only the segments have their keys in order.
	if !o.Scale.IsSet() {
		if report, recordCount, isAnswered := onDays.maybeRun(ctx, o.scanner, session, ranges); isAnswered {
			return report, recordCount, nil
		}
	}
	totals, unpin, err := loadScan(ctx, o.scanner, session, ranges, func(input scan.Input, scope *Scope) (*topkscan.Totals, error) {
		return topkscan.NewTotals(ctx, input, scope.Column, scope.Weight)
	})
	defer unpin()
	if err != nil {
		return nil, 0, err
	}
	report, err := o.Report(totals.source.WithContext(ctx))
	return report, totals.lease.CountRecords(), cmp.Or(ctx.Err(), err)
}

type rankOperator struct {
	rank.Operator
	scanner
}

func (o *rankOperator) RunTask(
	ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange,
) (_ []byte, _ uint64, err error) {
	defer segment.RecoverReadError(&err)
	seed := keyhash.Mix(int64(ranges[0].Extent))
	onDays := dayRound[*dayrank.Values]{
		start: func(task *dayscan.Task, scope *Scope) (*dayrank.Values, uint64, error) {
			return dayrank.NewValues(ctx, task, scope.Column)
		},
		report: func(values *dayrank.Values, _ uint64) ([]byte, error) {
			return o.Report(values.WithContext(ctx), seed), nil
		},
	}
	if report, recordCount, isAnswered := onDays.maybeRun(ctx, o.scanner, session, ranges); isAnswered {
		return report, recordCount, nil
	}
	values, unpin, err := loadScan(ctx, o.scanner, session, ranges, func(input scan.Input, scope *Scope) (*rankscan.Values, error) {
		return rankscan.NewValues(ctx, input, scope.Column)
	})
	defer unpin()
	if err != nil {
		return nil, 0, err
	}
	return o.Report(values.source.WithContext(ctx), seed), values.lease.CountRecords(), ctx.Err()
}

// scanner identifies the scan that the rounds of one search share.
type scanner struct {
	executor     *Executor
	kind         uint64
	encodedScope []byte
}

type cachedScan[S any] struct {
	source S
	lease  segment.Lease
}

func newCacheKey(kind uint64, encodedScope []byte, ranges []snapshot.BatchRange) string {
	key := wire.Writer{Buffer: make([]byte, 0, 128)}
	key.PutUint(kind)
	key.PutBytes(encodedScope)
	for _, batches := range ranges {
		key.PutUint(uint64(batches.Extent))
		key.PutUint(uint64(batches.Start))
		key.PutUint(uint64(batches.End))
	}
	return string(key.Buffer)
}

// loadScan returns the session's scan of ranges, and starts it if this is its first round on the node.
func loadScan[S interface{ Close() }](ctx context.Context, s scanner, session *collective.Session, ranges []snapshot.BatchRange,
	start func(scan.Input, *Scope) (S, error),
) (_ cachedScan[S], unpin func(), _ error) {
	return collective.Load(ctx, session, newCacheKey(s.kind, s.encodedScope, ranges), func() (cached cachedScan[S], release func(), err error) {
		var scope Scope
		if err := wire.UnmarshalStrictly(s.encodedScope, &scope); err != nil {
			return cached, nil, err
		}
		shared, err := s.executor.loadInput(ctx, session, &scope, ranges)
		if err != nil {
			return cached, nil, err
		}
		cacheMemory := memory.GetReservation(ctx).NewSibling("the query's tables between rounds")
		releaseResources := func() { cacheMemory.Release(); shared.release() }
		defer func() {
			if release == nil { // start has failed or panicked.
				releaseResources()
			}
		}()
		input, err := shared.getInput(ctx, &scope)
		if err != nil {
			return cached, nil, err
		}
		input.CacheMemory, input.TaskRecordCount = cacheMemory, shared.lease.CountRecords()
		source, err := start(input, &scope)
		if err != nil {
			return cached, nil, err
		}
		return cachedScan[S]{source, shared.lease}, func() { source.Close(); releaseResources() }, nil
	})
}
