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
	"github.com/shardstat/shardstat/internal/query/scan/derive"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// listOperands returns the columns that s reads apart from its filter and its derived columns. Some may be zero.
func (s *Scope) listOperands() []plan.Column {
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
	return columns
}

// listAllColumns returns listOperands, and the columns that the filter and the derived columns read.
func (s *Scope) listAllColumns() []plan.Column {
	columns := appendTestedColumns(s.listOperands(), s.Filter)
	for index := range s.Derived {
		columns = appendTestedColumns(append(columns, s.Derived[index].Inputs...), s.Derived[index].Filter)
	}
	return columns
}

// appendTestedColumns accepts a nil predicate.
func appendTestedColumns(columns []plan.Column, predicate *plan.Predicate) []plan.Column {
	if predicate == nil {
		return columns
	}
	if !slices.Contains(columns, predicate.Column) {
		columns = append(columns, predicate.Column)
	}
	for index := range predicate.Children {
		columns = appendTestedColumns(columns, &predicate.Children[index])
	}
	return columns
}

// WithDerived returns s with those of a query's derived columns that it reads.
func (s Scope) WithDerived(derived []plan.DerivedColumn) Scope {
	if len(derived) == 0 {
		return s
	}
	columns := s.listOperands()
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

// getInput returns the input of scope, which may read other columns than the scope that has opened s.
func (s *sharedInput) getInput(ctx context.Context, scope *Scope) (input scan.Input, err error) {
	input = s.Input
	input.Slices, err = rowfilter.HideLostColumns(ctx, input.Slices, scope.listAllColumns())
	return input, err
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
	visible, err := rowfilter.HideLostColumns(ctx, lease.Slices, scope.listAllColumns())
	if err != nil {
		return nil, err
	}
	if err := rowfilter.PrefetchTextBounds(visible, scope.Filter); err != nil {
		return nil, err
	}
	input := scan.Input{Slices: visible, Filter: scope.Filter, Hasher: e.Hasher, Parallelism: e.Parallelism, Spiller: e.Spiller}
	input.PrefetchKeys = lease.PrefetchKeys
	if shared.Input, shared.releaseColumns, err = derive.AddColumns(ctx, input, scope.Derived); err != nil {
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
