package main

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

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

// newEmbeddedVariants returns the plain variant of a single-process engine.
func (b *testBed) newEmbeddedVariants(name string, run queryFunc, dialect *workload.Dialect) []*variant {
	return []*variant{{name: name, runQuery: func(_ context.Context, query workload.Query) ([][]string, error) {
		return b.runPlainQuery(run, dialect, "requests", query)
	}}}
}

func startDuckDB(ctx context.Context, bed *testBed) ([]*variant, error) {
	parquetDirectory, err := bed.writeParquetOnce()
	if err != nil {
		return nil, err
	}
	run, err := bed.startShell(exec.CommandContext(ctx, filepath.Join(bed.toolDirectory, "duckdb/bin/duckdb"),
		"-bail", "-noheader", "-list", "-separator", "\t", filepath.Join(bed.directory, "requests.duckdb")))
	if err != nil {
		return nil, err
	}
	return bed.newEmbeddedVariants("DuckDB", run, &duckDB), runStatements(run,
		fmt.Sprintf("CREATE TABLE requests AS FROM '%s/*.parquet' ORDER BY %s", parquetDirectory, bed.sortKey),
		"CHECKPOINT",
		fmt.Sprintf("SET threads = %d", bed.threadCount))
}

func startChDB(ctx context.Context, bed *testBed) ([]*variant, error) {
	parquetDirectory, err := bed.writeParquetOnce()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "node", "--eval", chdbShell, filepath.Join(bed.directory, "chdb"))
	command.Dir = filepath.Join(bed.toolDirectory, "chdb")
	run, err := bed.startShell(command)
	if err != nil {
		return nil, err
	}
	return bed.newEmbeddedVariants("ClickHouse embedded", run, &embeddedClickHouse), runStatements(run,
		fmt.Sprintf("CREATE TABLE requests (%s) ENGINE = MergeTree ORDER BY (%s) SETTINGS old_parts_lifetime = 0",
			bed.dataset.JoinColumns(", ", formatClickHouseColumn), bed.sortKey),
		fmt.Sprintf("INSERT INTO requests SELECT %s FROM file('%s/*.parquet') SETTINGS max_insert_threads = 8",
			bed.dataset.JoinColumns(", ", func(column *workload.Column) string { return column.Name }), parquetDirectory),
		"OPTIMIZE TABLE requests FINAL",
		fmt.Sprintf("SET max_threads = %d, use_query_condition_cache = 0", bed.threadCount))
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
