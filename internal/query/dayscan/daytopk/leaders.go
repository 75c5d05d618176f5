package daytopk

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/groupedscan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Leaders answers the rounds of a search for the leading keys of all groups. Each day reads the tiers
// of each group as far as that group needs. It is safe for concurrent use.
type Leaders struct {
	task    *dayscan.Task
	columns groupedscan.Columns
	days    []*groupedDay
	added   []*groupedscan.Groups

	// mu guards excluded.
	mu       sync.Mutex
	excluded excludedScans[*groupedscan.Groups]
}

// NewLeaders supports one ranked column, within the values of at most one column. It also returns the number of the task's records.
func NewLeaders(ctx context.Context, task *dayscan.Task, read groupedscan.Columns) (_ *Leaders, recordCount uint64, err error) {
	if len(read.Keys) != 1 || len(read.GroupBy) > 1 || slices.ContainsFunc(slices.Concat(read.Keys, read.GroupBy), func(key plan.GroupKey) bool { return key.Bucket != nil }) {
		return nil, 0, dayscan.ErrUnused
	}
	ranked := columns{key: read.Keys[0].Column, weight: read.Weight}
	if len(read.GroupBy) > 0 {
		ranked.group = read.GroupBy[0].Column
	}
	divided, err := dayscan.Divide(ctx, task, func(source *dayscan.Day) (*[]*groupedDay, dayscan.Remainder) {
		if days, remainder, isCovered := newGroupedDays(ctx, source, ranked); isCovered {
			return &days, remainder
		}
		return nil, dayscan.Remainder{}
	})
	if err != nil {
		return nil, 0, err
	}
	l := &Leaders{task: task, columns: read, excluded: excludedScans[*groupedscan.Groups]{rows: divided.Excluded, weight: read.Weight}}
	for _, days := range divided.Parts {
		l.days = append(l.days, *days...)
	}
	if l.added, err = l.openScans(ctx, divided.Added, read.Weight); err != nil {
		return nil, 0, err
	}
	return l, divided.RecordCount, nil
}

func (l *Leaders) openScans(ctx context.Context, rows []dayscan.Rows, weight plan.Column) ([]*groupedscan.Groups, error) {
	read := l.columns
	read.Weight = weight
	return dayscan.OpenScans(ctx, l.task, rows, func(input scan.Input) (*groupedscan.Groups, error) { return groupedscan.NewGroups(ctx, input, read) })
}

// Close recycles the memory. No other call may be in progress or follow.
func (l *Leaders) Close() {
	dayscan.CloseScans(l.added)
	dayscan.CloseScans(slices.Concat(l.excluded.byKind[:]...))
}

// Report answers the request of operator for a task of recordCount records.
func (l *Leaders) Report(ctx context.Context, operator *grouped.Operator, recordCount uint64) (_ []byte, err error) {
	defer segment.RecoverReadError(&err)
	// A key whose sum is NULL then ranks first, and may be in any tier.
	if (operator.Ranking.NullSumsFirst || operator.IsForNullSums()) && slices.ContainsFunc(l.days, func(d *groupedDay) bool { return d.weight != nil && d.weight.HasNulls }) {
		return nil, dayscan.ErrUnused
	}
	if operator.IsForNullSums() {
		return operator.JoinParts(l.reportAdded(ctx, operator), recordCount)
	}
	request := newLeaderRequest(operator)
	if operator.IsVerification() {
		return operator.JoinParts(append(l.reportAdded(ctx, operator), operator.ReportTotals(l.sumCandidates(ctx, request))), recordCount)
	}
	return operator.JoinParts(l.reportBounds(ctx, request, recordCount == operator.WholeRecordCount), recordCount)
}

// reportAdded returns the reports of the rows that the segments add.
func (l *Leaders) reportAdded(ctx context.Context, operator *grouped.Operator) (reports [][]byte) {
	for _, rows := range l.added {
		added, err := operator.ReportParts(ctx, rows.WithContext(ctx), 0)
		segment.RaiseReadError(err)
		reports = append(reports, added...)
	}
	return reports
}

