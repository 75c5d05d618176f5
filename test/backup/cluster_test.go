// Package backup tests backup and restore through the command line, on clusters of processes with TLS and tokens.
package backup

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/pki"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const adminName = "night-operator"

// totalsSQL depends on every record.
const totalsSQL = "SELECT customer, count(*), sum(amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM bills GROUP BY customer ORDER BY customer"

type securedCluster struct {
	*localcluster.Cluster
	t                      *testing.T
	caFile                 string
	adminToken, writeToken string
	client                 *client.Client
}

func startCluster(t *testing.T, workerCount int) *securedCluster {
	tlsDirectory, tokensFile := t.TempDir(), filepath.Join(t.TempDir(), "tokens")
	c := &securedCluster{t: t, caFile: filepath.Join(tlsDirectory, pki.AuthorityFile)}
	runOffline := func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...).Output()
		require.NoError(t, err)
		return strings.TrimSpace(string(output))
	}
	runOffline("cert", "create", "--tls-dir", tlsDirectory)
	c.adminToken = runOffline("token", "create", "--tokens-file", tokensFile, "--role=admin", "--description", adminName)
	c.writeToken = runOffline("token", "create", "--tokens-file", tokensFile, "--role=write")
	arguments := []string{"--tokens-file", tokensFile}
	c.Cluster = clustertest.Start(t, localcluster.Config{
		WorkerCount: workerCount, TLSDirectory: tlsDirectory, WorkerArguments: arguments, CoordinatorArguments: arguments,
	})
	c.client = c.connect(c.ListCoordinators()...)
	return c
}

func (c *securedCluster) connect(nodes ...localcluster.Node) *client.Client {
	return clustertest.NewClient(c.t, client.Config{Token: c.adminToken, CAFile: c.caFile}, nodes...)
}

// runCommand returns standard output and standard error together.
func (c *securedCluster) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), clustertest.BuildBinary(c.t), arguments...)
	command.Env = append(os.Environ(), "SHARDSTAT_TOKEN="+c.adminToken, "SHARDSTAT_CA_FILE="+c.caFile,
		"SHARDSTAT_SERVER="+strings.Join(localcluster.ListURLs(c.ListCoordinators()), ","))
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *securedCluster) requireSuccess(arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	require.NoError(c.t, err, output)
	return output
}

func (c *securedCluster) requireFailure(expectedMessage string, arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	require.Error(c.t, err, output)
	require.Contains(c.t, output, expectedMessage)
	return output
}

func (c *securedCluster) backUp(location string, flags ...string) (response client.BackupResponse) {
	c.t.Helper()
	output := c.requireSuccess(append([]string{"backup", "--format=json", "--to", location}, flags...)...)
	require.NoError(c.t, json.Unmarshal([]byte(output), &response))
	return response
}

func (c *securedCluster) runQuery(sql, snapshot string) *client.QueryResponse {
	c.t.Helper()
	response, err := c.client.Query(c.t.Context(), client.QueryRequest{SQL: sql, Snapshot: snapshot})
	require.NoError(c.t, err)
	return response
}

func (c *securedCluster) getTotals(snapshot string) []string {
	c.t.Helper()
	return clustertest.FormatRows(c.runQuery(totalsSQL, snapshot), " ")
}

func (c *securedCluster) readLogs() (logs string) {
	for _, node := range append(c.ListCoordinators(), c.ListWorkers()...) {
		log, err := os.ReadFile(c.GetLogPath(node.ID))
		require.NoError(c.t, err)
		logs += string(log)
	}
	return logs
}

// formatBills returns a CSV file whose records follow from seed.
func formatBills(seed, recordCount int) []byte {
	body := []byte("customer,amount\n")
	for index := range recordCount {
		body = fmt.Appendf(body, "customer%d,%d\n", index%5, (seed*recordCount+index)*7919%1_000_003)
	}
	return body
}

func newKeyedBatch(seed int) client.BatchRequest {
	return client.BatchRequest{Table: "bills", ContentType: client.ContentTypeCSV, IdempotencyKey: fmt.Sprint(seed), Body: formatBills(seed, 2_000)}
}

// createBills writes the batch with seed i to worker i.
func (c *securedCluster) createBills() (batchIDs []string) {
	c.runQuery("CREATE TABLE bills (customer text, amount bigint)", "")
	for index, worker := range c.ListWorkers() {
		written, err := c.connect(worker).WriteBatch(c.t.Context(), newKeyedBatch(index))
		require.NoError(c.t, err)
		batchIDs = append(batchIDs, written.Batch)
	}
	return batchIDs
}
