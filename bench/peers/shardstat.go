package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	coordinatorCount  = 3
	shardstatRPCPort  = 7600
	shardstatHTTPPort = 7400
	// noDayFiles is a worker's environment variable.
	noDayFiles = "SHARDSTAT_DAY_FILE_RECORDS=0"
)

func startShardstatWithTC(ctx context.Context, bed *testBed) ([]*variant, error) {
	started, err := bed.startShardstat(ctx, "shardstat", 0, 0)
	if err != nil {
		return nil, err
	}
	return []*variant{started}, cmp.Or(
		limitLinks(ctx, started.hosts[:coordinatorCount], bed.coordinatorMegabits),
		limitLinks(ctx, started.hosts[coordinatorCount:], bed.workerMegabits))
}

func startShardstatWithBuiltInLimits(ctx context.Context, bed *testBed) ([]*variant, error) {
	started, err := bed.startShardstat(ctx, "shardstat, built-in limits", bed.coordinatorMegabits, bed.workerMegabits)
	return []*variant{started}, err
}

// nodeSettings are the arguments that differ between the roles, and between the load and the queries.
type nodeSettings struct {
	// megabits is the built-in limit of the link; 0 is unlimited. The other fields apply to workers.
	megabits, threadCount int
	memory                string
	environment           []string
}

// startShardstat starts and loads a cluster with the given built-in limits. The variant's
// hosts begin with the coordinators.
func (b *testBed) startShardstat(ctx context.Context, name string, coordinatorMegabits, workerMegabits int) (*variant, error) {
	hosts, err := b.addHosts(ctx, coordinatorCount+max(2, b.dataset.Spec.ShardCount))
	if err != nil {
		return nil, err
	}
	config := bench.NewConfig()
	config.Spec, config.Queries.Sets, config.Progress = b.dataset.Spec, nil, os.Stderr
	config.Client = client.Config{Servers: []string{hosts[0].getURL(shardstatHTTPPort)}}
	cluster, err := client.New(config.Client)
	if err != nil {
		return nil, err
	}
	settings := nodeSettings{megabits: workerMegabits, threadCount: b.threadCount, memory: b.workerMemory}
	loadSettings := settings
	if b.isTuned {
		// Tuned peers build their tables on all cores, and so do the workers. A retraction would invalidate an earlier day file.
		config.Load.ShardConcurrency = 6
		loadSettings = nodeSettings{workerMegabits, runtime.NumCPU(), b.buildMemory, []string{noDayFiles}}
	}
	if err := b.startShardstatNodes(ctx, hosts, coordinatorMegabits, loadSettings); err != nil {
		return nil, err
	}
	if _, err := bench.Run(ctx, config); err != nil {
		return nil, err
	}
	var diskBytes int64
	started := &variant{name: name, hosts: hosts, getDiskBytes: func() int64 { return diskBytes }}
	started.restart = func(ctx context.Context) error { return b.restartWorkers(ctx, started.hosts, settings) }
	started.runQuery = func(ctx context.Context, query workload.Query) ([][]string, error) {
		response, err := cluster.Query(ctx, client.QueryRequest{
			SQL:       b.dataset.FormatSQL(query),
			NoCache:   true,
			Method:    b.method,
			TimeoutMS: 300_000,
		})
		if err != nil {
			return nil, err
		}
		diskBytes = int64(response.Stats.DiskBytes)
		return bench.ConvertRows(response), nil
	}
	if !b.isTuned {
		return started, nil
	}
	if err := b.buildDayFiles(ctx, hosts, config, loadSettings); err != nil {
		return nil, err
	}
	if err := started.restart(ctx); err != nil {
		return nil, err
	}
	if b.dataset.Spec.ShardCount == 1 {
		// As in setup D, the second copy's worker is stopped. It would answer hedges on the same core.
		b.killProcesses(hosts[len(hosts)-1].directory)
		started.hosts = hosts[:len(hosts)-1]
		return started, waitUntilWorkerIsDown(ctx, cluster)
	}
	return started, nil
}

