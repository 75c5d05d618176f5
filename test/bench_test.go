package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// runCommand runs shardstat with space-separated arguments and temporaryDirectory as TMPDIR.
func runCommand(t *testing.T, temporaryDirectory, arguments string) (stdout, stderr string, err error) {
	var output, errorOutput bytes.Buffer
	command := clustertest.NewCommand(t, strings.Fields(arguments)...)
	command.Stdout, command.Stderr, command.Env = &output, &errorOutput, append(os.Environ(), "TMPDIR="+temporaryDirectory)
	err = command.Run()
	return output.String(), errorOutput.String(), err
}

// runBench requires that the benchmark checked every answer and found it correct.
func runBench(t *testing.T, arguments string) *bench.Report {
	t.Helper()
	report := readBenchReport(t, "--warmups 1 "+arguments)
	for _, set := range report.Sets {
		if strings.HasPrefix(set.Name, "analysts beside") { // They have no warm-up.
			require.Equal(t, set.QueryCount, set.CorrectCount, set.Name)
		} else {
			require.Greater(t, set.CorrectCount, set.QueryCount, "%s, with its warm-up", set.Name)
		}
	}
	return report
}

func readBenchReport(t *testing.T, arguments string) *bench.Report {
	t.Helper()
	directory := t.TempDir()
	reportPath := filepath.Join(directory, "report.json")
	stdout, stderr, err := runCommand(t, directory, "bench --skip-compaction-wait --warmups 0 --json "+reportPath+" "+arguments)
	require.NoError(t, err, "%s\n%s", stdout, stderr)
	encoded, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	var report bench.Report
	require.NoError(t, json.Unmarshal(encoded, &report))
	return &report
}

func TestDemoPrintsAnswersAndCleansUp(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	stdout, stderr, err := runCommand(t, directory, "demo")
	require.NoError(t, err, stderr)
	require.Regexp(t, `(?s)mode: /\S+\n.*moved: [\d.]+ KB.*median: \d+\n`, stdout)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestEveryWorkloadIsAnsweredExactly(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	for index, preset := range workload.ListPresets() {
		arguments := "--queries analyst --values " + string(workload.ValueDistributions[index%len(workload.ValueDistributions)])
		switch preset {
		case "cdn", "wide":
			arguments = "--queries production"
		case "month":
			arguments = "--queries month,dashboard --days 3 --rate 200 --ingest-rate 100 --analysts 1 --warmups 6"
		}
		t.Run(preset, func(t *testing.T) {
			runBench(t, arguments+" --workload "+preset+" --workers 5 --coordinators 1 --records 20000 --batch-rows 3000 --keys 50000 --count 40")
		})
	}
}

func TestNamedQueriesAreAnsweredExactly(t *testing.T) {
	t.Parallel()
	report := runBench(t, "--workload wide --workers 3 --coordinators 1 --coordinator-bandwidth 1Gbit --records 20000 --queries wide,history --count 1")
	require.Len(t, report.Sets, 46+9)
}

func TestMonthQueriesAreAnsweredExactlyByOneColdWorker(t *testing.T) {
	t.Parallel()
	dataDirectory, secondCopy := t.TempDir(), t.TempDir()
	cluster := "--data-dir " + dataDirectory + " --second-copy-dir " + secondCopy + " --coordinators 1 --worker-bandwidth= --coordinator-bandwidth= --count 1"
	report := runBench(t, cluster+" --workload month --shards 1 --days 3 --records 30000 --evict --queries bill,month-customers,month-unprunable,month-classes")
	require.Len(t, report.Sets, 2+3+6+19)
	require.NotEmpty(t, report.Sets[0].Queries[0].FirstRow, "a customer has a bill")
	require.EqualValues(t, 30_000-3*5, report.Sets[0].Queries[0].Stats.SnapshotRecords, "one batch of each day is retracted")
	entries, err := os.ReadDir(secondCopy)
	require.NoError(t, err)
	require.NotEmpty(t, entries)

	report = runBench(t, cluster+" --cold --queries month_p95")
	require.Nil(t, report.Load, "the directory is reused")
	require.Positive(t, report.Sets[0].DiskBytes.P50, "the restart has emptied the cache that the warm-up filled")
}

func TestAnswersAreExactDuringIngestAndFaults(t *testing.T) {
	t.Parallel()
	dataDirectory := "--data-dir " + t.TempDir()
	loaded := runBench(t, dataDirectory+" --workload analyst --workers 5 --records 20000 --keys 50000 --load-only")
	require.Equal(t, loaded.Cluster.RecordCount, loaded.Load.RecordCount)
	for _, fault := range []string{"kill --fault-target driver", "pause --fault-target aggregator", "slow", "kill --fault-target leader"} {
		report := runBench(t, dataDirectory+" --queries analyst --count 60 --concurrency 3 --ingest-rate 100 --fault "+fault)
		require.Nil(t, report.Load, "the directory is reused")
		require.Greater(t, int(report.Sets[0].Queries[0].Stats.SnapshotRecords), report.Cluster.RecordCount, "writes were arriving")
	}
	_, stderr, err := runCommand(t, t.TempDir(), "bench --seed 2 "+dataDirectory)
	require.Error(t, err)
	require.Contains(t, stderr, "holds the dataset")
}

func TestBenchLoadsAnExistingClusterAndDetectsWrongAnswers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	arguments := "--shards 3 --records 5000 --keys 1000 --server " + strings.Join(localcluster.ListURLs(cluster.ListCoordinators()), ",")
	require.Equal(t, 10_000, runBench(t, arguments+" --load-only --loader-count 2 --loader-index 0 --csv").Load.RecordCount)
	require.Equal(t, 5000, runBench(t, arguments+" --load-only --loader-count 2 --loader-index 1").Load.RecordCount)
	report := runBench(t, arguments+" --queries top-10,median --count 4 --concurrency 2 --burst --append-percent 10")
	require.Nil(t, report.Load)
	require.Len(t, report.Sets, 4)
	require.EqualValues(t, 18_000, report.Sets[3].Queries[0].Stats.SnapshotRecords)

	_, stderr, err := runCommand(t, t.TempDir(), "bench --skip-compaction-wait --seed 2 --queries sum --count 1 --warmups 0 "+arguments)
	require.Error(t, err)
	require.Contains(t, stderr, "1 wrong answers and 0 errors")

	table := cluster.createTable(t, "bigint")
	_, stderr, err = runCommand(t, t.TempDir(), "bench --load-only --table "+table.name+" "+arguments)
	require.Error(t, err)
	require.Contains(t, stderr, "exists with other columns")
}

