// Command peers times shardstat and other engines on the same records, cores and links, and
// checks every answer. bench/peers.sh runs it in the private namespaces that it needs.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// testBed is what every engine is given.
type testBed struct {
	dataset *workload.Dataset
	// directory holds the engines' data. toolDirectory holds the engines that install-peers.sh installs.
	directory, toolDirectory string
	shardstatBinary, method  string
	workerMemory             string
	// sortKey is the physical order of the tables of DuckDB and embedded ClickHouse.
	sortKey string
	// Link rates in Mbit/s; 0 is unlimited.
	workerMegabits, coordinatorMegabits, initiatorMegabits int
	// threadCount is the number of cores that every engine's queries are confined to.
	threadCount int
	// isCold restarts an engine, and evicts all files, before each timed run.
	isCold bool
	// isTuned gives DuckDB and embedded ClickHouse the layout of tuned.go, and lets shardstat seal its days.
	isTuned bool

	hostCount        int
	processes        []*exec.Cmd
	parquetDirectory string
}

// engineStarters maps a name to a function that starts the engine and loads the dataset.
var engineStarters = map[string]func(context.Context, *testBed) ([]*variant, error){
	"shardstat":          startShardstatWithTC,
	"shardstat-built-in": startShardstatWithBuiltInLimits,
	"clickhouse":         startClickHouse,
	"trino":              startTrino,
	"duckdb":             startDuckDB,
	"chdb":               startChDB,
}

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	var bed testBed
	flag.StringVar(&bed.directory, "directory", "", "empty directory for the engines' data")
	flag.StringVar(&bed.toolDirectory, "tools", "", "directory that install-peers.sh filled")
	flag.StringVar(&bed.shardstatBinary, "shardstat", "", "shardstat executable")
	flag.StringVar(&bed.method, "method", "", "shardstat baseline to use instead of the planner")
	flag.StringVar(&bed.workerMemory, "worker-memory", "", "--memory of each shardstat worker")
	flag.StringVar(&bed.sortKey, "sort-key", "ts", "columns by which DuckDB and embedded ClickHouse sort their tables; if empty, DuckDB keeps the order of arrival")
	flag.IntVar(&bed.workerMegabits, "worker-mbit", 100, "link rate of each worker; 0 is unlimited")
	flag.IntVar(&bed.coordinatorMegabits, "coordinator-mbit", 10, "link rate of each shardstat coordinator; 0 is unlimited")
	flag.IntVar(&bed.initiatorMegabits, "initiator-mbit", 100,
		"link rate of the ClickHouse initiator and the Trino coordinator; 0 is unlimited")
	flag.IntVar(&bed.threadCount, "threads", 4, "cores for the queries of each engine")
	flag.BoolVar(&bed.isCold, "cold", false, "restart the engine and evict its files before each run; for shardstat, duckdb and chdb")
	preset := flag.String("workload", "zipf", fmt.Sprintf("one of %v", workload.ListPresets()))
	shardCount := flag.Int("shards", 64, "shard count")
	recordCount := flag.Int("records", 1_000_000, "records per shard")
	keyType := flag.String("key-type", "", "integer or url, instead of the workload's")
	dayCount := flag.Int("days", 1, "time span of the records")
	seed := flag.Uint64("seed", 1, "seed of the records and windows")
	engines := flag.String("engines", "shardstat", "comma-separated engines; shardstat is compared with the others")
	sets := flag.String("queries", "mode,median", "comma-separated query sets of shardstat bench; the cluster peers run only modes and medians")
	repeatCount := flag.Int("repeats", 5, "timed runs of each query on each engine")
	mixCount := flag.Int("tuned-mix", 0, "time this many queries of the mix in -queries, production or month, on tuned duckdb and chdb")
	flag.Parse()
	bed.isTuned = *mixCount > 0

	spec, err := workload.NewSpec(*preset, *shardCount, *recordCount)
	if err != nil {
		return err
	}
	spec.KeyType, spec.Seed, spec.Days = cmp.Or(workload.KeyType(*keyType), spec.KeyType), *seed, *dayCount
	if bed.dataset, err = workload.NewDataset(spec); err != nil {
		return err
	}
	variants, err := bed.startEngines(ctx, strings.Split(*engines, ","))
	if err != nil {
		return err
	}
	if bed.isTuned {
		fmt.Printf("%s: %d x %d records, %d days, seed %d; %d cores; cold: %t\n\n", *preset, *shardCount, *recordCount, spec.Days, *seed, bed.threadCount, bed.isCold)
		return bed.compareMix(ctx, variants, *sets, *mixCount, *repeatCount)
	}
	fmt.Printf("%s: %d x %d records, %s keys, seed %d; embedded engines sorted by %s; %d cores; "+
		"Mbit/s (0 is unlimited): workers %d, coordinators %d, initiators %d\n\n",
		*preset, *shardCount, *recordCount, spec.KeyType, *seed, bed.sortKey, bed.threadCount,
		bed.workerMegabits, bed.coordinatorMegabits, bed.initiatorMegabits)
	return bed.compareVariants(ctx, variants, bench.ExpandSetNames(bed.dataset, strings.Split(*sets, ",")), *repeatCount)
}

// startEngines loads each engine on all cores and unlimited links, and then applies the limits.
func (b *testBed) startEngines(ctx context.Context, names []string) ([]*variant, error) {
	var variants []*variant
	for _, name := range names {
		start, isKnown := engineStarters[name]
		if !isKnown {
			return nil, fmt.Errorf("engine %q is unknown", name)
		}
		log.Printf("loading %s", name)
		started, err := start(ctx, b)
		if err != nil {
			return nil, fmt.Errorf("start %s: %w", name, err)
		}
		if b.isCold && started[0].restart == nil {
			return nil, fmt.Errorf("engine %q has no cold mode", name)
		}
		variants = append(variants, started...)
	}
	return variants, b.confineProcesses(ctx)
}
