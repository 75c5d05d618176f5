package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/tools/workload"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

const (
	// A fault begins after 1/faultDelayDivisor of its query set.
	faultDelayDivisor = 10
	// The client cancels a query clientTimeoutMargin after the coordinator should have reported its timeout.
	clientTimeoutMargin = 5 * time.Second
)

// execution is one run of one query.
type execution struct {
	query      workload.Query
	sql        string
	start, end time.Time
	// Exactly one of answer and err is set once the query has run.
	answer *recordedAnswer
	stats  client.QueryStats
	err    error
}

func (e *execution) isSkipped() bool { return e.start.IsZero() }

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

func (s *session) newExecutions(queries []workload.Query) []*execution {
	executions := make([]*execution, len(queries))
	for index, query := range queries {
		executions[index] = &execution{query: query, sql: s.dataset.FormatSQL(query)}
	}
	return executions
}

func (s *session) measureSet(ctx context.Context, set querySet) error {
	s.logProgress("running %s", set.name)
	warmups, timed := s.newExecutions(set.warmups), s.newExecutions(set.timed)
	faultQuery := newEmptyQuery(s.dataset)
	if len(timed) > 0 {
		faultQuery = set.timed[len(timed)/faultDelayDivisor]
	}
	stopMemorySampler := s.startMemorySampler(ctx)
	defer stopMemorySampler()
	fault, probes, err := s.prepareFault(ctx, faultQuery)
	if err != nil {
		return err
	}
	report := &SetReport{Name: set.name, Fault: fault.description}

	stopIngest := s.startIngest(ctx)
	s.executeQueries(ctx, warmups, 1, nil)
	before := s.readCounters(ctx)
	s.logProgress("%s: the timed part starts", set.name)
	start := time.Now()
	var restartError error
	if s.config.Queries.Cold {
		restartError = s.executeColdQueries(ctx, timed)
	} else {
		report.BurstMS = s.runTimedPart(ctx, timed, fault)
	}
	end := time.Now()
	faultError := fault.end(ctx)
	report.setCounters(before, s.readCounters(ctx))
	history := stopIngest()
	if err := cmp.Or(ctx.Err(), restartError, faultError); err != nil {
		return err
	}

	report.PeakMemoryGrowthBytes = stopMemorySampler()
	timed = slices.DeleteFunc(timed, (*execution).isSkipped)
	report.setQueries(s.dataset, timed, end.Sub(start))
	report.Ingest = history.summarizeWrites(start, end)
	return s.finishSet(ctx, report, slices.Concat(probes, warmups, timed), history)
}

// finishSet adds report to the run, and resolves its snapshots. The timings are saved first, because that takes further queries.
func (s *session) finishSet(ctx context.Context, report *SetReport, executions []*execution, history *writeHistory) error {
	report.addOutcomes(executions, history)
	s.report.Sets = append(s.report.Sets, report)
	if report.BurstMS != nil {
		s.logProgress("%s: bursts take %.0f ms at p50 and %.0f ms at most", report.Name, report.BurstMS.P50, report.BurstMS.Max)
	}
	if latency := report.LatencyMS; report.QueryCount > 0 {
		s.logProgress("%s: the timed part has ended: p50 %.1f ms, p99 %.1f ms, max %.1f ms, %d errors, not yet checked",
			report.Name, latency.P50, latency.P99, latency.Max, len(report.Errors))
	}
	if err := s.saveRecording(); err != nil {
		return err
	}
	s.resolveSnapshots(ctx, history, executions)
	return cmp.Or(s.saveRecording(), ctx.Err())
}

// runTimedPart runs executions, or idles if there is none, and begins fault on the way. It
// returns the durations of the bursts, or nil without Config.Queries.Burst.
func (s *session) runTimedPart(ctx context.Context, executions []*execution, fault *fault) *Distribution {
	config := &s.config.Queries
	if len(executions) == 0 {
		_ = clock.Sleep(ctx, config.IdleDuration/faultDelayDivisor)
		fault.begin()
		_ = clock.Sleep(ctx, config.IdleDuration-config.IdleDuration/faultDelayDivisor)
		return nil
	}
	burstDurations := s.executeQueries(ctx, executions, config.Concurrency, fault)
	if !config.Burst {
		return nil
	}
	return new(summarizeDurations(burstDurations))
}

// executeQueries returns the duration of each burst; without Config.Queries.Burst, all executions
// are one. It begins fault, unless that is nil, together with one of them.
func (s *session) executeQueries(ctx context.Context, executions []*execution, concurrency int, fault *fault) []time.Duration {
	config := &s.config.Queries
	burstSize := len(executions)
	if config.Burst {
		burstSize = concurrency
	}
	var burstDurations []time.Duration
	start, progress := time.Now(), s.newProgressCounter("queries", len(executions))
	isOverdue := func() bool { return config.MaxDuration > 0 && time.Since(start) > config.MaxDuration }
	for first := 0; first < len(executions) && !isOverdue(); first += burstSize {
		burstStart := time.Now()
		runConcurrently(min(burstSize, len(executions)-first), concurrency, func(offset int) {
			if !config.Burst && isOverdue() {
				return
			}
			if fault != nil && first+offset == len(executions)/faultDelayDivisor {
				fault.begin()
			}
			s.executeQuery(ctx, executions[first+offset], s.cluster.getCoordinator(first+offset))
			progress.increment()
		})
		burstDurations = append(burstDurations, time.Since(burstStart))
	}
	return burstDurations
}

func (s *session) executeQuery(ctx context.Context, execution *execution, coordinator *client.Client) {
	config := &s.config.Queries
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(config.Timeout, time.Hour)+clientTimeoutMargin)
	defer cancel()
	execution.start = time.Now()
	response, err := coordinator.Query(ctx, client.QueryRequest{
		SQL: execution.sql, NoCache: config.AppendPercent <= 0, Method: config.Method, TimeoutMS: config.Timeout.Milliseconds(),
	})
	if execution.end, execution.err = time.Now(), err; err != nil {
		s.logProgress("%s: %v", execution.sql, err)
		return
	}
	execution.stats = response.Stats
	execution.answer = &recordedAnswer{Task: reference.Task{Query: execution.query, Answer: ConvertRows(response)}, SQL: execution.sql, Snapshot: response.Snapshot}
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
