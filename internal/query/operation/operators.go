package operation

import (
	"cmp"
	"context"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

type aggregateOperator struct {
	executor *Executor
	scope    Scope
}

func (o *aggregateOperator) RunTask(ctx context.Context, _ *collective.Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	lease, err := o.executor.Store.Acquire(ctx, ranges)
	if err != nil {
		return nil, 0, err
	}
	defer lease.Release()
	input, err := o.executor.newScanInput(ctx, &o.scope, lease, memory.GetReservation(ctx))
	if err != nil {
		return nil, 0, err
	}
	table, err := scan.Aggregate(ctx, input, o.scope.GroupBy, o.scope.Aggregates)
	if err != nil {
		return nil, 0, err
	}
	return table.Encode(), lease.CountRecords(), nil
}

func (o *aggregateOperator) Merge(partials [][]byte) ([]byte, error) {
	table, err := MergeAggregates(&o.scope, partials)
	if err != nil {
		return nil, err
	}
	return table.Encode(), nil
}

// MergeAggregates merges partial results of EncodeAggregate(scope).
func MergeAggregates(scope *Scope, partials [][]byte) (*aggregate.Table, error) {
	table := aggregate.NewTable(scope.GroupBy, scope.Aggregates)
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
	totals, unpin, err := loadScan(ctx, o.scanner, session, ranges, func(input scan.Input, scope *Scope) (*scan.Totals, error) {
		return scan.NewTotals(ctx, input, scope.Column, scope.Weight)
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
	values, unpin, err := loadScan(ctx, o.scanner, session, ranges, func(input scan.Input, scope *Scope) (*scan.Values, error) {
		return scan.NewValues(ctx, input, scope.Column)
	})
	defer unpin()
	if err != nil {
		return nil, 0, err
	}
	report := o.Report(values.source.WithContext(ctx), keyhash.Mix(int64(ranges[0].Extent)))
	return report, values.lease.CountRecords(), ctx.Err()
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

// loadScan returns the session's scan of ranges, and starts it if this is its first round on the node.
func loadScan[S interface{ Close() }](ctx context.Context, s scanner, session *collective.Session, ranges []snapshot.BatchRange,
	start func(scan.Input, *Scope) (S, error),
) (_ cachedScan[S], unpin func(), _ error) {
	key := wire.Writer{Buffer: make([]byte, 0, 128)}
	key.PutUint(s.kind)
	key.PutBytes(s.encodedScope)
	for _, batches := range ranges {
		key.PutUint(uint64(batches.Extent))
		key.PutUint(uint64(batches.Start))
		key.PutUint(uint64(batches.End))
	}
	return collective.Load(ctx, session, string(key.Buffer), func() (cached cachedScan[S], release func(), err error) {
		var scope Scope
		if err := wire.UnmarshalStrictly(s.encodedScope, &scope); err != nil {
			return cached, nil, err
		}
		lease, err := s.executor.Store.Acquire(ctx, ranges)
		if err != nil {
			return cached, nil, err
		}
		cacheMemory := memory.GetReservation(ctx).NewSibling("the query's tables between rounds")
		defer func() {
			if release == nil { // start has failed or panicked.
				cacheMemory.Release()
				lease.Release()
			}
		}()
		input, err := s.executor.newScanInput(ctx, &scope, lease, cacheMemory)
		if err != nil {
			return cached, nil, err
		}
		input.CacheMemory = cacheMemory
		source, err := start(input, &scope)
		if err != nil {
			return cached, nil, err
		}
		return cachedScan[S]{source, lease}, func() { source.Close(); cacheMemory.Release(); lease.Release() }, nil
	})
}
