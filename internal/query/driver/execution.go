package driver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// execution is one query on its driver.
type execution struct {
	service   *Service
	request   *Request
	directory *collective.Directory
	root      *collective.Root
	// extents overlap the query's window, and whole is all their records.
	extents []*extentView
	whole   dataset

	mu struct {
		sync.Mutex
		reply Reply
	}
}

// dataset is the records that a round reads.
type dataset struct {
	parts       []collective.Part
	recordCount uint64
	// taskCount is at least 1, and largestTask is the most records on one preferred replica.
	taskCount   int
	largestTask uint64
}

func newDataset(parts []collective.Part) dataset {
	data := dataset{parts: parts, largestTask: 1}
	// recordCounts is indexed by worker.
	var recordCounts []uint64
	for _, part := range parts {
		worker := int(part.Replicas[0])
		if worker >= len(recordCounts) {
			recordCounts = append(recordCounts, make([]uint64, worker+1-len(recordCounts))...)
		}
		recordCounts[worker] += part.RecordCount
	}
	for _, recordCount := range recordCounts {
		data.recordCount += recordCount
		data.largestTask = max(data.largestTask, recordCount)
		data.taskCount += int(min(recordCount, 1))
	}
	data.taskCount = max(data.taskCount, 1)
	return data
}

// recordRound runs a round and adds its statistics to the reply.
func (e *execution) recordRound(round RoundStats, run func() ([][]byte, collective.Stats, error)) ([][]byte, error) {
	startTime := time.Now()
	partials, stats, err := run()
	round.Bytes, round.Hedges, round.Elapsed = stats.Bytes, stats.HedgeCount, time.Since(startTime)
	if stats.SlowestDuration > 0 {
		round.SlowestNode = e.directory.Peers[stats.SlowestWorker].Name
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	reply := &e.mu.reply
	reply.Total.Add(stats)
	if reply.RoundCount++; reply.RoundCount <= maxDetailedRounds {
		reply.Rounds = append(reply.Rounds, round)
	}
	return partials, err
}

// narrowTreeBytes is the message size above which sending it 64 times in sequence,
// as the wide tree does, takes longer than the narrow tree's two more hops.
const narrowTreeBytes = 6 << 10

// reduce runs a round through the tree. replyBytes estimates the size of one subtree's result.
func (e *execution) reduce(ctx context.Context, data dataset, round RoundStats, encoded []byte, replyBytes float64) ([][]byte, error) {
	return e.recordRound(round, func() ([][]byte, collective.Stats, error) {
		return e.root.Reduce(ctx, data.parts, encoded, float64(len(encoded))+replyBytes > narrowTreeBytes)
	})
}

const (
	// maxHolisticGroups bounds the groups of a mode or percentile, each of which is a search of its own.
	maxHolisticGroups = 1000
	// maxConcurrentSearches bounds the searches of one query that run side by side.
	maxConcurrentSearches = 4
)

// computeGroupRows returns each group's keys followed by its aggregates.
func (e *execution) computeGroupRows(ctx context.Context) ([][]value.Value, error) {
	query := e.request.Query
	var rows [][]value.Value
	var err error
	switch {
	case query.Records != nil:
		return e.selectRecords(ctx)
	case slices.ContainsFunc(query.Aggregates, func(aggregate plan.Aggregate) bool { return aggregate.Function == plan.CountDistinct }):
		return nil, errcode.New(errcode.Unsupported, "count(DISTINCT ...) is not supported")
	case query.TopK != nil && query.TopK.K > 0 && !query.TopK.KeepsTies && len(query.GroupBy) == 1 && query.GroupBy[0].Bucket == nil:
		rows, err = e.computeTopRows(ctx)
	case len(query.GroupBy) > 0 || slices.ContainsFunc(query.Aggregates, isMergeable):
		rows, err = e.computeMergeable(ctx, query.Filter)
	default:
		rows = [][]value.Value{make([]value.Value, len(query.Aggregates))}
	}
	if err != nil || !slices.ContainsFunc(query.Aggregates, isHolistic) {
		return rows, err
	}
	if len(rows) > maxHolisticGroups {
		return nil, errcode.New(errcode.TooLarge, "mode and percentiles with GROUP BY support at most %d groups; the query has %d",
			maxHolisticGroups, len(rows))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSearches)
	rowLength := len(query.GroupBy) + len(query.Aggregates)
	for index, row := range rows {
		filter, err := restrictToGroup(query.Filter, query.GroupBy, row, row[rowLength:])
		if err != nil {
			return nil, errors.Join(err, group.Wait())
		}
		rows[index] = row[:rowLength]
		e.startSearches(ctx, group, filter, row[len(query.GroupBy):])
	}
	return rows, group.Wait()
}

func isMergeable(aggregate plan.Aggregate) bool { return aggregate.Function.IsMergeable() }

func isHolistic(aggregate plan.Aggregate) bool { return !isMergeable(aggregate) }

// computeMergeable returns group rows in which only count, sum, min and max are
// filled in. If others remain, each row ends with the cells of listBucketExtremes.
func (e *execution) computeMergeable(ctx context.Context, filter *plan.Predicate) ([][]value.Value, error) {
	query := e.request.Query
	scope := operation.Scope{Filter: filter, GroupBy: query.GroupBy}
	for _, aggregate := range query.Aggregates {
		if isMergeable(aggregate) {
			scope.Aggregates = append(scope.Aggregates, aggregate)
		}
	}
	if slices.ContainsFunc(query.Aggregates, isHolistic) {
		scope.Aggregates = append(scope.Aggregates, listBucketExtremes(query.GroupBy)...)
	}
	scope = scope.WithDerived(query.Derived)
	// The number of groups is unknown, and is often in the thousands.
	replyBytes := float64(len(query.GroupBy) * narrowTreeBytes)
	partials, err := e.reduce(ctx, e.whole, RoundStats{Method: "aggregate"}, operation.EncodeAggregate(&scope), replyBytes)
	if err != nil {
		return nil, err
	}
	table, err := operation.MergeAggregates(&scope, partials)
	if err != nil {
		return nil, err
	}
	rows, err := table.ListRows()
	for rowIndex := range rows {
		for index, aggregate := range query.Aggregates {
			if isHolistic(aggregate) {
				rows[rowIndex] = slices.Insert(rows[rowIndex], len(query.GroupBy)+index, value.Value{})
			}
		}
	}
	return rows, err
}

// startSearches computes the modes and percentiles of the records that match
// filter into cells. The percentiles of one column share a search.
func (e *execution) startSearches(ctx context.Context, group *errgroup.Group, filter *plan.Predicate, cells []value.Value) {
	aggregates := e.request.Query.Aggregates
	for index, aggregate := range aggregates {
		isSameSearch := func(other plan.Aggregate) bool {
			return other.Function == plan.Percentile && other.Column == aggregate.Column
		}
		switch {
		case aggregate.Function == plan.Mode:
			group.Go(func() (err error) {
				cells[index], err = e.findMode(ctx, filter, aggregate)
				return err
			})
		case slices.IndexFunc(aggregates, isSameSearch) == index:
			group.Go(func() error { return e.findPercentiles(ctx, filter, aggregate.Column, cells) })
		}
	}
}
