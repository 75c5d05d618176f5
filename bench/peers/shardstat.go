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
	return &variant{name, hosts, func(ctx context.Context, query workload.Query) ([][]string, error) {
		response, err := cluster.Query(ctx, client.QueryRequest{
			SQL:       b.dataset.FormatSQL(query),
			NoCache:   true,
			Method:    b.method,
			TimeoutMS: 300_000,
		})
		if err != nil {
			return nil, err
		}
		return bench.ConvertRows(response), nil
	}}, err
}

func (b *testBed) startShardstatNodes(ctx context.Context, hosts []*host, coordinatorMegabits, workerMegabits int) error {
	members := make([]string, coordinatorCount)
	for index := range members {
		members[index] = fmt.Sprintf("c%d=%s:%d", index, hosts[index].address, shardstatRPCPort)
	}
	clusterArguments := []string{"--cluster", "peers", "--join", strings.Join(members, ",")}
	// With one shard, the worker that holds the second copy shares the cores of the first.
	workerThreads := max(1, b.threadCount/b.dataset.Spec.ShardCount)
	for index, node := range hosts {
		argv, megabits := []string{b.shardstatBinary, "coordinator", "--name", "c" + strconv.Itoa(index)}, coordinatorMegabits
		if index >= coordinatorCount {
			name := "w" + strconv.Itoa(index-coordinatorCount)
			argv, megabits = []string{b.shardstatBinary, "worker", "--name", name, "--threads", strconv.Itoa(workerThreads)}, workerMegabits
			if b.workerMemory != "" {
				argv = append(argv, "--memory", b.workerMemory)
			}
		}
		argv = append(argv, "--data-dir", "data", "--insecure",
			"--listen", fmt.Sprintf("%s:%d", node.address, shardstatRPCPort), "--http", fmt.Sprintf("%s:%d", node.address, shardstatHTTPPort))
		if megabits > 0 {
			argv = append(argv, "--bandwidth", fmt.Sprintf("%dMbit", megabits))
		}
		if err := b.startServer(ctx, node, nil, slices.Concat(argv, clusterArguments)...); err != nil {
			return err
		}
	}
	if output, err := hosts[0].newCommand(ctx, slices.Concat([]string{b.shardstatBinary, "init"}, clusterArguments)...).CombinedOutput(); err != nil {
		return fmt.Errorf("init: %w: %s", err, output)
	}
	return runForEach(hosts, func(_ int, node *host) error {
		return waitUntil(ctx, func() error {
			_, err := sendRequest(ctx, http.MethodGet, node.getURL(shardstatHTTPPort)+"/readyz", http.Header{}, nil)
			return err
		})
	})
}