// forEachDay reads few days at a time, because one day has reads enough to fill the disk's queue, and takes tens of megabytes.
func (l *Leaders) forEachDay(ctx context.Context, request *leaderRequest, isAsked func(questionIndex int) bool, run func(dayIndex int, reader *groupReader)) {
	l.task.ForEachLarge(ctx, len(l.days), func(index int) {
		reader := newGroupReader(ctx, l.days[index], request, isAsked)
		defer reader.memory.Release()
		reader.coverTotals(0)
		run(index, reader)
	})
}

// questionIndexBytes precede the aggregate.GroupKey of a ranked key in a keyMap.
const questionIndexBytes = 4

func startMapKey(buffer []byte, questionIndex int) aggregate.GroupKey {
	return binary.BigEndian.AppendUint32(buffer[:0], uint32(questionIndex))
}

// sumCandidates returns, for each question, the totals of its keys in the cells, less the surplus and the excluded rows.
func (l *Leaders) sumCandidates(ctx context.Context, request *leaderRequest) [][]keyed.KeyTotal {
	var mu sync.Mutex
	keys := newKeyMap(ctx)
	l.forEachDay(ctx, request, func(int) bool { return true }, func(_ int, reader *groupReader) {
		var buffer aggregate.GroupKey
		add := func(total *keyTotal) {
			cells := total.cellTotal
			if reader.isSurplus {
				cells = cellTotal{-cells.recordCount, -cells.valueCount, -cells.sum}
			}
			cpu.Lock(ctx, &mu)
			defer mu.Unlock()
			keys.findTotal(buffer).addCells(cells)
		}
		found := reader.findCandidates(ctx)
		defer bufferpool.Put(found)
		for index := range found {
			// The texts come in another order, in which each member would take a search. So group becomes the index of the question.
			total := &found[index]
			if total.group = uint32(reader.members[reader.findMember(int64(total.group))].questionIndex); int(total.code) == reader.key.DistinctCount {
				buffer = startMapKey(buffer, int(total.group)).AppendNull()
				add(total)
			}
		}
		reader.scanTexts(found, func(total *keyTotal, key []byte) {
			buffer = startMapKey(buffer, int(total.group)).AppendText(key)
			add(total)
		})
	})
	keys.removeEmpty()
	if len(l.excluded.rows) > 0 {
		keys.subtractExcluded(l.columns.Weight, func(kind excludedKind, _ []string, visit func([]byte, aggregate.Total)) {
			var buffer []byte
			for _, rows := range l.listExcludedScans(ctx, kind) {
				segment.RaiseReadError(request.ScanTotals(ctx, rows.WithContext(ctx), func(index int, total keyed.KeyTotal) {
					buffer = append(startMapKey(buffer, index), total.Key...)
					visit(buffer, total.Total)
				}))
			}
		})
	}
	totals := make([][]keyed.KeyTotal, len(request.questions))
	for number, total := range keys.totals {
		encoded := keys.keys.GetKey(number)
		index := binary.BigEndian.Uint32(encoded)
		totals[index] = append(totals[index], keyed.KeyTotal{Key: encoded[questionIndexBytes:], Total: total.getTotal()})
	}
	for _, list := range totals {
		slices.SortFunc(list, func(a, b keyed.KeyTotal) int { return a.Key.Compare(b.Key) })
	}
	return totals
}

func (l *Leaders) listExcludedScans(ctx context.Context, kind excludedKind) []*groupedscan.Groups {
	return cpu.CallLocked(ctx, &l.mu, func() []*groupedscan.Groups {
		return l.excluded.listScans(kind, func(rows dayscan.Rows, weight plan.Column) *groupedscan.Groups {
			opened, err := l.openScans(ctx, []dayscan.Rows{rows}, weight)
			segment.RaiseReadError(err)
			return opened[0]
		})
	})
}
