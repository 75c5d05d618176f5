// Command questions times analysts' questions on shardstat and on DuckDB, alternately and on the same cores, and compares the answers.
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
)

//go:embed questions.sql
var questionFile string

type options struct {
	directory, shardstatBinary, duckDBBinary string
	// cores is a list for taskset, of threadCount cores.
	cores                                       string
	recordCount, seed, threadCount, repeatCount int
	workerMemory                                memory.Size
}

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := compareEngines(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func compareEngines(ctx context.Context) error {
	home, _ := os.UserHomeDir()
	o := options{workerMemory: 4 << 30}
	flag.StringVar(&o.directory, "directory", "", "directory for both engines' data; a later run reuses the data")
	flag.StringVar(&o.shardstatBinary, "shardstat", "shardstat", "shardstat executable")
	flag.StringVar(&o.duckDBBinary, "duckdb", filepath.Join(home, ".cache/shardstat-peers/duckdb/bin/duckdb"), "DuckDB executable")
	flag.IntVar(&o.recordCount, "records", 10_000_000, "records in the month")
	flag.IntVar(&o.seed, "seed", 0, "seed of a new table, below 2^32")
	flag.IntVar(&o.threadCount, "threads", 4, "cores for the queries of each engine")
	flag.IntVar(&o.repeatCount, "repeats", 5, "timed runs of each question on each engine")
	flag.Var(&o.workerMemory, "worker-memory", "--memory of each of the two workers")
	firstCore := flag.Int("first-core", 0, "first of the cores")
	namePattern := flag.String("questions", "", "regular expression that selects questions by name")
	flag.Parse()
	o.cores = fmt.Sprintf("%d-%d", *firstCore, *firstCore+o.threadCount-1)
	names, err := regexp.Compile(*namePattern)
	if err = errors.Join(err, os.MkdirAll(o.directory, 0o700)); err != nil {
		return err
	}
	duckDB, err := startDuckDB(ctx, &o)
	if err != nil {
		return fmt.Errorf("start DuckDB: %w", err)
	}
	defer duckDB.stop()
	shardstat, err := startShardstat(ctx, &o, duckDB)
	if err != nil {
		return fmt.Errorf("start shardstat: %w", err)
	}
	defer shardstat.stop()
	if err := errors.Join(shardstat.confineProcesses(ctx, o.cores), duckDB.confineProcesses(ctx, o.cores)); err != nil {
		return err
	}
	fmt.Println("| Question | Rows | shardstat, ms (range) | DuckDB, ms (range) | shardstat CPU, ms | DuckDB CPU, ms |\n|---|--:|--:|--:|--:|--:|")
	for _, paragraph := range strings.Split(strings.TrimSpace(questionFile), "\n\n")[1:] {
		lines := strings.Split(strings.TrimPrefix(paragraph, "-- "), "\n")
		if names.MatchString(lines[0]) {
			err = errors.Join(err, compareQuestion(lines[0], [2]*engine{shardstat, duckDB}, [2]string{lines[1], lines[len(lines)-1]}, o.repeatCount))
		}
	}
	if err == nil {
		fmt.Println("\nAll answers agree.")
	}
	return err
}

// compareQuestion prints one row of the table. The first run on each engine is not timed.
func compareQuestion(name string, engines [2]*engine, statements [2]string, repeatCount int) (err error) {
	var answers [2][][]string
	var wallTimes, cpuTimes [2][]float64
	for range 1 + repeatCount {
		for index, current := range engines {
			startCPU, start := current.getCPUTime(), time.Now()
			if answers[index], err = current.runQuery(statements[index]); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			wallTimes[index] = append(wallTimes[index], 1e3*time.Since(start).Seconds())
			cpuTimes[index] = append(cpuTimes[index], 1e3*(current.getCPUTime()-startCPU).Seconds())
		}
		if err := compareAnswers(answers[0], answers[1]); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	fmt.Printf("| %s | %d |", name, len(answers[0]))
	for _, times := range wallTimes {
		fmt.Printf(" %.0f (%.0f to %.0f) |", getMedian(times[1:]), slices.Min(times[1:]), slices.Max(times[1:]))
	}
	fmt.Printf(" %.0f | %.0f |\n", getMedian(cpuTimes[0][1:]), getMedian(cpuTimes[1][1:]))
	return nil
}

func getMedian(samples []float64) float64 {
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)/2]
}

func compareAnswers(actual, expected [][]string) error {
	if len(actual) != len(expected) {
		return fmt.Errorf("shardstat returns %d rows, and DuckDB %d", len(actual), len(expected))
	}
	for index := range actual {
		if !slices.EqualFunc(actual[index], expected[index], isSameValue) {
			return fmt.Errorf("row %d is %q in shardstat, and %q in DuckDB", index, actual[index], expected[index])
		}
	}
	return nil
}

// isSameValue allows for the engines' formats, and for DuckDB's doubles where PostgreSQL's dialect has numerics.
func isSameValue(actual, expected string) bool {
	if instant, err := time.Parse(time.RFC3339, actual); err == nil {
		return instant.Format("2006-01-02 15:04:05.999999-07") == expected
	}
	actualNumber, actualErr := strconv.ParseFloat(actual, 64)
	expectedNumber, expectedErr := strconv.ParseFloat(expected, 64)
	const relativeTolerance = 1e-14
	return actual == expected || actualErr == nil && expectedErr == nil && math.Abs(actualNumber-expectedNumber) <= relativeTolerance*math.Abs(expectedNumber)
}
