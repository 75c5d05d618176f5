package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// writeAges writes one batch to one shard of the table "usage", with a record of each age.
func writeAges(t *testing.T, api *client.Client, ages ...time.Duration) (extent string, err error) {
	body := "ts,size\n"
	for _, age := range ages {
		body += fmt.Sprintf("%s,1\n", time.Now().Add(-age).UTC().Format(time.RFC3339))
	}
	reply, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: "usage", Shard: "w0", ContentType: client.ContentTypeCSV, Body: []byte(body)})
	if err != nil {
		return "", err
	}
	extent, _, _ = strings.Cut(reply.Batch, ".")
	return extent, nil
}

func TestExpiryUndoAndPurge(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	cli := &commandLine{t: t, servers: cluster.ListCoordinators()[0].HTTP}
	api := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
	cli.requireSuccess("query", "CREATE TABLE usage (ts timestamptz, size bigint)")
	var extents []string
	for _, ages := range [][]time.Duration{{50 * day}, {40 * day, -70 * 365 * day}, {50 * day}, {45 * day, time.Hour}} {
		extent, err := writeAges(t, api, ages...)
		require.NoError(t, err)
		extents = append(extents, extent)
	}
	require.NotEqual(t, extents[1], extents[2], "a batch shares its extent with a record of the far future")
	_, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: "usage", Shard: "w0", ContentType: client.ContentTypeCSV, Body: []byte("size\n1\n")})
	require.NoError(t, err)

	const countSQL = "SELECT count(*) FROM usage"
	cli.requireOutput("expires 6 of 7 records", "retention", "--table=usage", "60s")
	cli.requireOutput("restores 6 records", "retention", "--table=usage", "60d")
	cli.requireSuccess("snapshot", "pin", "invoice")
	cli.requireOutput("expires 4 of 7 records", "retention", "--table=usage", "30d")
	require.Equal(t, "3", cli.queryRows(countSQL))
	cli.requireFailure("expired", "query", countSQL+" WHERE ts >= now() - interval '31 days'")
	_, err = writeAges(t, api, 0, 31*day)
	require.Equal(t, "expired", client.GetErrorCode(err))

	cli.requireOutput("purged 2 records in 1 extents", "purge", "--table=usage")
	cli.requireOutput("expires none of 3 records", "retention", "--table=usage", "unlimited")
	require.Equal(t, "7", cli.queryRows(countSQL, "--snapshot=invoice"))
	cli.requireSuccess("snapshot", "unpin", "invoice")
	waitUntil(t, "the purged extent is deleted", func() bool {
		files, err := filepath.Glob(filepath.Join(cluster.ListWorkers()[0].DataDir, "extents", extents[0]+"*"))
		return err == nil && len(files) == 0
	})

	cli.requireSuccess("query", "DROP TABLE usage")
	cli.requireOutput("usage", "undrop")
	cli.requireOutput("restored table usage", "undrop", "--table=usage")
	require.Equal(t, "3", cli.queryRows(countSQL))
	cli.requireSuccess("query", "DROP TABLE usage")
	cli.requireOutput("purged", "purge", "--table=usage")
	cli.requireFailure("purged", "undrop", "--table=usage")
	cli.requireOutput("confirmed by a majority", "status")

	log := clustertest.ReadLog(t, cluster, cluster.ListCoordinators()[0].ID)
	for _, action := range []string{`"set retention"`, "unpin", `"drop table"`, `"undrop table"`, "purge"} {
		require.Contains(t, log, "action="+action+" token=(none)")
	}
}
