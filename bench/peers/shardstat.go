package main

import (
	"cmp"
	"context"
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

// startShardstat starts and loads a cluster with the given built-in limits. The variant's
// hosts begin with the coordinators.
func (b *testBed) startShardstat(ctx context.Context, name string, coordinatorMegabits, workerMegabits int) (*variant, error) {
	hosts, err := b.addHosts(ctx, coordinatorCount+max(2, b.dataset.Spec.ShardCount))
	if err != nil {
		return nil, err
	}
	clientConfig := client.Config{Servers: []string{hosts[0].getURL(shardstatHTTPPort)}}
	if err := b.loadShardstat(ctx, hosts, clientConfig, coordinatorMegabits, workerMegabits); err != nil {
		return nil, err
	}
	cluster, err := client.New(clientConfig)
	var diskBytes int64
	started := &variant{name: name, hosts: hosts, getDiskBytes: func() int64 { return diskBytes }}
	started.restart = func(ctx context.Context) error { return b.restartWorkers(ctx, hosts, workerMegabits, b.threadCount) }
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
	return started, err
}

// loadShardstat starts the nodes and loads the dataset. Beside tuned peers, which build their tables
// on all cores, so do the workers. A restart then seals their days, and a second one limits their threads.
func (b *testBed) loadShardstat(ctx context.Context, hosts []*host, clientConfig client.Config, coordinatorMegabits, workerMegabits int) error {
	config, threadCount := bench.NewConfig(), b.threadCount
	config.Spec, config.Client, config.Queries.Sets, config.Progress = b.dataset.Spec, clientConfig, nil, os.Stderr
	if b.isTuned {
		config.Load.ShardConcurrency, threadCount = 4, runtime.NumCPU()
	}
	if err := b.startShardstatNodes(ctx, hosts, coordinatorMegabits, workerMegabits, threadCount); err != nil {
		return err
	}
	if _, err := bench.Run(ctx, config); err != nil || !b.isTuned {
		return err
	}
	if err := b.restartWorkers(ctx, hosts, workerMegabits, threadCount); err != nil {
		return err
	}
	if _, err := bench.Run(ctx, config); err != nil { // Nothing is missing, so this only waits for compaction.
		return err
	}
	return b.restartWorkers(ctx, hosts, workerMegabits, b.threadCount)
}

func (b *testBed) restartWorkers(ctx context.Context, hosts []*host, megabits, threadCount int) error {
	for index := coordinatorCount; index < len(hosts); index++ {
		b.killProcesses(hosts[index].directory)
		if err := b.startShardstatNode(ctx, hosts, index, megabits, threadCount); err != nil {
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

func (b *testBed) startShardstatNodes(ctx context.Context, hosts []*host, coordinatorMegabits, workerMegabits, threadCount int) error {
	for index := range hosts {
		megabits := workerMegabits
		if index < coordinatorCount {
			megabits = coordinatorMegabits
		}
		if err := b.startShardstatNode(ctx, hosts, index, megabits, threadCount); err != nil {
			return err
		}
	}
	argv := slices.Concat([]string{b.shardstatBinary, "init"}, formatClusterArguments(hosts))
	if output, err := hosts[0].newCommand(ctx, argv...).CombinedOutput(); err != nil {
		return fmt.Errorf("init: %w: %s", err, output)
	}
	return waitUntilReady(ctx, hosts)
}

func (b *testBed) startShardstatNode(ctx context.Context, hosts []*host, index, megabits, threadCount int) error {
	node, argv := hosts[index], []string{b.shardstatBinary, "coordinator", "--name", "c" + strconv.Itoa(index)}
	if index >= coordinatorCount {
		// With one shard, the worker that holds the second copy shares the cores of the first.
		name, workerThreads := "w"+strconv.Itoa(index-coordinatorCount), max(1, threadCount/b.dataset.Spec.ShardCount)
		argv = []string{b.shardstatBinary, "worker", "--name", name, "--threads", strconv.Itoa(workerThreads)}
		if b.workerMemory != "" {
			argv = append(argv, "--memory", b.workerMemory)
		}
	}
	argv = append(argv, "--data-dir", "data", "--insecure",
		"--listen", fmt.Sprintf("%s:%d", node.address, shardstatRPCPort), "--http", fmt.Sprintf("%s:%d", node.address, shardstatHTTPPort))
	if megabits > 0 {
		argv = append(argv, "--bandwidth", fmt.Sprintf("%dMbit", megabits))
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
