package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// session is the state of one run.
type session struct {
	config  *Config
	dataset *workload.Dataset
	cluster *cluster
	// rowCounts[shard] rows are acknowledged. At most one goroutine writes to a shard at a time.
	rowCounts []int
	report    Report
	// hasFaultFinished ends the current set.
	hasFaultFinished atomic.Bool
}

// Run runs a benchmark. A query that fails or has a wrong answer is not an error of Run;
// see Report.GetFailure.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	dataset, err := workload.NewDataset(config.Spec)
	if err != nil {
		return nil, err
	}
	dataset.TableName, dataset.MonthDays = config.TableName, cmp.Or(config.Queries.MonthDays, dataset.MonthDays)
	sets, err := newQuerySets(dataset, &config.Queries)
	if err != nil {
		return nil, err
	}
	config.Local.FreePorts = true
	if config.Local.Binary == "" {
		if config.Local.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if config.isLocal() && config.Local.Directory == "" {
		if config.Local.Directory, err = os.MkdirTemp("", "shardstat-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(config.Local.Directory)
	}
	if config.isLocal() {
		config.Check.CachePath = cmp.Or(config.Check.CachePath, filepath.Join(config.Local.Directory, answerCacheFile))
	}
	s := &session{config: &config, dataset: dataset, report: Report{Spec: config.Spec, MonthDays: dataset.MonthDays}}
	defer s.closeCluster()
	if err := s.prepareCluster(ctx); err != nil {
		return nil, err
	}
	for _, set := range sets {
		if err := s.runSet(ctx, set); err != nil {
			return nil, fmt.Errorf("query set %s: %w", set.name, err)
		}
	}
	s.closeCluster()
	if config.BeforeCheck != nil {
		config.BeforeCheck(&s.report)
	}
	if config.RecordingPath == "" {
		if err := CheckReports(ctx, config.Check, []*Report{&s.report}, config.Progress); err != nil {
			return nil, err
		}
	}
	return &s.report, nil
}

func (s *session) logProgress(format string, arguments ...any) {
	logProgress(s.config.Progress, format, arguments...)
}

func logProgress(output io.Writer, format string, arguments ...any) {
	fmt.Fprintf(output, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// prepareCluster leaves s.cluster loaded, compacted and under its bandwidth limits.
func (s *session) prepareCluster(ctx context.Context) error {
	local := s.config.Local
	hasLimits := s.config.isLocal() && local.WorkerBandwidth+local.CoordinatorBandwidth != ""
	wasLoaded, err := s.checkDataDirectory()
	if err != nil {
		return err
	}
	if err := s.linkSecondCopy(); err != nil {
		return err
	}
	if !wasLoaded && local.WorkerCount == 0 {
		local.WorkerCount = max(copyCount, s.config.Spec.ShardCount)
	}
	liftsLimits := hasLimits && !wasLoaded && !s.config.Load.Throttled
	if liftsLimits {
		s.logProgress("the load runs without bandwidth limits")
		local.WorkerBandwidth, local.CoordinatorBandwidth = "", ""
	}
	if err := s.openCluster(ctx, local); err != nil {
		return err
	}
	if s.rowCounts, err = s.cluster.prepareTable(ctx, s.dataset); err != nil {
		return err
	}
	if count := s.config.ReplicaCount; count > 0 {
		statement := fmt.Sprintf("ALTER TABLE %s SET (replicas = %d)", s.dataset.TableName, count)
		if _, err := s.cluster.getCoordinator(0).Query(ctx, client.QueryRequest{SQL: statement}); err != nil {
			return err
		}
	}
	if err := s.addRetractedRows(wasLoaded); err != nil {
		return err
	}
	if s.report.Load, err = s.loadRows(ctx, s.dataset.ListRowCounts()); err != nil {
		return err
	}
	if err := s.saveDataDirectory(true); err != nil {
		return err
	}
	if liftsLimits && len(s.config.Queries.Sets) > 0 {
		s.logProgress("reopening the cluster with its bandwidth limits")
		if err := s.reopenCluster(ctx); err != nil {
			return err
		}
	}
	if err := s.measureFootprint(); err != nil {
		return err
	}
	return cmp.Or(s.isolateWorkers(ctx), s.saveRecording()) // An unwritable path must fail before the queries run.
}

func (s *session) reopenCluster(ctx context.Context) error {
	s.closeCluster()
	if err := s.openCluster(ctx, s.config.Local); err != nil {
		return err
	}
	return s.waitForCompaction(ctx)
}

func (s *session) closeCluster() {
	if s.cluster != nil {
		s.cluster.close()
		s.cluster = nil
	}
}

func sumCounts(counts []int) int {
	total := 0
	for _, count := range counts {
		total += count
	}
	return total
}
