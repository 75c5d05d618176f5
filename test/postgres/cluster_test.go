package postgres

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// testCluster is a running cluster with TLS and tokens.
type testCluster struct {
	*clustertest.SecuredCluster
	client *client.Client
	// connectionString has an admin token, and readerConnectionString a read token.
	connectionString, readerConnectionString string
}

func startCluster(t testing.TB) *testCluster {
	return startConfiguredCluster(t, localcluster.Config{CoordinatorCount: 1})
}

func startConfiguredCluster(t testing.TB, config localcluster.Config) *testCluster {
	cluster := &testCluster{SecuredCluster: clustertest.StartSecured(t, config)}
	cluster.client = cluster.NewClient(t, "admin")

	host, port, err := net.SplitHostPort(cluster.ListCoordinators()[0].Postgres)
	require.NoError(t, err)
	prefix := fmt.Sprintf("host=%s port=%s user=analyst sslmode=verify-full sslrootcert=%s password=", host, port, cluster.CAFile)
	cluster.connectionString, cluster.readerConnectionString = prefix+cluster.TokenByRole["admin"], prefix+cluster.TokenByRole["read"]
	return cluster
}

// writeBatch writes a JSON array of records to the table "requests", in one shard of several.
func (c *testCluster) writeBatch(t testing.TB, records []byte) {
	_, err := c.client.WriteBatch(t.Context(), client.BatchRequest{
		Table: "requests", Shard: fmt.Sprint("shard", len(records)%5), ContentType: client.ContentTypeJSON, Body: records,
	})
	require.NoError(t, err)
}
