// Package bench loads a generated dataset into a cluster, times queries on it, and checks
// every answer against package reference.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Config describes one benchmark run.
type Config struct {
	Spec workload.Spec
	// TableName lets one cluster hold several datasets.
	TableName string
	// ReplicaCount, if positive, is set as the number of copies of the table before the load.
	ReplicaCount int
	// Client names an existing cluster. If it lists no server, Local is started instead.
	Client client.Config
	// Local describes the cluster to start. It uses free ports, and by default this executable,
	// a temporary directory and one worker per shard.
	Local localcluster.Config
	// SecondCopyDirectory, if set, holds the files of the second of two local workers, which is stopped during the queries.
	SecondCopyDirectory string
	// PinsWorkers confines each local worker to a core of its own during the queries.
	PinsWorkers bool

	Load    LoadConfig
	Queries QueryConfig
	Ingest  IngestConfig
	Fault   FaultConfig

	Check CheckConfig
	// RecordingPath, if set, is a new file that receives the answers for a later CheckReports. Run then checks none.
	RecordingPath string

	// BeforeCheck, if set, receives the timings before the answers are checked, which can take minutes.
	BeforeCheck func(*Report)
	// Progress receives one line per step.
	Progress io.Writer
}

// LoadConfig describes the initial load. Rows that the cluster already has are not sent again.
type LoadConfig struct {
	// CSV sends text/csv instead of the columnar encoding.
	CSV         bool
	BatchRows   int
	Concurrency int
	// ShardConcurrency is the number of one shard's batches in flight. Only with 1 does a shard
	// always hold a prefix of its rows, so that an interrupted load can be resumed.
	ShardConcurrency int
	// ByShard completes Concurrency shards at a time, which needs less memory when all workers
	// share one machine. Otherwise all shards advance together in time order, as in production.
	ByShard bool
	// Throttled keeps the bandwidth limits of a local cluster on during the load.
	Throttled bool
	// SkipCompactionWait starts the queries while the workers may still be merging segments.
	SkipCompactionWait bool
	// This process loads the shards whose index is LoaderIndex modulo LoaderCount.
	LoaderIndex, LoaderCount int
}

// QueryConfig describes the timed queries.
type QueryConfig struct {
	// Sets lists query sets by name; see QuerySetSyntax.
	Sets []string
	Seed uint64
	// Count is the number of timed queries per set, after WarmupCount untimed ones.
	Count, WarmupCount int
	// Concurrency is the number of queries in flight.
	Concurrency int
	// Burst starts Concurrency queries at once, and the next ones only when all have ended.
	Burst bool
	// Rate, if positive, replaces Concurrency by an open loop of that many queries per second, with exponential gaps.
	Rate float64
	// RateToken, if set, is the token of the open loop's queries.
	RateToken string
	// AnalystCount closed loops of the production mix run beside each set.
	AnalystCount int
	// MonthDays, if positive, replaces workload.Dataset.MonthDays.
	MonthDays int
	// Evict drops the files of a local cluster's workers from the operating system's cache before each timed query.
	// Cold also restarts the workers, which empties their own caches.
	Evict, Cold bool
	// AppendPercent, if positive, allows caches and runs each set twice: before and after
	// this percentage of records is appended.
	AppendPercent float64
	// Profile asks each query where its time went.
	Profile bool
	// Method selects a baseline instead of the planner.
	Method  string
	Timeout time.Duration
	// MaxDuration, if positive, is the time after which a set starts no further timed query or burst.
	MaxDuration time.Duration
	// IdleDuration is the length of the set "idle".
	IdleDuration time.Duration
}

// IngestConfig describes the writes that continue while queries run.
type IngestConfig struct {
	// BatchesPerSecond is the rate over all shards; 0 disables the writes.
	BatchesPerSecond float64
	// BatchRows is the mean batch size. A shard's batches are proportional to its size.
	BatchRows int
}

