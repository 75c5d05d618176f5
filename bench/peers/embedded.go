package main

import (
	"bufio"
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// endMarker is what a shell is told to print after each result.
const endMarker = "end-of-result"

//go:embed chdb-shell.cjs
var chdbShell string

// startShell starts a program that reads one statement per line, prints tab-separated rows,
// and exits at the first error.
func (b *testBed) startShell(command *exec.Cmd) (queryFunc, error) {
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(output)
	return func(sql string) (rows [][]string, err error) {
		if _, err := fmt.Fprintf(input, "%s;\n.print %s\n", sql, endMarker); err != nil {
			return nil, err
		}
		for lines.Scan() {
			if lines.Text() == endMarker {
				return rows, nil
			}
			rows = append(rows, splitRows(lines.Text())...)
		}
		return nil, fmt.Errorf("%s: %w", sql, io.ErrUnexpectedEOF)
	}, b.startProcess(command)
}

func runStatements(run queryFunc, statements ...string) error {
	for _, statement := range statements {
		if _, err := run(statement); err != nil {
			return err
		}
	}
	return nil
}

// shellSession is the current process of an embedded engine.
type shellSession struct {
	run queryFunc
	// untimedDuration is the part of the current query that does not count.
	untimedDuration time.Duration
}

// plan is one way to answer queries on an embedded engine's tables.
type plan struct {
	name string
	// isSuitable is nil for a plan that suits every query.
	isSuitable func(workload.Query) bool
	runQuery   func(*shellSession, workload.Query) ([][]string, error)
}

// embeddedEngine is an engine that runs in one process, behind a shell.
type embeddedEngine struct {
	name string
	// newCommand returns the shell, whose working directory no other process has.
	newCommand func() *exec.Cmd
	// loadStatements fill the tables from the Parquet files. setting prepares a session for the queries.
	loadStatements []string
	setting        string
	plans          []plan
}

func (b *testBed) newPlainPlan(dialect *workload.Dialect) plan {
	return plan{runQuery: func(session *shellSession, query workload.Query) ([][]string, error) {
		return b.runPlainQuery(session.run, dialect, "requests", query)
	}}
}

// startEmbedded loads the engine, and returns one variant per plan.
func (b *testBed) startEmbedded(engine embeddedEngine) (variants []*variant, _ error) {
	var shell *exec.Cmd
	var session shellSession
	var diskBytes int64
	start := func(statements ...string) (err error) {
		shell = engine.newCommand()
		if session.run, err = b.startShell(shell); err != nil {
			return err
		}
		return runStatements(session.run, append(statements, engine.setting)...)
	}
	for _, plan := range engine.plans {
		variants = append(variants, &variant{
			name: engine.name, planName: plan.name, isSuitable: plan.isSuitable,
			runQuery: func(_ context.Context, query workload.Query) ([][]string, error) {
				bytesBefore := countReadBytes(shell.Process.Pid)
				defer func() { diskBytes = countReadBytes(shell.Process.Pid) - bytesBefore }()
				session.untimedDuration = 0
				return plan.runQuery(&session, query)
			},
			restart: func(context.Context) error {
				b.killProcesses(shell.Dir)
				return start()
			},
			getDiskBytes:       func() int64 { return diskBytes },
			getUntimedDuration: func() time.Duration { return session.untimedDuration },
		})
	}
	return variants, start(engine.loadStatements...)
}

// countReadBytes returns the total of a process's read calls, which like shardstat's own count includes cached files.
func countReadBytes(processID int) (byteCount int64) {
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", processID))
	_, _ = fmt.Sscanf(string(counters), "rchar: %d", &byteCount)
	return byteCount
}

func startDuckDB(ctx context.Context, bed *testBed) ([]*variant, error) {
	parquetDirectory, err := bed.writeParquetOnce()
	if err != nil {
		return nil, err
	}
	createTable := fmt.Sprintf("CREATE TABLE requests AS FROM '%s/*.parquet'", parquetDirectory)
	if bed.sortKey != "" {
		createTable += " ORDER BY " + bed.sortKey
	}
	engine := embeddedEngine{
		name: "DuckDB", plans: []plan{bed.newPlainPlan(&duckDB)},
		newCommand: func() *exec.Cmd {
			command := exec.CommandContext(ctx, filepath.Join(bed.toolDirectory, "duckdb/bin/duckdb"),
				"-bail", "-noheader", "-list", "-separator", "\t", filepath.Join(bed.directory, "requests.duckdb"))
			command.Dir = bed.directory
			return command
		},
		loadStatements: []string{createTable, "CHECKPOINT"},
		setting:        fmt.Sprintf("SET threads = %d", bed.threadCount),
	}
	if bed.isTuned {
		engine.loadStatements = slices.Concat(
			// The other engines may be loading too. Spilled sorts do not belong on a RAM disk.
			[]string{"SET memory_limit = '32GB'", fmt.Sprintf("SET temp_directory = '%s-spill'", parquetDirectory)},
			bed.listTunedStatements(&tunedDuckDB, "'"+parquetDirectory+"/*.parquet'"), listTierStatements(&tunedDuckDB))
		engine.plans = append(bed.listTunedPlans(&tunedDuckDB), bed.newTiersPlan(&tunedDuckDB))
	}
	return bed.startEmbedded(engine)
}

func startChDB(ctx context.Context, bed *testBed) ([]*variant, error) {
	parquetDirectory, err := bed.writeParquetOnce()
	if err != nil {
		return nil, err
	}
	engine := embeddedEngine{
		name: "ClickHouse embedded", plans: []plan{bed.newPlainPlan(&embeddedClickHouse)},
		newCommand: func() *exec.Cmd {
			command := exec.CommandContext(ctx, "node", "--eval", chdbShell, filepath.Join(bed.directory, "chdb"))
			command.Dir = filepath.Join(bed.toolDirectory, "chdb")
			return command
		},
		loadStatements: []string{
			fmt.Sprintf("CREATE TABLE requests (%s) ENGINE = MergeTree ORDER BY (%s) SETTINGS old_parts_lifetime = 0",
				bed.dataset.JoinColumns(", ", formatClickHouseColumn), cmp.Or(bed.sortKey, "ts")),
			fmt.Sprintf("INSERT INTO requests SELECT %s FROM file('%s/*.parquet') SETTINGS max_insert_threads = 8",
				bed.dataset.JoinColumns(", ", func(column *workload.Column) string { return column.Name }), parquetDirectory),
			"OPTIMIZE TABLE requests FINAL",
		},
		setting: fmt.Sprintf("SET max_threads = %d, use_query_condition_cache = 0", bed.threadCount),
	}
	if bed.isTuned {
		engine.loadStatements = bed.listTunedStatements(&tunedClickHouse, "file('"+parquetDirectory+"/*.parquet')")
		// A merge has one thread. Those of all tables run concurrently in the background, and OPTIMIZE waits for them.
		for _, table := range []string{"by_time", "by_customer", "by_size", "size_histogram"} {
			engine.loadStatements = append(engine.loadStatements, "OPTIMIZE TABLE "+table+" FINAL SETTINGS optimize_skip_merged_partitions = 1")
		}
		engine.plans = bed.listTunedPlans(&tunedClickHouse)
	}
	return bed.startEmbedded(engine)
}

func formatClickHouseColumn(column *workload.Column) string {
	switch {
	case column.Type == value.Double:
		return column.Name + " Float64"
	case column.Type != value.Text:
		return column.Name + " Int64"
	case hasFewValues(column):
		return column.Name + " LowCardinality(String)"
	}
	return column.Name + " String"
}
