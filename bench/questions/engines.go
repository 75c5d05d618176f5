package main

import (
	"bufio"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

//go:embed table.sql
var tableScript string

const workerCount = 2

// engine is a running engine that has the table.
type engine struct {
	runQuery   func(sql string) ([][]string, error)
	processIDs []int
	stop       func()
}

func (e *engine) confineProcesses(ctx context.Context, cores string) (err error) {
	for _, processID := range e.processIDs {
		err = errors.Join(err, exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", cores, strconv.Itoa(processID)).Run())
	}
	return err
}

// getCPUTime adds the times of all threads. Unlike the times of a process, Linux gives them in nanoseconds.
func (e *engine) getCPUTime() (total time.Duration) {
	for _, processID := range e.processIDs {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID))
		for _, path := range paths {
			var runTime time.Duration
			counters, _ := os.ReadFile(path) // The thread may have ended.
			_, _ = fmt.Sscan(string(counters), &runTime)
			total += runTime
		}
	}
	return total
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return err != nil
}

// startDuckDB starts DuckDB's shell, which generates the table unless its file exists.
func startDuckDB(ctx context.Context, o *options) (*engine, error) {
	const endMarker = "end-of-result"
	path, setup := filepath.Join(o.directory, "data.duckdb"), "SET TimeZone = 'UTC';\n"
	if isAbsent(path) {
		log.Print("generating the table")
		setup += fmt.Sprintf("SET VARIABLE record_count = %d;\nSET VARIABLE seed = %d;\n%s\nCHECKPOINT;\n", o.recordCount, o.seed, tableScript)
	}
	shell := exec.CommandContext(ctx, o.duckDBBinary, "-bail", "-noheader", "-list", "-separator", "\t", "-nullvalue", reference.Null, path)
	shell.Stderr = os.Stderr
	input, inputErr := shell.StdinPipe()
	output, outputErr := shell.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, shell.Start()); err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(output)
	started := &engine{processIDs: []int{shell.Process.Pid}, stop: func() { input.Close(); _ = shell.Wait() }}
	started.runQuery = func(sql string) (rows [][]string, err error) {
		if _, err := fmt.Fprintf(input, "%s;\n.print %s\n", sql, endMarker); err != nil {
			return nil, err
		}
		for lines.Scan() {
			if lines.Text() == endMarker {
				return rows, nil
			}
			rows = append(rows, strings.Split(lines.Text(), "\t"))
		}
		return nil, io.ErrUnexpectedEOF
	}
	_, err := started.runQuery(fmt.Sprintf("%sSET threads = %d", setup, o.threadCount))
	return started, err
}

// startShardstat starts a cluster, and copies DuckDB's table to it if the cluster is new.
func startShardstat(ctx context.Context, o *options, duckDB *engine) (*engine, error) {
	directory := filepath.Join(o.directory, "cluster")
	isNew := isAbsent(directory)
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary: o.shardstatBinary, Directory: directory, FreePorts: true, CoordinatorCount: 1, WorkerCount: workerCount,
		// Either worker may hold the first copy of all records, so each may use all cores.
		WorkerThreads: o.threadCount, WorkerMemory: o.workerMemory,
	})
	if err != nil {
		return nil, err
	}
	started := &engine{stop: cluster.Stop}
	for _, node := range slices.Concat(cluster.ListCoordinators(), cluster.ListWorkers()) {
		started.processIDs = append(started.processIDs, node.PID)
	}
	server, err := client.New(client.Config{Servers: localcluster.ListURLs(cluster.ListCoordinators())})
	started.runQuery = func(sql string) ([][]string, error) {
		response, err := server.Query(ctx, client.QueryRequest{SQL: sql, NoCache: true, TimeoutMS: 300_000})
		if err != nil {
			return nil, err
		}
		return bench.ConvertRows(response), nil
	}
	if err == nil && isNew {
		err = copyTable(ctx, o, duckDB, started, cluster.ListCoordinators()[0].HTTP)
	}
	for _, worker := range cluster.ListWorkers() {
		if err == nil {
			err = waitForCompaction(ctx, worker.HTTP)
		}
	}
	if err != nil {
		cluster.Stop()
	}
	return started, err
}

func waitForCompaction(ctx context.Context, workerURL string) error {
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, workerURL+"/metrics", nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		metrics, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil || strings.Contains(string(metrics), "\nshardstat_store_pending_compactions 0\n") {
			return err
		}
		time.Sleep(time.Second)
	}
}

// copyTable loads an equal share of the records into one shard per worker.
func copyTable(ctx context.Context, o *options, duckDB, shardstat *engine, serverURL string) error {
	log.Print("loading shardstat")
	columns, err := duckDB.runQuery("SELECT string_agg(column_name || ' ' || replace(replace(column_type, 'DOUBLE', 'double precision'), 'VARCHAR', 'text'), ', ') " +
		"FROM (DESCRIBE requests)")
	if err != nil {
		return err
	}
	if _, err := shardstat.runQuery("CREATE TABLE requests (" + columns[0][0] + ")"); err != nil {
		return err
	}
	var loads errgroup.Group
	for shard := range workerCount {
		path := filepath.Join(o.directory, fmt.Sprintf("shard%d.parquet", shard))
		if _, err := duckDB.runQuery(fmt.Sprintf("COPY (FROM requests WHERE rowid %% %d = %d) TO '%s'", workerCount, shard, path)); err != nil {
			return errors.Join(err, loads.Wait())
		}
		loads.Go(func() error {
			load := exec.CommandContext(ctx, o.shardstatBinary, "ingest", "--server", serverURL, "--table", "requests", "--shard", fmt.Sprint("shard", shard), path)
			load.Stdout, load.Stderr = os.Stderr, os.Stderr
			return errors.Join(load.Run(), os.Remove(path))
		})
	}
	return loads.Wait()
}
