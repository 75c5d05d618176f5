// Package bench loads a generated dataset into a cluster, times queries on it, and checks
// every answer against package reference.
package bench

import (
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
	// Client names an existing cluster. If it lists no server, Local is started instead.
	Client client.Config
	// Local describes the cluster to start. It uses free ports, and by default this executable,
	// a temporary directory and one worker per shard.
	Local localcluster.Config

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
	// Cold restarts the workers of a local cluster, and evicts their files, before each timed query.
	Cold bool
	// AppendPercent, if positive, allows caches and runs each set twice: before and after
	// this percentage of records is appended.
	AppendPercent float64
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
	case c.Queries.WarmupCount < 0:
		return fmt.Errorf("warm-up count %d is negative", c.Queries.WarmupCount)
	case c.Load.LoaderIndex < 0 || c.Load.LoaderIndex >= c.Load.LoaderCount:
		return fmt.Errorf("loader index %d is outside [0, %d)", c.Load.LoaderIndex, c.Load.LoaderCount)
	case c.Load.LoaderCount > 1 && len(c.Queries.Sets) > 0:
		return fmt.Errorf("one of %d loaders cannot run queries, because the other shards are still changing", c.Load.LoaderCount)
	case c.Queries.Cold && (!c.isLocal() || c.Fault.Kind != NoFault || c.Queries.Concurrency > 1):
		return errors.New("cold queries need a local cluster, no fault and a concurrency of 1")
	case c.Fault.Kind != NoFault && !c.isLocal():
		return errors.New("faults can be injected only into a local cluster")
	}
	return c.Fault.validate()
}
