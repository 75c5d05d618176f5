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
)

// A fault begins after 1/faultDelayDivisor of its query set.
const faultDelayDivisor = 10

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
	report := &SetReport{Name: set.name, Fault: fault.description, executions: slices.Concat(probes, warmups, timed)}

	stopIngest := s.startIngest(ctx)
	s.executeQueries(ctx, warmups, 1, nil)
	before := s.readCounters(ctx)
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
	history, ingestError := stopIngest()
	if err := cmp.Or(ctx.Err(), restartError, faultError, ingestError); err != nil {
		return err
	}

	report.PeakMemoryGrowthBytes = stopMemorySampler()
	report.setQueries(timed, end.Sub(start))
	report.Ingest = history.summarizeWrites(start, end)
	if report.BurstMS != nil {
		s.logProgress("%s: bursts take %.0f ms at p50 and %.0f ms at most", set.name, report.BurstMS.P50, report.BurstMS.Max)
	}
	if len(timed) > 0 {
		s.logProgress("%s: p50 %.1f ms, p99 %.1f ms, not yet checked", set.name, report.LatencyMS.P50, report.LatencyMS.P99)
	}
	s.resolveSnapshots(ctx, history, report.executions)
	s.report.Sets = append(s.report.Sets, report)
	return ctx.Err()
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
	for first := 0; first < len(executions); first += burstSize {
		burstStart := time.Now()
		runConcurrently(min(burstSize, len(executions)-first), concurrency, func(offset int) {
			execution := executions[first+offset]
			if fault != nil && first+offset == len(executions)/faultDelayDivisor {
				fault.begin()
			}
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