func TestRecordedRunsAreCheckedTogether(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 3), t.TempDir()
	arguments := "bench --skip-compaction-wait --workload cdn --shards 3 --records 5000 --queries production --count 10 --server " +
		strings.Join(localcluster.ListURLs(cluster.ListCoordinators()), ",")
	first, second := filepath.Join(directory, "first.json"), filepath.Join(directory, "second.json")
	for index, path := range []string{first, second} {
		_, stderr, err := runCommand(t, directory, fmt.Sprintf("%s --ingest-rate 300 --query-seed %d --record %s", arguments, index, path))
		require.NoError(t, err, stderr)
	}
	stdout, stderr, err := runCommand(t, directory, "bench-verify "+first+" "+second)
	require.NoError(t, err, stderr)
	require.Equal(t, 2, strings.Count(stdout, "13 answers found correct"), stdout)

	_, stderr, err = runCommand(t, directory, arguments+" --record "+first)
	require.Error(t, err)
	require.Contains(t, stderr, "exists already")
}

func TestQueryMemoryDoesNotGrowWithTheKeyCount(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	// Nearly all 8 million keys are distinct, so their keys and counts alone take 128 MB.
	cluster := "--data-dir " + t.TempDir() + " --workload uniform --keys 200000000 --workers 2 --records 4000000" +
		" --coordinators 1 --worker-threads 1 --skip-compaction-wait=false"
	// The queries get new processes, because they would reuse the garbage of earlier work, which would hide their growth.
	// The first run loads and merges. The second builds the summaries, which are due once its start has sealed the extents.
	for range 2 {
		readBenchReport(t, cluster+" --load-only")
	}
	// With w1 killed as the first query starts, w0 reads all keys, and scheduling cannot add hedges, each of which has memory of its own.
	report := readBenchReport(t, cluster+" --queries mode --count 2 --fault kill --fault-target w1")
	require.Nil(t, report.Load, "the directory is reused")
	require.Equal(t, 2, report.Sets[0].CorrectCount)
	require.Positive(t, report.Sets[0].PeakMemoryGrowthBytes)
	require.Less(t, report.Sets[0].PeakMemoryGrowthBytes, int64(96<<20))
}
