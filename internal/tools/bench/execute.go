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
	"github.com/shardstat/shardstat/internal/tools/localcluster"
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
	query        workload.Query
	sql          string
	allowsCaches bool
	// arrival is the time from the start of an open loop at which the query is due. The loop sets scheduledAt from it.
	arrival                 time.Duration
	scheduledAt, start, end time.Time
	// workerCPUTime is zero unless the query ran alone on a local cluster.
	workerCPUTime time.Duration
	// Exactly one of answer and err is set once the query has run.
	answer *recordedAnswer
	stats  client.QueryStats
	err    error
}

func (e *execution) isSkipped() bool { return e.start.IsZero() }

// getLatency includes the time for which an open loop was late, because a user would have waited for that too.
func (e *execution) getLatency() time.Duration { return e.end.Sub(cmp.Or(e.scheduledAt, e.start)) }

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

func (s *session) newExecution(query workload.Query) *execution {
	return &execution{query: query, sql: s.dataset.FormatSQL(query), allowsCaches: s.config.Queries.AppendPercent > 0}
}

// newExecutions returns the warm-ups of set, followed by its timed queries.
func (s *session) newExecutions(set querySet) (executions []*execution) {
	for index, query := range slices.Concat(set.warmups, set.timed) {
		execution := s.newExecution(query)
		execution.allowsCaches = execution.allowsCaches || set.name == dashboardSet
		if index >= len(set.warmups) {
			execution.arrival = set.arrivals[index-len(set.warmups)]
		}
		executions = append(executions, execution)
	}
	return executions
}

func (s *session) measureSet(ctx context.Context, set querySet) error {
	s.logProgress("running %s", set.name)
	executions := s.newExecutions(set)
	warmups, timed := executions[:len(set.warmups)], executions[len(set.warmups):]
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
	stopAnalysts := s.startAnalysts(ctx)
	restartError := s.runTimedPart(ctx, report, timed, fault)
	end := time.Now()
	analystExecutions := stopAnalysts()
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
	report.FaultEffects = fault.summarizeEffects(timed, s.cluster.shards, history, end)
	for _, err := range slices.Concat(history.errs...) {
		report.Errors = append(report.Errors, err.Error())
	}
	if err := s.finishSet(ctx, report, slices.Concat(probes, warmups, timed), history); err != nil || len(analystExecutions) == 0 {
		return err
	}
	analystReport := &SetReport{Name: "analysts beside " + set.name}
	analystReport.setQueries(s.dataset, analystExecutions, end.Sub(start))
	return s.finishSet(ctx, analystReport, analystExecutions, history)
}

// finishSet adds report to the run, and resolves its snapshots. The timings are saved first, because that takes further queries.
func (s *session) finishSet(ctx context.Context, report *SetReport, executions []*execution, history *writeHistory) error {
	report.addOutcomes(executions)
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

// runTimedPart runs executions, or idles if there is none, and begins fault on the way.
func (s *session) runTimedPart(ctx context.Context, report *SetReport, executions []*execution, fault *fault) error {
	switch config := &s.config.Queries; {
	case len(executions) == 0:
		_ = clock.Sleep(ctx, config.IdleDuration/faultDelayDivisor)
		fault.begin()
		_ = clock.Sleep(ctx, config.IdleDuration-config.IdleDuration/faultDelayDivisor)
	case config.Cold || config.Evict:
		return s.executeColdQueries(ctx, executions)
	case config.Rate > 0:
		report.OpenLoop = s.executeOpenLoop(ctx, executions, fault)
	case config.Burst:
		report.BurstMS = new(summarizeDurations(s.executeQueries(ctx, executions, config.Concurrency, fault)))
	default:
		s.executeQueries(ctx, executions, config.Concurrency, fault)
	}
	return nil
}

// isOverdue reports whether queries that began at start have used up QueryConfig.MaxDuration, or outlasted their fault.
func (s *session) isOverdue(start time.Time) bool {
	return s.hasFaultFinished.Load() || s.config.Queries.MaxDuration > 0 && time.Since(start) > s.config.Queries.MaxDuration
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
	for first := 0; first < len(executions) && !s.isOverdue(start); first += burstSize {
		burstStart := time.Now()
		runConcurrently(min(burstSize, len(executions)-first), concurrency, func(offset int) {
			if !config.Burst && s.isOverdue(start) {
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
	var workers []localcluster.Node
	if config.isSequential() {
		workers = s.listLocalWorkers()
	}
	initialCPUTime := sumCPUTimes(workers)
	execution.start = time.Now()
	response, err := coordinator.Query(ctx, client.QueryRequest{
		SQL: execution.sql, NoCache: !execution.allowsCaches, Method: config.Method, Profile: config.Profile, TimeoutMS: config.Timeout.Milliseconds(),
	})
	execution.end, execution.err = time.Now(), err
	if execution.workerCPUTime = max(0, sumCPUTimes(workers)-initialCPUTime); err != nil {
		if !execution.isRefused() {
			s.logProgress("%s: %v", execution.sql, err)
		}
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
