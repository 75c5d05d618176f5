package operation

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/summaryscan"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// SummaryStore gives access to the summaries of a worker's sealed extents.
type SummaryStore interface {
	// AcquireSummaries returns, for each range, the summary of exactly its batches or nil. They are readable until release is called.
	AcquireSummaries(ctx context.Context, ranges []snapshot.BatchRange) (summaries []*summary.Summary, release func())
}

// pinList holds the functions that release what a round has acquired.
type pinList []func()

func (l *pinList) unpinAll() {
	for _, unpin := range *l {
		unpin()
	}
}

// acquireSummaries returns nil if no range has a summary.
func (e *Executor) acquireSummaries(ctx context.Context, ranges []snapshot.BatchRange, pins *pinList) []*summary.Summary {
	if e.Summaries == nil {
		return nil
	}
	summaries, release := e.Summaries.AcquireSummaries(ctx, ranges)
	if *pins = append(*pins, release); !slices.ContainsFunc(summaries, func(each *summary.Summary) bool { return each != nil }) {
		return nil
	}
	return summaries
}

// prepareSummaries returns a nil scope if the round cannot use summaries. They know nothing of computed
// columns, not even of a generated one, whose stored values are NULL in the records that are older than it.
func (s scanner) prepareSummaries(ctx context.Context, ranges []snapshot.BatchRange, pins *pinList) (summaryscan.Task, *Scope) {
	summaries := s.executor.acquireSummaries(ctx, ranges, pins)
	if summaries == nil {
		return summaryscan.Task{}, nil
	}
	// The scan of the segments reports a malformed scope.
	scope, err := s.executor.scopes.decodeScope(s.encodedScope)
	if err != nil || len(scope.Derived) > 0 {
		return summaryscan.Task{}, nil
	}
	return summaryscan.Task{Ranges: ranges, Summaries: summaries, Filter: scope.Filter}, scope
}

// aggregate is aggregateSegments, with summaries where they apply.
func (e *Executor) aggregate(ctx context.Context, session *collective.Session, scope *Scope, ranges []snapshot.BatchRange) (*aggregate.Table, uint64, error) {
	var pins pinList
	defer pins.unpinAll()
	if summaries := e.acquireSummaries(ctx, ranges, &pins); summaries != nil && len(scope.Derived) == 0 {
		task := summaryscan.Task{Ranges: ranges, Summaries: summaries, Filter: scope.Filter}
		table, recordCount, err := summaryscan.Aggregate(ctx, task, scope.GroupBy, scope.Aggregates,
			func(ranges []snapshot.BatchRange, filter *plan.Predicate) (*aggregate.Table, uint64, error) {
				narrowed := *scope
				narrowed.Filter = filter
				return e.aggregateSegments(ctx, session, &narrowed, ranges)
			})
		if !errors.Is(err, summaryscan.ErrUnused) {
			return table, recordCount, err
		}
	}
	return e.aggregateSegments(ctx, session, scope, ranges)
}

// segmentOpener returns the source of the records in the segments of ranges, for the scope of scans, and their number before its filter.
type segmentOpener[S any] func(scans scanner, ranges []snapshot.BatchRange) (S, uint64, error)

// bindScope returns an opener for scope, which must be the decoded scope of scans. If the opener is called with a narrower filter,
// that forms another scope, and the session keeps a separate scan for it.
func (open segmentOpener[S]) bindScope(scans scanner, scope *Scope) summaryscan.SourceOpener[S] {
	return func(ranges []snapshot.BatchRange, filter *plan.Predicate) (S, uint64, error) {
		narrowedScans, narrowed := scans, *scope
		if narrowed.Filter = filter; filter != scope.Filter {
			narrowedScans.encodedScope = wire.Marshal(&narrowed)
		}
		return open(narrowedScans, ranges)
	}
}

// reportRanks answers the request with summaries where they apply, and from the segments alone if one of them fails.
func (o *rankOperator) reportRanks(
	ctx context.Context, ranges []snapshot.BatchRange, pins *pinList, openSegments segmentOpener[rank.Source],
) (report []byte, recordCount uint64, err error) {
	seed := keyhash.Mix(int64(ranges[0].Extent))
	if task, scope := o.prepareSummaries(ctx, ranges, pins); scope != nil {
		var values *summaryscan.Values
		if values, recordCount, err = summaryscan.NewValues(ctx, task, scope.Column, openSegments.bindScope(o.scanner, scope)); err == nil {
			report = o.Report(values, seed)
			err = values.Err()
		}
		if !errors.Is(err, summaryscan.ErrUnused) {
			return report, recordCount, err
		}
	}
	source, recordCount, err := openSegments(o.scanner, ranges)
	if err != nil {
		return nil, 0, err
	}
	return o.Report(source, seed), recordCount, nil
}
