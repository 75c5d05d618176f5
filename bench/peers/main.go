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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// testBed is what every engine is given. Each has its own copy.
type testBed struct {
	dataset *workload.Dataset
	// directory holds the engines' data. toolDirectory holds the engines that install-peers.sh installs.
	directory, toolDirectory string
	shardstatBinary, method  string
	// peerDirectory, if set, replaces directory for the other engines than shardstat. It is on a RAM disk, so the
	// engines share no disk, and load and run concurrently, each on cores of its own.
	peerDirectory string
	// workerMemory is the --memory of a shardstat worker. Beside tuned peers, it has buildMemory until its day files are built.
	workerMemory, buildMemory string
	// sortKey is the physical order of the tables of DuckDB and embedded ClickHouse.
	sortKey string
	// Link rates in Mbit/s; 0 is unlimited.
	workerMegabits, coordinatorMegabits, initiatorMegabits int
	// The engine's queries are confined to threadCount cores, from the allowed core number firstCoreIndex.
	threadCount, firstCoreIndex int
	// evictsFiles evicts an engine's files before each timed run. isCold also restarts the engine.
	evictsFiles, isCold bool
	// isTuned gives DuckDB and embedded ClickHouse the layout of tuned.go, and lets shardstat seal its days.
	isTuned bool

	hostCount *atomic.Int32
	processes []*exec.Cmd
	// writeParquetOnce returns the result of writeParquet.
	writeParquetOnce func() (string, error)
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
	startTime, bed := time.Now(), testBed{hostCount: new(atomic.Int32)}
	bed.writeParquetOnce = sync.OnceValues(bed.writeParquet)
	flag.StringVar(&bed.directory, "directory", "", "empty directory for the engines' data")
	flag.StringVar(&bed.peerDirectory, "peer-directory", "", "empty directory on a RAM disk for the tuned peers' tables; the engines then run concurrently")
	flag.StringVar(&bed.toolDirectory, "tools", "", "directory that install-peers.sh filled")
	flag.StringVar(&bed.shardstatBinary, "shardstat", "", "shardstat executable")
	flag.StringVar(&bed.method, "method", "", "shardstat baseline to use instead of the planner")
	flag.StringVar(&bed.workerMemory, "worker-memory", "", "--memory of each shardstat worker")
	flag.StringVar(&bed.buildMemory, "build-memory", "20GiB", "--memory of each shardstat worker while it loads and builds day files for -tuned-mix")
	flag.StringVar(&bed.sortKey, "sort-key", "ts", "columns by which DuckDB and embedded ClickHouse sort their tables; if empty, DuckDB keeps the order of arrival")
	flag.IntVar(&bed.workerMegabits, "worker-mbit", 100, "link rate of each worker; 0 is unlimited")
	flag.IntVar(&bed.coordinatorMegabits, "coordinator-mbit", 10, "link rate of each shardstat coordinator; 0 is unlimited")
	flag.IntVar(&bed.initiatorMegabits, "initiator-mbit", 100,
		"link rate of the ClickHouse initiator and the Trino coordinator; 0 is unlimited")
	flag.IntVar(&bed.threadCount, "threads", 4, "cores for the queries of each engine")
	flag.BoolVar(&bed.evictsFiles, "evict", false, "evict the engine's files from the operating system's cache before each run")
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
	maxDuration := flag.Duration("max-duration", 24*time.Hour, "start no further query of -tuned-mix after this time, which includes the load")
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
		fmt.Printf("%s: %d x %d records, %d days, seed %d; %d cores; evict: %t; cold: %t\n\n",
			*preset, *shardCount, *recordCount, spec.Days, *seed, bed.threadCount, bed.evictsFiles, bed.isCold)
		return bed.compareMix(ctx, variants, *sets, *mixCount, *repeatCount, startTime.Add(*maxDuration))
	}
	fmt.Printf("%s: %d x %d records, %s keys, seed %d; embedded engines sorted by %s; %d cores; "+
		"Mbit/s (0 is unlimited): workers %d, coordinators %d, initiators %d\n\n",
		*preset, *shardCount, *recordCount, spec.KeyType, *seed, bed.sortKey, bed.threadCount,
		bed.workerMegabits, bed.coordinatorMegabits, bed.initiatorMegabits)
	return bed.compareVariants(ctx, variants, bench.ExpandSetNames(bed.dataset, strings.Split(*sets, ",")), *repeatCount)
}

// newEngineGroup returns a group for one goroutine per engine. They run concurrently only with a peerDirectory.
func (b *testBed) newEngineGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	if b.peerDirectory == "" {
		group.SetLimit(1)
	}
	return group, ctx
}

// startEngines loads each engine on all cores and unlimited links, and then applies the limits.
func (b *testBed) startEngines(ctx context.Context, names []string) ([]*variant, error) {
	variantsByEngine := make([][]*variant, len(names))
	group, groupContext := b.newEngineGroup(ctx)
	for index, name := range names {
		start, isKnown := engineStarters[name]
		if !isKnown {
			return nil, fmt.Errorf("engine %q is unknown", name)
		}
		engineBed := *b
		if b.peerDirectory != "" {
			// Neighbouring numbers can be two threads of one core.
			engineBed.firstCoreIndex = 2 * index * b.threadCount
			if name != "shardstat" {
				engineBed.directory = b.peerDirectory
			}
		}
		group.Go(func() error {
			if groupContext.Err() != nil {
				return groupContext.Err()
			}
			log.Printf("loading %s", name)
			started, err := start(ctx, &engineBed) // The engine's processes outlive groupContext.
			if err != nil {
				log.Printf("start %s: %v", name, err) // Other engines may load for minutes before the group returns.
				return fmt.Errorf("start %s: %w", name, err)
			}
			if b.isCold && started[0].restart == nil {
				return fmt.Errorf("engine %q has no cold mode", name)
			}
			log.Printf("loaded %s", name)
			for _, variant := range started {
				variant.bed = &engineBed
			}
			variantsByEngine[index] = started
			return engineBed.confineProcesses(ctx)
		})
	}
	err := group.Wait()
	return slices.Concat(variantsByEngine...), err
}