// buildDayFiles restarts the workers twice: to seal their days, and with day files enabled.
func (b *testBed) buildDayFiles(ctx context.Context, hosts []*host, config bench.Config, settings nodeSettings) error {
	for _, environment := range [][]string{settings.environment, {"SHARDSTAT_DAY_FILE_DELAY=0s"}} {
		settings.environment = environment
		if err := b.restartWorkers(ctx, hosts, settings); err != nil {
			return err
		}
		if _, err := bench.Run(ctx, config); err != nil { // Nothing is missing, so this only waits for compaction.
			return err
		}
	}
	return nil
}

func waitUntilWorkerIsDown(ctx context.Context, cluster *client.Client) error {
	return waitUntil(ctx, func() error {
		status, err := cluster.GetStatus(ctx)
		if err == nil && !slices.ContainsFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.State == client.WorkerDown }) {
			err = errors.New("the catalog has marked no worker down")
		}
		return err
	})
}

func (b *testBed) restartWorkers(ctx context.Context, hosts []*host, settings nodeSettings) error {
	for index := coordinatorCount; index < len(hosts); index++ {
		b.killProcesses(hosts[index].directory)
		if err := b.startShardstatNode(ctx, hosts, index, settings); err != nil {
			return err
		}
	}
	return waitUntilReady(ctx, hosts)
}

func formatClusterArguments(hosts []*host) []string {
	members := make([]string, coordinatorCount)
	for index := range members {
		members[index] = fmt.Sprintf("c%d=%s:%d", index, hosts[index].address, shardstatRPCPort)
	}
	return []string{"--cluster", "peers", "--join", strings.Join(members, ",")}
}

func (b *testBed) startShardstatNodes(ctx context.Context, hosts []*host, coordinatorMegabits int, workerSettings nodeSettings) error {
	for index := range hosts {
		settings := workerSettings
		if index < coordinatorCount {
			settings = nodeSettings{megabits: coordinatorMegabits}
		}
		if err := b.startShardstatNode(ctx, hosts, index, settings); err != nil {
			return err
		}
	}
	argv := slices.Concat([]string{b.shardstatBinary, "init"}, formatClusterArguments(hosts))
	if output, err := hosts[0].newCommand(ctx, argv...).CombinedOutput(); err != nil {
		return fmt.Errorf("init: %w: %s", err, output)
	}
	return waitUntilReady(ctx, hosts)
}

func (b *testBed) startShardstatNode(ctx context.Context, hosts []*host, index int, settings nodeSettings) error {
	node, argv := hosts[index], []string{b.shardstatBinary, "coordinator", "--name", "c" + strconv.Itoa(index)}
	if index >= coordinatorCount {
		// With one shard, the worker that holds the second copy shares the cores of the first.
		name, workerThreads := "w"+strconv.Itoa(index-coordinatorCount), max(1, settings.threadCount/b.dataset.Spec.ShardCount)
		if b.isTuned && index-coordinatorCount >= b.dataset.Spec.ShardCount { // It is stopped before the queries.
			settings.environment = []string{noDayFiles}
		}
		argv = slices.Concat([]string{"env"}, settings.environment,
			[]string{b.shardstatBinary, "worker", "--name", name, "--threads", strconv.Itoa(workerThreads)})
		if settings.memory != "" {
			argv = append(argv, "--memory", settings.memory)
		}
	}
	argv = append(argv, "--data-dir", "data", "--insecure",
		"--listen", fmt.Sprintf("%s:%d", node.address, shardstatRPCPort), "--http", fmt.Sprintf("%s:%d", node.address, shardstatHTTPPort))
	if settings.megabits > 0 {
		argv = append(argv, "--bandwidth", fmt.Sprintf("%dMbit", settings.megabits))
	}
	return b.startServer(ctx, node, nil, slices.Concat(argv, formatClusterArguments(hosts))...)
}

func waitUntilReady(ctx context.Context, hosts []*host) error {
	return runForEach(hosts, func(_ int, node *host) error {
		return waitUntil(ctx, func() error {
			_, err := sendRequest(ctx, http.MethodGet, node.getURL(shardstatHTTPPort)+"/readyz", http.Header{}, nil)
			return err
		})
	})
}
