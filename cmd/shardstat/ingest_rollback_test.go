package main

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
)

// rolledBackCluster lists no load of lostPath.
type rolledBackCluster struct {
	loader.Cluster
	lostPath string
}

func (c rolledBackCluster) ListLoads(ctx context.Context, table, idPrefix string) ([]client.Load, error) {
	loads, err := c.Cluster.ListLoads(ctx, table, idPrefix)
	return slices.DeleteFunc(loads, func(load client.Load) bool { return strings.HasSuffix(load.Name, c.lostPath) }), err
}

func TestIngestFailsIfARollbackLosesAFinishedFile(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", createTimedTable)
	cluster, err := client.New(client.Config{Servers: strings.Split(cli.servers, ",")})
	require.NoError(t, err)
	defer cluster.Close()
	paths := []string{writeTestFile(t, timedCSVHeader+"1709287200,5,/a\n"), writeTestFile(t, timedCSVHeader+"1709373600,7,/b\n")}
	files := loader.New(loader.Config{Cluster: rolledBackCluster{Cluster: cluster, lostPath: paths[0]}, Table: "t"})
	err = loadFiles(t.Context(), files, paths, 1, newProgressPrinter(io.Discard))
	require.ErrorContains(t, err, paths[0]+": the catalog has lost commits")
	require.NotContains(t, err.Error(), paths[1])
}
