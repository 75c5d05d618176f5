package operation

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/dayaggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan/dayrank"
	"github.com/shardstat/shardstat/internal/query/dayscan/daytopk"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/groupedscan"
	"github.com/shardstat/shardstat/internal/query/scan/keyedscan"
)

// EncodeGrouped returns the operation for one round of a search for all groups.
func EncodeGrouped(scope *Scope, request *grouped.Request) []byte {
	return encode(kindGrouped, scope, wire.Marshal(request))
}

// GetGroupedColumns returns what a search for all groups reads.
func (s *Scope) GetGroupedColumns() *groupedscan.Columns {
	return &groupedscan.Columns{GroupBy: s.GroupBy, Column: s.Column, Keys: s.RankedKeys, Weight: s.Weight}
}

type groupedOperator struct {
	grouped.Operator
	scanner
}

// mergeBySplitting merges partials into one, which is the only piece of a split.
func mergeBySplitting(operator collective.ExchangeOperator, partials [][]byte) ([]byte, error) {
	pieces, err := operator.Split(partials, 1)
	if err != nil {
		return nil, err
	}
	return pieces[0], nil
}

func (o *groupedOperator) Merge(partials [][]byte) ([]byte, error) {
	return mergeBySplitting(o, partials)
}

func (o *groupedOperator) RunTask(ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	seed := keyhash.Mix(int64(ranges[0].Extent))
	if o.IsForLeaders() {
		onDays := dayRound[*daytopk.Leaders]{
			start: func(task *dayscan.Task, scope *Scope) (*daytopk.Leaders, uint64, error) {
				return daytopk.NewLeaders(ctx, task, *scope.GetGroupedColumns())
			},
			report: func(leaders *daytopk.Leaders, recordCount uint64) ([]byte, error) {
				return leaders.Report(ctx, &o.Operator, recordCount)
			},
		}
		if report, recordCount, isAnswered := onDays.maybeRun(ctx, o.scanner, session, ranges); isAnswered {
			return report, recordCount, nil
		}
	} else if o.IsForNumberPercentiles() {
		onDays := dayRound[*dayrank.Groups]{
			start: func(task *dayscan.Task, scope *Scope) (*dayrank.Groups, uint64, error) {
				return dayrank.NewGroups(ctx, task, *scope.GetGroupedColumns())
			},
			report: func(groups *dayrank.Groups, recordCount uint64) ([]byte, error) {
				return groups.Report(ctx, &o.Operator, recordCount, seed)
			},
		}
		if report, recordCount, isAnswered := onDays.maybeRun(ctx, o.scanner, session, ranges); isAnswered {
			return report, recordCount, nil
		}
	}
	groups, unpin, err := loadScan(ctx, o.scanner, session, ranges, func(input scan.Input, scope *Scope) (*groupedscan.Groups, error) {
		return groupedscan.NewGroups(ctx, input, *scope.GetGroupedColumns())
	})
	defer unpin()
	if err != nil {
		return nil, 0, err
	}
	source, recordCount := groups.source.WithContext(ctx), groups.lease.CountRecords()
	if reports, isRead := o.maybeReadStepReports(ctx, session, ranges, source); isRead {
		report, err := o.JoinParts(reports, recordCount)
		return report, recordCount, err
	}
	report, err := o.Report(ctx, source, recordCount, seed)
	return report, recordCount, err
}

// EncodeKeyed returns the operation for one column of one slice of a keyed exchange.
func EncodeKeyed(scope *Scope, request *keyed.Request) []byte {
	return encode(kindKeyed, scope, wire.Marshal(request))
}

type keyedOperator struct {
	keyed.Operator
	scanner
}

func decodeKeyed(ctx context.Context, scans scanner, request []byte) (*keyedOperator, error) {
	var scope Scope
	if err := wire.UnmarshalStrictly(scans.encodedScope, &scope); err != nil {
		return nil, err
	}
	operator := &keyedOperator{scanner: scans}
	operator.Context, operator.Table = ctx, keyed.Table{GroupBy: scope.GroupBy, Aggregates: scope.Aggregates, HashKeys: scope.HashKeys}
	if err := wire.UnmarshalStrictly(request, &operator.Request); err != nil {
		return nil, err
	}
	if slice := operator.Slice; operator.Column < 0 || operator.Column >= slice.ColumnCount || slice.Start >= slice.End {
		return nil, fmt.Errorf("keyed request for column %d of slice %+v: %w", operator.Column, slice, wire.ErrMalformed)
	}
	return operator, nil
}

func (o *keyedOperator) Merge(partials [][]byte) ([]byte, error) {
	return mergeBySplitting(o, partials)
}

func (o *keyedOperator) RunTask(ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	// The driver divides a slice that exceeds the memory. Its parts are left to the segments only once that has not helped.
	var refusal error
	onDays := dayRound[*dayaggregate.Groups]{
		start: func(task *dayscan.Task, _ *Scope) (*dayaggregate.Groups, uint64, error) {
			return dayaggregate.NewGroups(ctx, task, o.Table)
		},
		report: func(groups *dayaggregate.Groups, _ uint64) ([]byte, error) {
			// The series of different days share few buckets, so merging them before they are sent would only cost time.
			operator := *o
			operator.SkipsMerges = o.SkipsMerges || o.Slice.HasSeries
			report, err := operator.reportGroups(ctx, groups)
			if code := errcode.Get(err); (code == errcode.TooLarge || code == errcode.Overloaded) && !o.Slice.IsNarrowedRepeatedly {
				refusal, err = err, nil
			}
			return report, err
		},
	}
	if report, recordCount, isAnswered := onDays.maybeRun(ctx, o.scanner, session, ranges); isAnswered {
		return report, recordCount, refusal
	}
	groups, unpin, err := loadScan(ctx, o.scanner, session, ranges, func(input scan.Input, _ *Scope) (*keyedscan.Groups, error) {
		return o.openGroups(ctx, session, ranges, input)
	})
	defer unpin()
	if err != nil {
		return nil, 0, err
	}
	report, err := o.reportGroups(ctx, groups.source)
	return report, groups.lease.CountRecords(), err
}

// openGroups returns groups whose scratch file belongs to session, so that their eviction does not repeat the pass that wrote it.
func (o *keyedOperator) openGroups(ctx context.Context, session *collective.Session, ranges []snapshot.BatchRange, input scan.Input) (*keyedscan.Groups, error) {
	groups, err := keyedscan.NewGroups(ctx, input, o.Table)
	if err != nil {
		return nil, err
	}
	spills, unpin, err := collective.LoadFile(ctx, session, newCacheKey(o.kind, o.encodedScope, ranges), func() (*keyedscan.SpillCache, func(), error) {
		spills := new(keyedscan.SpillCache)
		return spills, spills.Close, nil
	})
	if err != nil {
		unpin()
		groups.Close()
		return nil, err
	}
	groups.SetSpillCache(spills, unpin)
	return groups, nil
}

// keyedSource is the groups of one task, from its segments or from its day files.
type keyedSource interface {
	EstimateBytes(hasSeries bool) int
	ReadColumn(ctx context.Context, slice keyed.Slice, column int) (_ []keyed.Entries, sliceBytes int, _ error)
}

func (o *keyedOperator) reportGroups(ctx context.Context, source keyedSource) ([]byte, error) {
	if o.IsEstimate {
		return o.Report(nil, source.EstimateBytes(o.Slice.HasSeries))
	}
	lists, sliceBytes, err := source.ReadColumn(ctx, o.Slice, o.Column)
	if err != nil {
		return nil, err
	}
	return o.Report(lists, sliceBytes)
}
