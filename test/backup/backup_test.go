package backup

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// writeUntilStopped commits batches in the background.
func (c *securedCluster) writeUntilStopped() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group errgroup.Group
	group.Go(func() error {
		for seed := 1_000; ctx.Err() == nil; seed++ {
			request := newKeyedBatch(seed)
			request.Body = formatBills(seed, 10)
			if _, err := c.client.WriteBatch(c.t.Context(), request); err != nil {
				return err
			}
		}
		return nil
	})
	return func() {
		cancel()
		require.NoError(c.t, group.Wait())
	}
}

// checkRoundTrip restores an incremental backup, which was taken during ingest, onto another number of workers.
func checkRoundTrip(t *testing.T, location string, sourceWorkerCount, targetWorkerCount int) (logs string) {
	source, loadPath := startCluster(t, sourceWorkerCount), filepath.Join(t.TempDir(), "bills.csv")
	batchIDs := source.createBills()
	require.NoError(t, os.WriteFile(loadPath, formatBills(100, 100_000), 0o600))
	source.requireSuccess("ingest", "--table=bills", loadPath)
	source.requireSuccess("snapshot", "pin", "invoice")
	first := source.backUp(location)
	require.Equal(t, first.Bytes, first.WrittenBytes)

	source.requireSuccess("retract", "--table=bills", "--batch", batchIDs[0])
	source.runQuery("CREATE TABLE dropped (amount bigint)", "")
	source.runQuery("DROP TABLE dropped", "")
	stopWriting := source.writeUntilStopped()
	unpinned := source.runQuery(totalsSQL, "")
	second := source.backUp(location)
	stopWriting()
	lost := source.runQuery(totalsSQL, "")

	target := startCluster(t, targetWorkerCount)
	require.Contains(t, target.requireSuccess("restore", "--from", location), "restored snapshot "+second.Snapshot)
	require.Equal(t, source.getTotals(second.Snapshot), target.getTotals(""))
	for _, snapshot := range []string{"invoice", first.Snapshot, unpinned.Snapshot} {
		require.Equal(t, source.getTotals(snapshot), target.getTotals(snapshot))
	}
	require.Contains(t, target.requireSuccess("receipt", "verify", unpinned.Receipt), "matches")
	target.requireFailure("does not exist", "query", "--snapshot", lost.Snapshot, totalsSQL)
	target.requireSuccess("undrop", "--table=dropped")
	target.requireFailure("not empty", "restore", "--from", location)

	require.Contains(t, target.requireSuccess("ingest", "--table=bills", loadPath), "0 new records")
	repeated, err := target.client.WriteBatch(t.Context(), newKeyedBatch(1))
	require.NoError(t, err)
	require.Equal(t, client.BatchResponse{Batch: batchIDs[1], Records: 2_000, Duplicate: true}, *repeated)
	added, err := target.client.WriteBatch(t.Context(), newKeyedBatch(200))
	require.NoError(t, err)
	require.Greater(t, added.Batch, lost.Snapshot) // Both begin with a number of 16 digits.
	target.requireSuccess("retract", "--table=bills", "--batch", added.Batch)
	target.KillNode("w0")
	require.Equal(t, source.getTotals(second.Snapshot), target.getTotals(""))

	logs = source.readLogs() + target.readLogs()
	require.Regexp(t, `action\W+backup\W+token\W+`+adminName, logs)
	require.Regexp(t, `action\W+restore\W+token\W+`+adminName, logs)
	return logs
}

func TestRestoreFromADirectoryOntoFewerWorkers(t *testing.T) {
	t.Parallel()
	checkRoundTrip(t, filepath.Join(t.TempDir(), "backups"), 4, 2)
}

func TestBackupNeedsTheAdminRoleAndAValidLocation(t *testing.T) {
	t.Parallel()
	cluster, location := startCluster(t, 2), t.TempDir()
	cluster.requireFailure("admin", "backup", "--to", location, "--token", cluster.TokenByRole["write"])
	cluster.requireFailure("admin", "restore", "--from", location, "--token", cluster.TokenByRole["write"])
	cluster.requireFailure("no complete backup", "restore", "--from", location)
	for _, invalid := range []string{"s3://key:secret@bucket/prefix", "ftp://key:secret@127.0.0.1/"} {
		require.NotContains(t, cluster.requireFailure("the location is", "backup", "--to", invalid), "secret")
	}
	require.NotContains(t, cluster.readLogs(), "secret")
	cluster.createBills()
}

func TestWorkerFailuresCostOnlyTime(t *testing.T) {
	t.Parallel()
	source, target, location := startCluster(t, 3), startCluster(t, 3), t.TempDir()
	source.createBills()
	expected := source.getTotals("")
	source.PauseNode("w1")
	first := source.backUp(location)
	source.KillNode("w1")
	second := source.backUp(location)
	require.Less(t, second.WrittenBytes, first.WrittenBytes/4)

	target.KillNode("w0")
	target.requireSuccess("restore", "--from", location, "--snapshot", first.Snapshot)
	target.KillNode("w1")
	require.Equal(t, expected, target.getTotals(""))
}

func listObjects(t *testing.T, location string) []string {
	metadata, err := filepath.Glob(filepath.Join(location, "[cm]*", "*"))
	require.NoError(t, err)
	data, err := filepath.Glob(filepath.Join(location, "extents", "*", "*"))
	require.NoError(t, err)
	return slices.Concat(metadata, data)
}

// damageObject inverts every 16th byte, which no record of a log survives.
func damageObject(t *testing.T, path string) (original []byte) {
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	damaged := slices.Clone(original)
	for offset := 0; offset < len(damaged); offset += 16 {
		damaged[offset] ^= 0xff
	}
	require.NoError(t, os.WriteFile(path, damaged, 0o600))
	return original
}

func TestLostObjectsAreNamedAndTheRestoreCanBeRepeated(t *testing.T) {
	t.Parallel()
	source, location := startCluster(t, 2), t.TempDir()
	source.createBills()
	source.backUp(location)
	objects, target := listObjects(t, location), startCluster(t, 2)
	require.GreaterOrEqual(t, len(objects), 6)
	// A worker keeps the files that it has fetched, so each attempt starts on empty disks.
	wipeWorkers := func() {
		for _, worker := range target.ListWorkers() {
			target.KillNode(worker.ID)
			require.NoError(t, os.RemoveAll(worker.DataDir))
			clustertest.RestartNodes(t, target.Cluster, worker.ID)
		}
	}
	for _, path := range objects {
		wipeWorkers()
		original := damageObject(t, path)
		target.requireFailure(path+" is damaged", "restore", "--from", location)
		if !strings.Contains(path, "/manifests/") {
			require.NoError(t, os.Remove(path))
			target.requireFailure(path+" is missing", "restore", "--from", location)
			target.requireFailure("restore is in progress or was interrupted", "query", totalsSQL)
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}

	for _, path := range objects {
		if strings.Contains(path, "/extents/") && !strings.Contains(path, "/index.") {
			damageObject(t, path)
		}
	}
	source.backUp(location, "--verify-all")
	target.requireSuccess("restore", "--from", location)
	require.Equal(t, source.getTotals(""), target.getTotals(""))
}
