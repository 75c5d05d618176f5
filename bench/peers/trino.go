package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	trinoPort = 8080
	// One JVM per shard does not fit on a machine. Each worker stands for an equal share of the
	// shards, and gets the sum of their link rates.
	trinoWorkerCount = 4
	trinoConfig      = `coordinator=%t
http-server.http.port=8080
discovery.uri=%s
node.environment=bench
node.id=%s
node.internal-address=%s
plugin.dir=%s
query.max-memory-per-node=5GB
`
	trinoCatalog = `connector.name=hive
hive.metastore=file
hive.metastore.catalog.dir=file://%s/metastore
`
)

// runTrino follows the pages of a statement's result.
func runTrino(ctx context.Context, coordinator *host, sql string) (rows [][]string, err error) {
	header := http.Header{"X-Trino-User": {"bench"}}
	body, err := sendRequest(ctx, http.MethodPost, coordinator.getURL(trinoPort)+"/v1/statement", header, strings.NewReader(sql))
	for err == nil {
		var page struct {
			NextURI string
			Data    [][]any
			Error   *struct{ Message string }
		}
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.UseNumber()
		if err := decoder.Decode(&page); err != nil {
			return nil, err
		} else if page.Error != nil {
			return nil, fmt.Errorf("%s: %s", sql, page.Error.Message)
		}
		for _, values := range page.Data {
			row := make([]string, len(values))
			for index, value := range values {
				row[index] = fmt.Sprint(value)
			}
			rows = append(rows, row)
		}
		if page.NextURI == "" {
			break
		}
		body, err = sendRequest(ctx, http.MethodGet, page.NextURI, header, nil)
	}
	return rows, err
}

// startTrino starts a cluster that reads Parquet files from the local disk, without crossing a
// link. Trino has no exact percentile, so its median is the tuned one.
func startTrino(ctx context.Context, bed *testBed) ([]*variant, error) {
	parquetDirectory, err := bed.writeParquetOnce()
	if err != nil {
		return nil, err
	}
	hosts, err := bed.addHosts(ctx, 1+trinoWorkerCount)
	if err != nil {
		return nil, err
	}
	if err := bed.startTrinoServers(ctx, hosts); err != nil {
		return nil, err
	}
	run := func(sql string) ([][]string, error) { return runTrino(ctx, hosts[0], sql) }
	err = waitUntil(ctx, func() error {
		rows, err := run("SELECT count(*) FROM system.runtime.nodes WHERE state = 'active'")
		if err == nil && rows[0][0] != strconv.Itoa(len(hosts)) {
			err = fmt.Errorf("%s of %d nodes are active", rows[0][0], len(hosts))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	const table = "hive.bench.requests"
	err = runStatements(run, "CREATE SCHEMA hive.bench", fmt.Sprintf(
		"CREATE TABLE %s (ts bigint, object_id %s, response_bytes bigint, customer %[2]s) WITH (format = 'PARQUET', external_location = 'file://%s')",
		table, bed.selectKeyType("bigint", "varchar"), parquetDirectory))
	if err != nil {
		return nil, err
	}
	if err := limitLinks(ctx, hosts[1:], bed.workerMegabits*bed.dataset.Spec.ShardCount/trinoWorkerCount); err != nil {
		return nil, err
	}
	return []*variant{{name: "Trino", hosts: hosts, runQuery: func(_ context.Context, query workload.Query) ([][]string, error) {
		if isMode(query) {
			return bed.runPlainQuery(run, &duckDB, table, query) // The two engines spell a mode alike.
		}
		return bed.computeMedianByBuckets(run, table, query, fmt.Sprintf("response_bytes / %d", medianBucketWidth))
	}}}, limitLinks(ctx, hosts[:1], bed.initiatorMegabits)
}

// startTrinoServers makes hosts[0] the coordinator.
func (b *testBed) startTrinoServers(ctx context.Context, hosts []*host) error {
	installation, plugins := filepath.Join(b.toolDirectory, "trino/opt/trino-server"), filepath.Join(b.directory, "trino-plugins")
	if err := runScript(ctx, "mkdir '%s' && ln -s '%s/plugin/hive' '%[1]s'", plugins, installation); err != nil {
		return err
	}
	for index, server := range hosts {
		config := fmt.Sprintf(trinoConfig, index == 0, hosts[0].getURL(trinoPort), server.name, server.address, plugins)
		if index == 0 {
			config += "node-scheduler.include-coordinator=false\n"
		}
		files := map[string]string{"etc/config.properties": config, "etc/catalog/hive.properties": fmt.Sprintf(trinoCatalog, b.directory)}
		err := b.startServer(ctx, server, files, filepath.Join(b.toolDirectory, "trino/bin/java"),
			"-Xmx8G", "-XX:+UseG1GC", "-XX:G1HeapRegionSize=32M", "-XX:ReservedCodeCacheSize=512M", "-Djdk.attach.allowAttachSelf=true",
			fmt.Sprintf("-XX:ActiveProcessorCount=%d", max(2, b.threadCount/trinoWorkerCount)),
			"-Dconfig=etc/config.properties", "-cp", installation+"/lib/*", "io.trino.server.TrinoServer")
		if err != nil {
			return err
		}
	}
	return nil
}
