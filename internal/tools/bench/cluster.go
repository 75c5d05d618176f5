package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// failoverWorkerCount is the number of workers that a shard's writer tries, its own first.
// They are far apart in the order of IDs, because the workers of one machine fail together.
const failoverWorkerCount = 7

// cluster is the clients of a running cluster.
type cluster struct {
	// local is nil if the cluster was not started by this process.
	local *localcluster.Cluster
	// queryClients has one client per coordinator, which tries that coordinator first.
	queryClients []*client.Client
	// openLoopClients has one client per coordinator, without retries.
	openLoopClients       []*client.Client
	coordinators, workers []node
	shards                []shardWriter
	// excludedCoordinator, if not nil, is the index of a coordinator that gets no queries.
	excludedCoordinator *int
	// retryCount counts the query attempts that the clients repeated.
	retryCount atomic.Int64
}

// node is a client of one node, without retries.
type node struct {
	id     string
	client *client.Client
}

type shardWriter struct {
	name   string
	client *client.Client
}

// openCluster starts local, unless the configuration names an existing cluster, and connects.
func (s *session) openCluster(ctx context.Context, local localcluster.Config) (err error) {
	s.cluster = &cluster{}
	clientConfig := s.config.Client
	if s.config.isLocal() {
		start := time.Now()
		if s.cluster.local, err = localcluster.Start(ctx, local); err != nil {
			return err
		}
		s.report.Cluster.StartSeconds = time.Since(start).Seconds()
		s.report.Cluster.WorkerBandwidth, s.report.Cluster.CoordinatorBandwidth = local.WorkerBandwidth, local.CoordinatorBandwidth
		s.logProgress("%d workers ready in %.1f s", len(s.cluster.local.ListWorkers()), s.report.Cluster.StartSeconds)
		clientConfig.Servers = localcluster.ListURLs(s.cluster.local.ListCoordinators())
	}
	if err := s.cluster.connectCoordinators(clientConfig); err != nil {
		return err
	}
	if err := s.cluster.connectOpenLoopClients(clientConfig, s.config.Queries.RateToken); err != nil {
		return err
	}
	if err := s.cluster.connectWorkers(ctx, clientConfig, s.config.Spec.ShardCount); err != nil {
		return err
	}
	s.report.Cluster.WorkerCount, s.report.Cluster.CoordinatorCount = len(s.cluster.workers), len(s.cluster.coordinators)
	return nil
}

// newRotatedClient returns a client of count evenly spaced servers, starting at config.Servers[first].
func newRotatedClient(config client.Config, first, count int) (*client.Client, error) {
	servers := make([]string, min(count, len(config.Servers)))
	for index := range servers {
		servers[index] = config.Servers[(first+index*len(config.Servers)/len(servers))%len(config.Servers)]
	}
	config.Servers = servers
	return client.New(config)
}

func newNode(config client.Config, id, url string) (node, error) {
	config.Servers, config.RetryTimeout = []string{url}, -1
	nodeClient, err := client.New(config)
	return node{id, nodeClient}, err
}

func (c *cluster) connectCoordinators(config client.Config) error {
	config.OnRetry = func(error) { c.retryCount.Add(1) }
	for index, url := range config.Servers {
		queryClient, err := newRotatedClient(config, index, len(config.Servers))
		if err != nil {
			return err
		}
		coordinator, err := newNode(config, url, url)
		if err != nil {
			return err
		}
		c.queryClients, c.coordinators = append(c.queryClients, queryClient), append(c.coordinators, coordinator)
	}
	return nil
}

// connectWorkers assigns the shards to the workers in the order of their IDs, w2 before w10.
func (c *cluster) connectWorkers(ctx context.Context, config client.Config, shardCount int) error {
	status, err := c.getCoordinator(0).GetStatus(ctx)
	if err != nil {
		return err
	}
	workers := status.Workers
	if len(workers) == 0 {
		return errors.New("the cluster has no workers")
	}
	slices.SortFunc(workers, func(a, b client.WorkerStatus) int { return cmp.Or(len(a.ID)-len(b.ID), cmp.Compare(a.ID, b.ID)) })
	config.Servers = nil
	for _, worker := range workers {
		workerNode, err := newNode(config, worker.ID, worker.HTTP)
		if err != nil {
			return err
		}
		c.workers, config.Servers = append(c.workers, workerNode), append(config.Servers, worker.HTTP)
	}
	for shard := range shardCount {
		writer := shardWriter{name: "shard" + strconv.Itoa(shard)}
		if shard < len(workers) {
			writer.name = workers[shard].ID
		}
		if writer.client, err = newRotatedClient(config, shard, failoverWorkerCount); err != nil {
			return err
		}
		c.shards = append(c.shards, writer)
	}
	return nil
}

// prepareTable creates the dataset's table if it is missing, and returns each shard's record count.
func (c *cluster) prepareTable(ctx context.Context, dataset *workload.Dataset) ([]int, error) {
	coordinator := c.getCoordinator(0)
	_, err := coordinator.Query(ctx, client.QueryRequest{SQL: dataset.FormatCreateTable()})
	if client.GetErrorCode(err) == string(errcode.Conflict) {
		err = checkColumns(ctx, coordinator, dataset.GetTable())
	}
	if err != nil {
		return nil, fmt.Errorf("create table %s: %w", dataset.TableName, err)
	}
	status, err := coordinator.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	rowCounts := make([]int, len(c.shards))
	for _, shard := range status.Shards {
		if shard.Table != dataset.TableName {
			continue
		}
		index := slices.IndexFunc(c.shards, func(writer shardWriter) bool { return writer.name == shard.Shard })
		if index < 0 {
			return nil, fmt.Errorf("table %s has shard %q, which is not among the dataset's %d shards",
				shard.Table, shard.Shard, len(c.shards))
		}
		rowCounts[index] = int(shard.Records)
	}
	return rowCounts, nil
}

// checkColumns keeps generated records out of an existing table of real logs.
func checkColumns(ctx context.Context, coordinator *client.Client, expected *schema.Table) error {
	existing, err := coordinator.GetTable(ctx, expected.Name)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(existing.Columns, expected.Columns, func(actual client.Column, column schema.Column) bool {
		return actual.Name == column.Name && actual.Type == column.Type.String()
	}) {
		return errors.New("it exists with other columns than the dataset's; name another table with --table")
	}
	return nil
}

// getCoordinator spreads requests over the coordinators by their sequence number.
func (c *cluster) getCoordinator(sequence int) *client.Client {
	return c.queryClients[c.chooseCoordinatorIndex(sequence, len(c.queryClients))]
}

func (c *cluster) chooseCoordinatorIndex(sequence, count int) int {
	if c.excludedCoordinator == nil {
		return sequence % count
	}
	return (*c.excludedCoordinator + 1 + sequence%(count-1)) % count
}

func (c *cluster) close() {
	for _, node := range slices.Concat(c.coordinators, c.workers) {
		node.client.Close()
	}
	for _, queryClient := range slices.Concat(c.queryClients, c.openLoopClients) {
		queryClient.Close()
	}
	for _, shard := range c.shards {
		shard.client.Close()
	}
	if c.local != nil {
		c.local.Stop()
	}
}
