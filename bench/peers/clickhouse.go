package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	clickHouseHTTPPort = 8123
	clickHouseConfig   = `<yandex>
	<logger><level>error</level><console>1</console></logger>
	<listen_host>%s</listen_host><http_port>8123</http_port><tcp_port>9000</tcp_port>
	<path>%[2]s/data/</path><tmp_path>%[2]s/tmp/</tmp_path>
	<mark_cache_size>268435456</mark_cache_size>
	<users_config>users.xml</users_config><default_profile>default</default_profile>
	<remote_servers><workers>%[3]s</workers></remote_servers>
</yandex>`
	// The default connection timeout of 50 ms can expire behind a full link.
	clickHouseUsers = `<yandex>
	<profiles><default><connect_timeout_with_failover_ms>60000</connect_timeout_with_failover_ms></default></profiles>
	<users><default><password/><networks><ip>10.0.0.0/8</ip></networks><profile>default</profile><quota>default</quota></default></users>
	<quotas><default/></quotas>
</yandex>`
)

func sendClickHouse(ctx context.Context, server *host, settings url.Values, body []byte) ([][]string, error) {
	response, err := sendRequest(ctx, http.MethodPost, server.getURL(clickHouseHTTPPort)+"/?"+settings.Encode(), http.Header{}, bytes.NewReader(body))
	return splitRows(string(response)), err
}

func newClickHouseQueryFunc(ctx context.Context, server *host, settings url.Values) queryFunc {
	return func(sql string) ([][]string, error) { return sendClickHouse(ctx, server, settings, []byte(sql)) }
}

// startClickHouse starts one server per shard, and an initiator without data. The initiator
// merges the partial results, as shardstat's driver does, so by default it gets a worker's link.
//
// Table requests leaves the records where they arrived. Table resharded holds the same
// records, moved at ingest to the shard that owns their key.
func startClickHouse(ctx context.Context, bed *testBed) ([]*variant, error) {
	hosts, err := bed.addHosts(ctx, bed.dataset.Spec.ShardCount+1)
	if err != nil {
		return nil, err
	}
	initiator, workers := hosts[0], hosts[1:]
	if err := bed.startClickHouseServers(ctx, hosts, workers); err != nil {
		return nil, err
	}
	if err := bed.loadClickHouse(ctx, workers); err != nil {
		return nil, err
	}
	runPlain := func(ctx context.Context, query workload.Query) ([][]string, error) {
		return bed.runPlainQuery(newClickHouseQueryFunc(ctx, initiator, nil), &distributedClickHouse, "all_requests", query)
	}
	runTuned := func(ctx context.Context, query workload.Query) ([][]string, error) {
		if !isMode(query) {
			return bed.computeMedianByBuckets(newClickHouseQueryFunc(ctx, initiator, nil), "all_requests", query,
				fmt.Sprintf("intDiv(response_bytes, %d)", medianBucketWidth))
		}
		run := newClickHouseQueryFunc(ctx, initiator, url.Values{"distributed_group_by_no_merge": {"1"}})
		return run("SELECT object_id FROM (" + bed.formatKeyCounts(&distributedClickHouse, "all_resharded", query) +
			" ORDER BY total DESC, object_id LIMIT 1) ORDER BY total DESC, object_id LIMIT 1")
	}
	variants := []*variant{
		{name: "ClickHouse cluster, plain", hosts: hosts, runQuery: runPlain},
		{name: "ClickHouse cluster, tuned", hosts: hosts, runQuery: runTuned},
	}
	return variants, cmp.Or(limitLinks(ctx, workers, bed.workerMegabits), limitLinks(ctx, hosts[:1], bed.initiatorMegabits))
}

func (b *testBed) startClickHouseServers(ctx context.Context, hosts, workers []*host) error {
	var shards strings.Builder
	for _, worker := range workers {
		fmt.Fprintf(&shards, "<shard><replica><host>%s</host><port>9000</port></replica></shard>", worker.address)
	}
	for _, server := range hosts {
		files := map[string]string{
			"config.xml": fmt.Sprintf(clickHouseConfig, server.address, server.directory, &shards),
			"users.xml":  clickHouseUsers,
		}
		if err := b.startServer(ctx, server, files, "clickhouse-server", "--config-file="+server.directory+"/config.xml"); err != nil {
			return err
		}
	}
	keyType := b.selectKeyType("Int64", "String")
	for _, server := range hosts {
		run := newClickHouseQueryFunc(ctx, server, nil)
		if err := waitUntil(ctx, func() error { return runStatements(run, "SELECT 1") }); err != nil {
			return err
		}
		for _, table := range []string{"requests", "resharded"} {
			err := runStatements(run,
				fmt.Sprintf("CREATE TABLE %s (ts Int64, object_id %s, response_bytes Int64, customer %[2]s) ENGINE = MergeTree() ORDER BY ts",
					table, keyType),
				fmt.Sprintf("CREATE TABLE all_%s AS %[1]s ENGINE = Distributed(workers, default, %[1]s)", table))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *testBed) loadClickHouse(ctx context.Context, workers []*host) error {
	insertRows := func(worker *host, table string, body []byte) error {
		_, err := sendClickHouse(ctx, worker, url.Values{"query": {"INSERT INTO " + table + " FORMAT RowBinary"}}, body)
		return err
	}
	// bodies[owner][shard] is the records of shard whose keys belong to owner.
	bodies := make([][][]byte, len(workers))
	for owner := range bodies {
		bodies[owner] = make([][]byte, len(workers))
	}
	err := runForEach(workers, func(shard int, worker *host) error {
		var records workload.Records
		b.dataset.FillRecords(&records, shard, 0, b.dataset.GetRowCount(shard))
		var body []byte
		for row, key := range records[workload.KeyColumn] {
			start, owner := len(body), uint64(key)%uint64(len(workers))
			body = b.appendRowBinary(body, &records, row)
			bodies[owner][shard] = append(bodies[owner][shard], body[start:]...)
		}
		return insertRows(worker, "requests", body)
	})
	if err != nil {
		return err
	}
	return runForEach(workers, func(owner int, worker *host) error {
		if err := insertRows(worker, "resharded", slices.Concat(bodies[owner]...)); err != nil {
			return err
		}
		return runStatements(newClickHouseQueryFunc(ctx, worker, nil), "OPTIMIZE TABLE requests", "OPTIMIZE TABLE resharded")
	})
}

func runForEach(hosts []*host, process func(index int, host *host) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for index, host := range hosts {
		group.Go(func() error { return process(index, host) })
	}
	return group.Wait()
}

func (b *testBed) appendRowBinary(body []byte, records *workload.Records, row int) []byte {
	var buffer [256]byte
	for _, column := range b.dataset.ListColumns() {
		if code := records[column.ID][row]; column.Type == value.Text {
			text := column.AppendValue(buffer[:0], code)
			body = append(binary.AppendUvarint(body, uint64(len(text))), text...)
		} else {
			body = binary.LittleEndian.AppendUint64(body, uint64(code))
		}
	}
	return body
}