// NewConfig returns the default Config, which lacks only Spec.
func NewConfig() Config {
	return Config{
		TableName: workload.DefaultTableName,
		Load:      LoadConfig{BatchRows: 50_000, Concurrency: 32, ShardConcurrency: 1, LoaderCount: 1},
		Queries: QueryConfig{
			Sets: []string{"mode", "median"}, Seed: 1, Count: 100, WarmupCount: 3, Concurrency: 1,
			Timeout: 5 * time.Minute, IdleDuration: 10 * time.Second,
		},
		// At one batch per shard and second, 10^6 records per day arrive in real time.
		Ingest:   IngestConfig{BatchRows: 12},
		Progress: io.Discard,
	}
}

func (c *Config) isLocal() bool { return len(c.Client.Servers) == 0 }

func (c *Config) validate() error {
	for _, parameter := range []struct {
		name  string
		value int
	}{
		{"batch rows", c.Load.BatchRows}, {"load concurrency", c.Load.Concurrency}, {"loader count", c.Load.LoaderCount},
		{"load concurrency per shard", c.Load.ShardConcurrency},
		{"query count", c.Queries.Count}, {"query concurrency", c.Queries.Concurrency}, {"ingest batch rows", c.Ingest.BatchRows},
	} {
		if parameter.value < 1 {
			return fmt.Errorf("%s %d is less than 1", parameter.name, parameter.value)
		}
	}
	if _, err := os.Stat(c.RecordingPath); err == nil {
		return fmt.Errorf("the recording %s exists already", c.RecordingPath)
	}
	switch {
	case c.Load.LoaderIndex < 0 || c.Load.LoaderIndex >= c.Load.LoaderCount:
		return fmt.Errorf("loader index %d is outside [0, %d)", c.Load.LoaderIndex, c.Load.LoaderCount)
	case c.Load.LoaderCount > 1 && len(c.Queries.Sets) > 0:
		return fmt.Errorf("one of %d loaders cannot run queries, because the other shards are still changing", c.Load.LoaderCount)
	case (c.Queries.Cold || c.Queries.Evict) && (!c.isLocal() || c.Fault.Kind != NoFault || !c.Queries.isSequential()):
		return errors.New("cold or evicted queries need a local cluster, no fault and one query at a time")
	case !c.isLocal() && (c.Fault.Kind != NoFault || c.PinsWorkers || c.SecondCopyDirectory != ""):
		return errors.New("faults, pinned workers and a directory for the second copy need a local cluster")
	case c.Fault.Target == zoneTarget && (c.Local.ZoneCount < 2 || c.Local.CoordinatorCount == 1):
		return fmt.Errorf("the fault target %s needs several coordinators and at least 2 zones, not %d", zoneTarget, c.Local.ZoneCount)
	case c.SecondCopyDirectory != "" && (c.Spec.ShardCount > 1 || c.Local.WorkerCount > copyCount || c.hasWritesOrFault()):
		return errors.New("a directory for the second copy needs one shard on two workers, and no writes or fault during the queries")
	}
	return cmp.Or(c.Queries.validate(&c.Spec), c.Fault.validate())
}

func (c *Config) hasWritesOrFault() bool {
	return c.Ingest.BatchesPerSecond > 0 || c.Queries.AppendPercent > 0 || c.Fault.Kind != NoFault
}

// isSequential reports whether only one query runs at a time.
func (c *QueryConfig) isSequential() bool {
	return c.Concurrency == 1 && c.Rate == 0 && c.AnalystCount == 0
}

func (c *QueryConfig) validate(spec *workload.Spec) error {
	switch {
	case c.WarmupCount < 0 || c.AnalystCount < 0 || !(c.Rate >= 0):
		return fmt.Errorf("warm-up count %d, analyst count %d or rate %g is negative", c.WarmupCount, c.AnalystCount, c.Rate)
	case c.Rate > 0 && (c.Concurrency > 1 || c.Burst):
		return fmt.Errorf("rate %g sets an open loop, which has no concurrency or bursts", c.Rate)
	case c.AnalystCount > 0 && spec.Table == workload.NarrowTable:
		return errNeedsRequestLog
	case c.MonthDays < 0 || c.MonthDays > spec.Days:
		return fmt.Errorf("month length %d is outside the dataset's [1, %d] days", c.MonthDays, spec.Days)
	}
	return nil
}
