// Package backup tests backup and restore through the command line, on clusters of processes with TLS and tokens.
package backup

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// adminName is the description of the admin token.
const adminName = "admin-user"

// totalsSQL depends on every record.
const totalsSQL = "SELECT customer, count(*), sum(amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM bills GROUP BY customer ORDER BY customer"

// securedCluster runs commands and queries with the admin token.
type securedCluster struct {
	*clustertest.SecuredCluster
	t      *testing.T
	client *client.Client
}

func startCluster(t *testing.T, workerCount int) *securedCluster {
	cluster := clustertest.StartSecured(t, localcluster.Config{WorkerCount: workerCount})
	return &securedCluster{SecuredCluster: cluster, t: t, client: cluster.NewClient(t, "admin")}
}

// runCommand returns standard output and standard error together.
func (c *securedCluster) runCommand(arguments ...string) (string, error) {
	command := clustertest.NewCommand(c.t, arguments...)
	command.Env = append(os.Environ(), "SHARDSTAT_TOKEN="+c.TokenByRole["admin"], "SHARDSTAT_CA_FILE="+c.CAFile,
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
	return clustertest.SendQuery(c.t, c.client, client.QueryRequest{SQL: sql, Snapshot: snapshot})
}

func (c *securedCluster) getTotals(snapshot string) []string {
	c.t.Helper()
	return clustertest.FormatRows(c.runQuery(totalsSQL, snapshot), " ")
}

func (c *securedCluster) readLogs() (logs string) {
	for _, node := range append(c.ListCoordinators(), c.ListWorkers()...) {
		logs += clustertest.ReadLog(c.t, c.Cluster, node.ID)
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
		written, err := c.NewClient(c.t, "admin", worker).WriteBatch(c.t.Context(), newKeyedBatch(index))
		require.NoError(c.t, err)
		batchIDs = append(batchIDs, written.Batch)
	}
	return batchIDs
}
