package main

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/bench"
)

type benchOptions struct {
	config       bench.Config
	dataset      datasetFlags
	server       *clientFlags
	loadOnly     bool
	jsonPath     string
	slowestCount int
}

func newBenchCommand() *cobra.Command {
	options := &benchOptions{}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Load generated logs, time queries on them and check every answer",
		Long: `Starts a local cluster, or uses the one given by --server, loads a generated dataset, and runs
query sets without caches. Every answer is checked against a computation that shares no code with
the engine; a wrong answer or an error gives a non-zero exit status.

` + bench.QuerySetSyntax,
		Example: `  shardstat bench --workload zipf --workers 16 --queries mode,median,top-100:customer
  shardstat bench --workload analyst --data-dir /tmp/analyst --queries analyst --count 1000 --ingest-rate 100
  shardstat bench --data-dir /tmp/analyst --queries analyst --ingest-rate 100 --fault pause --fault-target driver
  shardstat bench --workload month --workers 4 --queries month,bill
  shardstat bench --workload month --workers 4 --queries dashboard --rate 300 --count 3000 --ingest-rate 4`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	options.dataset.addFlags(flags)
	options.addClusterFlags(flags)
	options.addLoadFlags(flags)
	options.addQueryFlags(flags)
	flags.StringVar(&options.jsonPath, "json", "", "also write the report, with every query, as JSON to `FILE`")
	flags.IntVar(&options.slowestCount, "show-rounds", 0, "print the rounds of each set's median query and of its `N` slowest")
	flags.StringVar(&options.config.RecordingPath, "record", "", "store the answers in the new `FILE` for bench-verify, instead of checking them")
	addCheckFlags(flags, &options.config.Check)
	options.server = addClientFlags(command, client.DefaultRetryTimeout)
	command.PersistentFlags().Lookup("server").Usage = "comma-separated coordinator `URLS` of an existing cluster (default: start a local one)"
	return command
}

func (o *benchOptions) addClusterFlags(flags *pflag.FlagSet) {
	local := &o.config.Local
	flags.StringVar(&local.Directory, "data-dir", "",
		"keep the local cluster in `DIR`, and reuse it with its dataset flags (default: a temporary directory)")
	flags.IntVar(&local.WorkerCount, "workers", 0, "worker count of the local cluster (default: one per shard)")
	flags.IntVar(&local.ZoneCount, "zones", 0, "zone count of the local workers (default: one zone)")
	flags.IntVar(&local.CoordinatorCount, "coordinators", 0, "coordinator count of the local cluster (default 3)")
	flags.StringVar(&local.WorkerBandwidth, "worker-bandwidth", "100Mbit", "link of each local worker; empty is unlimited")
	flags.StringVar(&local.CoordinatorBandwidth, "coordinator-bandwidth", "10Mbit", "link of each local coordinator; empty is unlimited")
	flags.IntVar(&local.WorkerThreads, "worker-threads", 0,
		"threads per local worker (default: 1 if workers outnumber cores, else all cores)")
	flags.StringArrayVar(&local.WorkerArguments, "worker-argument", nil, "extra command-line argument of each local worker; repeatable")
	flags.StringArrayVar(&local.CoordinatorArguments, "coordinator-argument", nil,
		"extra command-line argument of each local coordinator; repeatable")
	flags.BoolVar(&o.config.PinsWorkers, "pin-workers", false, "confine each local worker to a core of its own during the queries")
	flags.StringVar(&o.config.SecondCopyDirectory, "second-copy-dir", "",
		"keep the second copy of a single shard in `DIR`, such as a RAM disk, and stop its worker during the queries")
	flags.StringVar(&local.Binary, "binary", "", "shardstat executable that the local nodes run (default: this one)")
}

