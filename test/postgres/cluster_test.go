package postgres

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/pki"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// testCluster is a running cluster with TLS and tokens.
type testCluster struct {
	*localcluster.Cluster
	client *client.Client
	// connectionString has an admin token, and readerConnectionString a read token.
	connectionString, readerConnectionString string
}

func startCluster(t testing.TB) *testCluster {
	directory := t.TempDir()
	require.NoError(t, pki.Create(directory, []string{"127.0.0.1"}, time.Hour))
	tokensPath, authorityPath := filepath.Join(directory, "tokens"), filepath.Join(directory, pki.AuthorityFile)
	adminToken, err := auth.CreateToken(tokensPath, auth.Admin, "admin")
	require.NoError(t, err)
	readerToken, err := auth.CreateToken(tokensPath, auth.Read, "reader")
	require.NoError(t, err)

	arguments := []string{"--tokens-file", tokensPath}
	cluster := &testCluster{Cluster: clustertest.Start(t, localcluster.Config{
		CoordinatorCount: 1, TLSDirectory: directory, WorkerArguments: arguments, CoordinatorArguments: arguments,
	})}
	cluster.client = clustertest.NewClient(t, client.Config{Token: adminToken, CAFile: authorityPath}, cluster.ListCoordinators()...)

	host, port, err := net.SplitHostPort(cluster.ListCoordinators()[0].Postgres)
	require.NoError(t, err)
	prefix := fmt.Sprintf("host=%s port=%s user=analyst sslmode=verify-full sslrootcert=%s password=", host, port, authorityPath)
	cluster.connectionString, cluster.readerConnectionString = prefix+adminToken, prefix+readerToken
	return cluster
}

// writeBatch writes a JSON array of records to the table "requests", in one shard of several.
func (c *testCluster) writeBatch(t testing.TB, records []byte) {
	_, err := c.client.WriteBatch(t.Context(), client.BatchRequest{
		Table: "requests", Shard: fmt.Sprint("shard", len(records)%5), ContentType: client.ContentTypeJSON, Body: records,
	})
	require.NoError(t, err)
}
