package operation

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// WithDerived returns s with those of a query's derived columns that it reads.
func (s Scope) WithDerived(derived []plan.DerivedColumn) Scope {
	if len(derived) == 0 {
		return s
	}
	columns := []plan.Column{s.Column, s.Weight}
	for _, key := range slices.Concat(s.GroupBy, s.RankedKeys) {
		columns = append(columns, key.Column)
	}
	for _, aggregate := range s.Aggregates {
		columns = append(columns, aggregate.Column)
	}
	if s.Records != nil {
		columns = append(columns, s.Records.Columns...)
		for _, key := range s.Records.Order {
			columns = append(columns, key.Column)
		}
	}
	s.Derived = slices.DeleteFunc(slices.Clone(derived), func(candidate plan.DerivedColumn) bool {
		return !slices.Contains(columns, candidate.Column) && (s.Filter == nil || !s.Filter.ReadsColumn(candidate.Column.ID))
	})
	for index := range s.Derived {
		s.Derived[index].IsOnlyTested = !slices.Contains(columns, s.Derived[index].Column)
	}
	if len(s.Derived) == 1 {
		only := &s.Derived[0]
		only.IsOnlyColumn = only.StoredID == 0 && (s.Filter == nil || !s.Filter.ReadsColumn(only.Column.ID)) &&
			!slices.ContainsFunc(columns, func(column plan.Column) bool { return column.ID != 0 && column != only.Column })
	}
	return s
}

// sharedInput is the segments of a task with their derived columns. The last of its users releases it.
type sharedInput struct {
	scan.Input
	lease          segment.Lease
	releaseColumns func()
	userCount      atomic.Int64
}

func (s *sharedInput) release() {
	if s.userCount.Add(-1) == 0 {
		s.releaseColumns()
		s.lease.Release()
	}
}

// openInput returns the segments of ranges with the scope's derived columns. They are readable until the caller releases the result.
func (e *Executor) openInput(ctx context.Context, scope *Scope, ranges []snapshot.BatchRange) (*sharedInput, error) {
	lease, err := e.Store.Acquire(ctx, ranges)
	if err != nil {
		return nil, err
	}
	shared := &sharedInput{lease: lease}
	defer func() {
		if shared.userCount.Load() == 0 { // Derive has failed or panicked.
			lease.Release()
		}
	}()
	input := scan.Input{Slices: lease.Slices, Filter: scope.Filter, Hasher: e.Hasher, Parallelism: e.Parallelism, Spiller: e.Spiller}
	if shared.Input, shared.releaseColumns, err = scan.Derive(ctx, input, scope.Derived); err != nil {
		return nil, err
	}
	shared.userCount.Store(1)
	return shared, nil
}

// loadInput is openInput, but the session keeps the derived columns. The round that counts the groups and the search that follows compute them once.
func (e *Executor) loadInput(ctx context.Context, session *collective.Session, scope *Scope, ranges []snapshot.BatchRange) (*sharedInput, error) {
	if len(scope.Derived) == 0 || len(scope.GroupBy) == 0 {
		return e.openInput(ctx, scope, ranges)
	}
	key := newCacheKey(kindAggregate, wire.Marshal(&Scope{Filter: scope.Filter, Derived: scope.Derived}), ranges)
	shared, unpin, err := collective.Load(ctx, session, key, func() (*sharedInput, func(), error) {
		opened, err := e.openInput(ctx, scope, ranges)
		if err != nil {
			return nil, nil, err
		}
		return opened, opened.release, nil
	})
	defer unpin()
	if err == nil {
		shared.userCount.Add(1)
	}
	return shared, err
}