func (o *benchOptions) addLoadFlags(flags *pflag.FlagSet) {
	defaults := bench.NewConfig()
	load, ingest := &o.config.Load, &o.config.Ingest
	flags.IntVar(&o.config.ReplicaCount, "replicas", 0, "number of copies of the table (default: unchanged, and 2 for a new one)")
	flags.StringVar(&o.config.TableName, "table", defaults.TableName, "`NAME` of the table that holds the dataset")
	flags.BoolVar(&load.CSV, "csv", false, "send batches as CSV instead of the columnar encoding")
	flags.IntVar(&load.BatchRows, "batch-rows", defaults.Load.BatchRows, "records per batch of the load")
	flags.IntVar(&load.Concurrency, "load-concurrency", defaults.Load.Concurrency, "batches in flight during the load")
	flags.IntVar(&load.ShardConcurrency, "load-shard-concurrency", defaults.Load.ShardConcurrency,
		"batches of one shard in flight; above 1, an interrupted load cannot be resumed")
	flags.BoolVar(&load.ByShard, "load-by-shard", false,
		"complete --load-concurrency shards at a time instead of advancing all in time order; needs less memory")
	flags.BoolVar(&load.Throttled, "load-throttled", false, "keep the bandwidth limits on during the load")
	flags.BoolVar(&load.SkipCompactionWait, "skip-compaction-wait", false,
		"start the queries while the workers may still be merging segments")
	flags.BoolVar(&o.loadOnly, "load-only", false, "load the dataset and run no query")
	flags.IntVar(&load.LoaderCount, "loader-count", defaults.Load.LoaderCount,
		"number of --load-only processes that share the load of a --server")
	flags.IntVar(&load.LoaderIndex, "loader-index", 0, "index of this process among them, from 0")
	flags.Float64Var(&ingest.BatchesPerSecond, "ingest-rate", 0, "batches per second, over all shards, that are written while queries run")
	flags.IntVar(&ingest.BatchRows, "ingest-batch-rows", defaults.Ingest.BatchRows, "mean records per batch of --ingest-rate")
}

func (o *benchOptions) addQueryFlags(flags *pflag.FlagSet) {
	queries, defaults := &o.config.Queries, bench.NewConfig().Queries
	flags.StringSliceVar(&queries.Sets, "queries", defaults.Sets, "comma-separated query sets")
	flags.IntVar(&queries.Count, "count", defaults.Count, "timed queries per set")
	flags.IntVar(&queries.WarmupCount, "warmups", defaults.WarmupCount, "untimed queries before each set")
	flags.Uint64Var(&queries.Seed, "query-seed", defaults.Seed, "seed of the windows, filters and mix")
	flags.IntVar(&queries.Concurrency, "concurrency", defaults.Concurrency, "queries in flight")
	flags.BoolVar(&queries.Burst, "burst", false, "start --concurrency queries at once, and time each such burst")
	flags.Float64Var(&queries.Rate, "rate", 0,
		"start `N` queries per second in an open loop, without retries, and time each from when it was due")
	flags.StringVar(&queries.RateToken, "rate-token", "", "`TOKEN` of the queries of --rate (default: --token)")
	flags.IntVar(&queries.AnalystCount, "analysts", 0, "run `N` closed loops of the production mix beside each set, and report them apart")
	flags.IntVar(&queries.MonthDays, "month-days", 0, "days of a month in the queries (default 31, or one less than the dataset has)")
	flags.BoolVar(&queries.Evict, "evict", false, "evict the local workers' files from the operating system's cache before each timed query")
	flags.BoolVar(&queries.Cold, "cold", false, "restart the local workers and evict their files before each timed query")
	flags.Float64Var(&queries.AppendPercent, "append-percent", 0,
		"allow caches, and repeat each set after appending this percentage of records")
	flags.BoolVar(&queries.Profile, "profile", false, "print where the time of the typical query and of the slowest 1% goes; adds about 80 bytes per task and round")
	flags.StringVar(&queries.Method, "method", "", "baseline to use instead of the planner: shuffle, tput or bisection")
	flags.DurationVar(&queries.Timeout, "timeout", defaults.Timeout, "timeout of each query")
	flags.DurationVar(&queries.MaxDuration, "max-duration", 0, "start no further timed query of a set after this time (default: no limit)")
	flags.DurationVar(&queries.IdleDuration, "idle-duration", defaults.IdleDuration, "length of the query set idle")
	flags.StringVar((*string)(&o.config.Fault.Kind), "fault", "", "fault to inject after a tenth of each set: kill, pause, slow (20x), wipe or rebalance")
	flags.StringVar(&o.config.Fault.Target, "fault-target", "leaf", "a node ID, the role driver, aggregator, leaf, leader or follower, or zone (with the leader)")
}

func (o *benchOptions) run(command *cobra.Command) (err error) {
	config := o.config
	config.Progress = command.ErrOrStderr()
	if config.Spec, err = o.dataset.getSpec(command.Flags(), config.Local.Directory, config.Local.WorkerCount); err != nil {
		return err
	}
	if o.server.servers != "" {
		config.Client = o.server.getConfig()
	} else {
		config.Client.Token = o.server.token
	}
	if o.loadOnly {
		config.Queries.Sets = nil
	}
	if o.slowestCount > 0 {
		config.BeforeCheck = func(report *bench.Report) { report.WriteRounds(command.OutOrStdout(), o.slowestCount) }
	}
	report, err := bench.Run(command.Context(), config)
	if err != nil {
		return err
	}
	report.WriteTable(command.OutOrStdout())
	return errors.Join(writeJSONFile(o.jsonPath, report), report.GetFailure())
}

// writeJSONFile does nothing if path is empty.
func writeJSONFile(path string, content any) error {
	if path == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(content, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}
