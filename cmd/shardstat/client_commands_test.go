package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// commandLine runs the executable against one cluster.
type commandLine struct {
	t       *testing.T
	servers string
}

func startCommandLine(t *testing.T) *commandLine {
	cluster := clustertest.Start(t, localcluster.Config{})
	return &commandLine{t: t, servers: strings.Join(localcluster.ListURLs(cluster.ListCoordinators()), ",")}
}

func (c *commandLine) newCommand(arguments ...string) *exec.Cmd {
	command := clustertest.NewCommand(c.t, arguments...)
	command.Env = append(os.Environ(), "SHARDSTAT_SERVER="+c.servers)
	return command
}

func (c *commandLine) runWithInput(input string, arguments ...string) (stdout, stderr string, err error) {
	var output, errorOutput bytes.Buffer
	command := c.newCommand(arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &output, &errorOutput
	err = command.Run()
	return output.String(), errorOutput.String(), err
}

func (c *commandLine) requireSuccess(arguments ...string) (stdout, stderr string) {
	c.t.Helper()
	stdout, stderr, err := c.runWithInput("", arguments...)
	require.NoError(c.t, err, stderr)
	return stdout, stderr
}

func (c *commandLine) requireOutput(expected string, arguments ...string) {
	c.t.Helper()
	stdout, _ := c.requireSuccess(arguments...)
	require.Contains(c.t, stdout, expected)
}

func (c *commandLine) requireFailure(expectedError string, arguments ...string) {
	c.t.Helper()
	stdout, stderr, err := c.runWithInput("", arguments...)
	require.Error(c.t, err)
	require.Contains(c.t, stderr, expectedError)
	require.Empty(c.t, stdout)
}

// queryRows returns the result as CSV without its header.
func (c *commandLine) queryRows(sql string, flags ...string) string {
	c.t.Helper()
	stdout, _ := c.requireSuccess(append([]string{"query", "--format=csv", "--raw", sql}, flags...)...)
	_, rows, _ := strings.Cut(stdout, "\n")
	return strings.TrimSuffix(rows, "\n")
}

func findSubmatch(t *testing.T, pattern, text string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	require.NotNil(t, match, "%q does not match %q", text, pattern)
	return match[1]
}

func writeTestFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// waitUntil polls a process that the test cannot observe otherwise. Its timeout only bounds a failure.
func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// TestThirdPartyLogs loads the logs in $SHARDSTAT_TEST_LOGS, whose expected.json lists their statistics.
func TestThirdPartyLogs(t *testing.T) {
	t.Parallel()
	directory := os.Getenv("SHARDSTAT_TEST_LOGS")
	if directory == "" {
		t.Skip("SHARDSTAT_TEST_LOGS is not set")
	}
	encoded, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	require.NoError(t, err)
	var expectedByFile map[string]struct {
		Format          string `json:"format"`
		Records         int    `json:"records"`
		TopObject       string `json:"top_object"`
		TopCount        int    `json:"top_count"`
		DistinctObjects int    `json:"distinct_objects"`
		NullObjects     int    `json:"null_objects"`
		MedianBytes     int    `json:"median_bytes"`
		NullBytes       int    `json:"null_bytes"`
	}
	require.NoError(t, json.Unmarshal(encoded, &expectedByFile))
	require.NotEmpty(t, expectedByFile)
	cli := startCommandLine(t)
	for name, expected := range expectedByFile {
		path, table := filepath.Join(directory, name), regexp.MustCompile(`\W`).ReplaceAllString(name, "_")
		cli.requireOutput(fmt.Sprintf("stored %d records", expected.Records), "ingest", "--table", table, path)
		cli.requireOutput("stored 0 records", "ingest", "--table", table, "--format", expected.Format, path)
		require.Equal(t,
			fmt.Sprintf("%s,%d,%d,%d,%d,%d", expected.TopObject, expected.MedianBytes, expected.Records, expected.Records,
				expected.Records-expected.NullObjects, expected.Records-expected.NullBytes),
			cli.queryRows("SELECT mode(object_id), median(response_bytes), count(*), count(ts), count(object_id), count(response_bytes) FROM "+table))
		counts := strings.Split(cli.queryRows("SELECT count(*) FROM "+table+" WHERE object_id IS NOT NULL GROUP BY object_id ORDER BY count(*) DESC"), "\n")
		require.Len(t, counts, expected.DistinctObjects, name)
		require.Equal(t, fmt.Sprint(expected.TopCount), counts[0], name)
	}
}

func TestIngestQuarantineRetractionAndReceipts(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireOutput("CREATE TABLE", "query", "CREATE TABLE bills (ts timestamptz, customer text, amount bigint, pop text)")
	path := writeTestFile(t, "ts,customer,amount\n2024-01-31 10:00,=acme,5\n2024-01-31 11:00,=acme,five\n2024-01-31 12:00,=acme,7\n")
	cli.requireFailure(`line 3, column "amount": value "five"`, "ingest", "--table=bills", path)
	require.Equal(t, "0", cli.queryRows("SELECT count(*) FROM bills"))

	_, report := cli.requireSuccess("ingest", "--table=bills", "--on-error=quarantine", "--set=pop=fra", path)
	loadID := findSubmatch(t, `2 new records, 1 quarantined \(load (\S+)\)`, report)
	require.Equal(t, "3,amount,five", cli.queryRows("SELECT line, column_name, column_value FROM bills_rejects GROUP BY line, column_name, column_value"))
	cli.requireOutput(loadID, "loads", "--table=bills")
	cli.requireOutput("2024-01-31T12:00:00Z", "status")

	const sql = "SELECT customer, pop, sum(amount) FROM bills GROUP BY customer, pop"
	answer, cost := cli.requireSuccess("query", "--format=csv", sql)
	require.Equal(t, "customer,pop,sum\n'=acme,fra,12\n", answer)
	snapshotID, receiptID := findSubmatch(t, `snapshot (\d+)`, cost), findSubmatch(t, `receipt (\S+)`, cost)
	cli.requireOutput(snapshotID, "snapshot", "pin", "january", snapshotID)
	cli.requireOutput("january", "snapshot", "list")

	cli.requireOutput("retracted 2 records in 1 batches from table bills\n", "retract", "--table=bills", "--load", loadID)
	require.Equal(t, "0", cli.queryRows("SELECT count(*) FROM bills_rejects"))
	require.Empty(t, cli.queryRows(sql))
	require.Equal(t, "=acme,fra,12", cli.queryRows(sql, "--snapshot", snapshotID))
	cli.requireOutput(sql, "receipt", "show", receiptID)
	cli.requireOutput("matches snapshot "+snapshotID, "receipt", "verify", receiptID)

	_, report, err := cli.runWithInput("ts,customer,amount\n2024-01-31 10:00,=acme,5\n", "ingest", "--table=bills", "--set=pop=ams", "-")
	require.NoError(t, err, report)
	require.Equal(t, "=acme,ams,5", cli.queryRows(sql))
	cli.requireSuccess("snapshot", "unpin", "january")
	pins, _ := cli.requireSuccess("snapshot", "list")
	require.NotContains(t, pins, "january")
}

func TestRetentionBatchRetractionAndDrain(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", "CREATE TABLE sizes (ts timestamptz, size bigint)")
	cli.requireOutput("unlimited", "retention", "--table=sizes")
	cli.requireFailure(`retention "6m"`, "retention", "--table=sizes", "6m")
	cli.requireSuccess("retention", "--table=sizes", "1440h")
	cli.requireOutput("60d", "retention", "--table=sizes")

	cluster, err := client.New(client.Config{Servers: strings.Split(cli.servers, ",")})
	require.NoError(t, err)
	var batchID string
	for _, size := range []string{"1", "20", "300"} {
		reply, err := cluster.WriteBatch(t.Context(), client.BatchRequest{
			Table:       "sizes",
			ContentType: client.ContentTypeCSV,
			Body:        []byte("size\n" + size),
		})
		require.NoError(t, err)
		batchID = reply.Batch
	}
	cli.requireOutput("retracted 1 records", "retract", "--table=sizes", "--batch", batchID)

	status, _ := cli.requireSuccess("status")
	worker := findSubmatch(t, `(?m)^(w\d) +up +\S+ +[1-9]`, status)
	cli.requireOutput("is drained", "drain", worker)
	cli.requireOutput("2 up, 0 down, 0 draining, 1 drained", "status")
	require.Equal(t, "21", cli.queryRows("SELECT sum(size) FROM sizes"))
	cli.requireSuccess("drain", "--cancel", worker)
	cli.requireOutput("3 up", "status")
	cli.requireOutput("is drained", "drain", worker)
	cli.requireSuccess("drain", "--remove", worker)
}
