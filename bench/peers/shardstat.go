package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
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
	if err := b.startShardstatNodes(ctx, hosts, coordinatorMegabits, workerMegabits); err != nil {
		return nil, err
	}
	config := bench.NewConfig()
	config.Spec, config.Queries.Sets, config.Progress = b.dataset.Spec, nil, os.Stderr
	config.Client = client.Config{Servers: []string{hosts[0].getURL(shardstatHTTPPort)}}
	if _, err := bench.Run(ctx, config); err != nil {
		return nil, err
	}
	cluster, err := client.New(config.Client)
	var diskBytes int64
	started := &variant{name: name, hosts: hosts, getDiskBytes: func() int64 { return diskBytes }}
	started.restart = func(ctx context.Context) error {
		for index := coordinatorCount; index < len(hosts); index++ {
			b.killProcesses(hosts[index].directory)
			if err := b.startShardstatNode(ctx, hosts, index, workerMegabits); err != nil {
				return err
			}
		}
		return waitUntilReady(ctx, hosts)
	}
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

func formatClusterArguments(hosts []*host) []string {
	members := make([]string, coordinatorCount)
	for index := range members {
		members[index] = fmt.Sprintf("c%d=%s:%d", index, hosts[index].address, shardstatRPCPort)
	}
	return []string{"--cluster", "peers", "--join", strings.Join(members, ",")}
}

func (b *testBed) startShardstatNodes(ctx context.Context, hosts []*host, coordinatorMegabits, workerMegabits int) error {
	for index := range hosts {
		megabits := workerMegabits
		if index < coordinatorCount {
			megabits = coordinatorMegabits
		}
		if err := b.startShardstatNode(ctx, hosts, index, megabits); err != nil {
			return err
		}
	}
	argv := slices.Concat([]string{b.shardstatBinary, "init"}, formatClusterArguments(hosts))
	if output, err := hosts[0].newCommand(ctx, argv...).CombinedOutput(); err != nil {
		return fmt.Errorf("init: %w: %s", err, output)
	}
	return waitUntilReady(ctx, hosts)
}

func (b *testBed) startShardstatNode(ctx context.Context, hosts []*host, index, megabits int) error {
	node, argv := hosts[index], []string{b.shardstatBinary, "coordinator", "--name", "c" + strconv.Itoa(index)}
	if index >= coordinatorCount {
		// With one shard, the worker that holds the second copy shares the cores of the first.
		name, threadCount := "w"+strconv.Itoa(index-coordinatorCount), max(1, b.threadCount/b.dataset.Spec.ShardCount)
		argv = []string{b.shardstatBinary, "worker", "--name", name, "--threads", strconv.Itoa(threadCount)}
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
