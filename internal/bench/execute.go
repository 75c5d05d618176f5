package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/workload"
)

// execution is one run of one query.
type execution struct {
	query      workload.Query
	sql        string
	start, end time.Time
	// Exactly one of response and err is set.
	response *client.QueryResponse
	err      error
	// If response is set, so is one of rowCounts, which is its snapshot, and snapshotError.
	rowCounts     []int
	snapshotError error
}

// runSet measures set, and again after an append if Config.Queries asks for one.
func (s *session) runSet(ctx context.Context, set querySet) error {
	percent := s.config.Queries.AppendPercent
	if err := s.measureSet(ctx, set); err != nil || percent <= 0 {
		return err
	}
	targetCounts := slices.Clone(s.rowCounts)
	for shard := range targetCounts {
		targetCounts[shard] += int(float64(s.dataset.GetRowCount(shard)) * percent / 100)
	}
	if _, err := s.loadRows(ctx, targetCounts); err != nil {
		return err
	}
	set.name += fmt.Sprintf(" after +%g%%", percent)
	return s.measureSet(ctx, set)
}

func (s *session) measureSet(ctx context.Context, set querySet) error {
	s.logProgress("running %s", set.name)
	report := &SetReport{Name: set.name}
	for _, query := range set.queries {
		report.executions = append(report.executions, &execution{query: query, sql: s.dataset.FormatSQL(query)})
	}
	stopIngest := s.startIngest(ctx)
	start, end, err := s.timeExecutions(ctx, report)
	history, ingestError := stopIngest()
	if err != nil {
		return err
	} else if ingestError != nil {
		return ingestError
	}
	report.Ingest = history.summarizeWrites(start, end)
	s.resolveSnapshots(ctx, history, report.executions)
	s.report.Sets = append(s.report.Sets, report)
	if report.QueryCount > 0 {
		s.logProgress("%s: p50 %.1f ms, p99 %.1f ms, not yet checked", set.name, report.LatencyMS.P50, report.LatencyMS.P99)
	}
	return ctx.Err()
}

// timeExecutions runs report.executions under Config.Fault, fills in the measurements, and
// returns the timed interval.
func (s *session) timeExecutions(ctx context.Context, report *SetReport) (start, end time.Time, err error) {
	config := &s.config.Queries
	warmupCount := min(config.WarmupCount, len(report.executions))
	warmups, timed := report.executions[:warmupCount], report.executions[warmupCount:]
	stopMemorySampler := s.startMemorySampler(ctx)
	defer stopMemorySampler()
	fault, err := s.prepareFault(ctx, func() { s.executeQueries(ctx, warmups, 1, func(int) {}) })
	if err != nil {
		return start, end, err
	}
	countersBefore := s.readCounters(ctx)
	start = time.Now()
	// The fault begins after a tenth of the set, together with a query.
	if len(timed) == 0 {
		sleepFor(ctx, config.IdleDuration/10)
		fault.begin()
		sleepFor(ctx, config.IdleDuration*9/10)
	} else {
		burstDurations := s.executeQueries(ctx, timed, config.Concurrency, func(index int) {
			if index == len(timed)/10 {
				fault.begin()
			}
		})
		if config.Burst {
			report.BurstMS = new(summarizeDurations(burstDurations))
		}
	}
	end = time.Now()
	report.Fault = fault.description
	if err := fault.end(ctx); err != nil {
		return start, end, err
	}
	report.setCounters(countersBefore, s.readCounters(ctx))
	report.PeakMemoryGrowthBytes = stopMemorySampler()
	report.setQueries(timed, end.Sub(start))
	return start, end, nil
}

// executeQueries calls onStart before each execution, and returns the duration of each burst.
// Without Config.Queries.Burst, all executions are one burst.
func (s *session) executeQueries(ctx context.Context, executions []*execution, concurrency int, onStart func(index int)) []time.Duration {
	config := &s.config.Queries
	burstSize := len(executions)
	if config.Burst {
		burstSize = concurrency
	}
	var burstDurations []time.Duration
	for first := 0; first < len(executions); first += burstSize {
		burstStart := time.Now()
		runConcurrently(min(burstSize, len(executions)-first), concurrency, func(offset int) {
			execution := executions[first+offset]
			onStart(first + offset)
			execution.start = time.Now()
			execution.response, execution.err = s.cluster.getCoordinator(first+offset).Query(ctx, client.QueryRequest{
				SQL: execution.sql, NoCache: config.AppendPercent <= 0, Method: config.Method, TimeoutMS: config.Timeout.Milliseconds(),
			})
			execution.end = time.Now()
		})
		burstDurations = append(burstDurations, time.Since(burstStart))
	}
	return burstDurations
}

// runConcurrently calls process for each index in [0, count), at most concurrency at a time.
func runConcurrently(count, concurrency int, process func(index int)) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			process(index)
			return nil
		})
	}
	_ = group.Wait()
}
