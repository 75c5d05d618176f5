package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

func TestBackupReplacesDamagedSharedFilesByDefault(t *testing.T) {
	t.Parallel()
	source, location := startCluster(t, 2), t.TempDir()
	source.createBills()
	source.backUp(location)
	for _, backUp := range []func(){
		func() { source.backUp(location) },
		func() {
			_, err := source.client.BackUp(t.Context(), client.BackupRequest{To: location})
			require.NoError(t, err)
		},
	} {
		for _, path := range listObjects(t, location) {
			if strings.Contains(path, "/extents/") && !strings.Contains(path, "/index.") {
				info, err := os.Stat(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, make([]byte, info.Size()), 0o600))
			}
		}
		backUp()
		target := startCluster(t, 2)
		target.requireSuccess("restore", "--from", location)
		require.Equal(t, source.getTotals(""), target.getTotals(""))
	}
}

func TestLocationTakesOnlyBackupsThatContinueItsLatest(t *testing.T) {
	t.Parallel()
	source, other, location := startCluster(t, 2), startCluster(t, 2), t.TempDir()
	source.createBills()
	latest := source.backUp(location)
	other.requireFailure("use another location", "backup", "--to", location)
	require.Contains(t, other.requireSuccess("restore", "--from", location), latest.Snapshot)
	other.backUp(location)
	source.requireFailure("use another location", "backup", "--to", location)
}

func TestRequestsDuringARestoreAreConflicts(t *testing.T) {
	t.Parallel()
	source, target, location := startCluster(t, 2), startCluster(t, 2), t.TempDir()
	source.createBills()
	answer := source.runQuery(totalsSQL, "")
	source.backUp(location)
	require.NoError(t, os.RemoveAll(filepath.Join(location, "extents")))
	target.requireFailure("is missing", "restore", "--from", location)

	requireConflict := func(_ any, err error) {
		t.Helper()
		require.Equal(t, "conflict", client.GetErrorCode(err), "error: %v", err)
		require.ErrorContains(t, err, "a restore is in progress")
	}
	requireConflict(target.client.WriteBatch(t.Context(), newKeyedBatch(5)))
	requireConflict(target.client.ListTables(t.Context()))
	requireConflict(target.client.ListLoads(t.Context(), "bills", ""))
	requireConflict(target.client.ListPins(t.Context()))
	requireConflict(target.client.GetReceipt(t.Context(), answer.Receipt))
	requireConflict(target.client.Query(t.Context(), client.QueryRequest{SQL: "SHOW TABLES"}))
	requireConflict(target.client.Query(t.Context(), client.QueryRequest{SQL: totalsSQL, Snapshot: answer.Snapshot}))
	require.Contains(t, target.requireSuccess("status"), "a restore is in progress")
}

func TestBackupSharesNothingWithAnotherHistoryOfItsCluster(t *testing.T) {
	t.Parallel()
	source, target, location := startCluster(t, 2), startCluster(t, 2), t.TempDir()
	source.createBills()
	source.backUp(location)
	// This manifest has the cluster's ID and its extent IDs, but a snapshot that the cluster never took. Its sizes mark its extents.
	backups, err := archive.Open(location)
	require.NoError(t, err)
	manifest, err := backups.FindManifest(t.Context(), 0)
	require.NoError(t, err)
	manifest.Snapshot.Time++
	for index := range manifest.Extents {
		manifest.Extents[index].FileBytes = 1 << 40
	}
	require.NoError(t, backups.PutManifest(t.Context(), manifest))

	require.Less(t, source.backUp(location).Bytes, int64(1<<40))
	target.requireSuccess("restore", "--from", location)
	require.Equal(t, source.getTotals(""), target.getTotals(""))

	manifest.Snapshot.ID *= 2
	require.NoError(t, backups.PutManifest(t.Context(), manifest))
	source.requireFailure("use another location", "backup", "--to", location)
}
