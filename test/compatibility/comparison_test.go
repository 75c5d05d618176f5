package compatibility

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// forgedBatches is the whole of an extent of the fixture of release 0.1.0. Its copies are on w0 and w1.
var forgedBatches = snapshot.ExtentIdentity{Extent: 2}.GetPrefix(1)

// forgeCopy replaces the stopped worker's copy of forgedBatches with one that has no token, equal counts and times, and other values.
func forgeCopy(t *testing.T, directory, worker string) {
	source, err := store.Open(store.Config{FS: vfs.OS, Directory: filepath.Join(extractArchive(t, "testdata/0.1.0.tar.zst"), "w1", "extents")})
	require.NoError(t, err)
	defer source.Close()
	target, err := store.Open(store.Config{FS: vfs.OS, Directory: filepath.Join(directory, worker, "extents")})
	require.NoError(t, err)
	defer target.Close()
	existing, _ := target.FindIdentity(forgedBatches.Extent)
	require.NoError(t, target.Delete(t.Context(), existing))
	require.NoError(t, storetest.ForgeCopy(t.Context(), source, target, forgedBatches, snapshot.NoToken))
}

func startFixture(t *testing.T, directory string) *openedFixture {
	fixture := &openedFixture{cluster: clustertest.Start(t, localcluster.Config{Directory: directory, WorkerCount: workerCount})}
	fixture.client = clustertest.NewClient(t, client.Config{}, fixture.cluster.ListCoordinators()...)
	readJSON(t, filepath.Join(directory, identifiersFile), &fixture.identifiers)
	return fixture
}

func (f *openedFixture) requireAllRecords(t *testing.T) {
	t.Helper()
	f.requireSummary(t, "", indexedRows, fileRows, producerRows, tailRows)
}

func (f *openedFixture) requireDispute(t *testing.T, message string) {
	t.Helper()
	_, queryErr := f.client.Query(t.Context(), client.QueryRequest{SQL: summarySQL})
	_, backupErr := f.client.BackUp(t.Context(), client.BackupRequest{To: t.TempDir()})
	for _, err := range []error{queryErr, backupErr} {
		require.Equal(t, "conflict", client.GetErrorCode(err), "error: %v", err)
		require.ErrorContains(t, err, "shardstat upgrade choose-copy")
		require.ErrorContains(t, err, message)
	}
}

// waitUntilReplicated waits until every extent has two complete copies.
func (f *openedFixture) waitUntilReplicated(t *testing.T) {
	clustertest.WaitForStatus(t, f.client, func(status *client.Status) bool { return status.UnderReplicatedExtents+status.RunningRepairs == 0 })
}

// requireRepairOfForgedCopy checks that w0, which has had a forged copy, comes to answer correctly by itself.
func (f *openedFixture) requireRepairOfForgedCopy(t *testing.T, directory string) {
	f.requireAllRecords(t)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "w0/extents/quarantine.*.2-*")) // The pattern is valid.
		return len(paths) > 0
	}, time.Minute, 20*time.Millisecond)
	f.waitUntilReplicated(t)
	f.cluster.KillNode("w1")
	f.requireAllRecords(t)
}

func TestDifferentCopiesOfRelease010AreRefusedUntilOneIsChosen(t *testing.T) {
	directory := extractArchive(t, "testdata/0.1.0.tar.zst")
	forgeCopy(t, directory, "w0")
	fixture := startFixture(t, directory)
	fixture.requireDispute(t, "worker w0 has")
	_, err := fixture.client.ChooseCopies(t.Context(), "w2", "")
	require.Equal(t, "not_found", client.GetErrorCode(err), "error: %v", err)
	chosen, err := fixture.client.ChooseCopies(t.Context(), "w1", "2")
	require.NoError(t, err)
	require.Equal(t, []string{"2"}, chosen.Extents)
	fixture.requireRepairOfForgedCopy(t, directory)
}

func TestDirectoryOfAnotherHistoryIsRepairedAfterTheUpgrade(t *testing.T) {
	directory := extractArchive(t, "testdata/0.1.0.tar.zst")
	fixture := startFixture(t, directory)
	fixture.waitUntilReplicated(t)
	fixture.cluster.Kill()
	// The directories of w0 and w2 return to release 0.1.0. Only the forged copy needs a repair.
	replaceDirectories(t, directory, "w0", "w2")
	forgeCopy(t, directory, "w0")
	startFixture(t, directory).requireRepairOfForgedCopy(t, directory)
	require.Equal(t, requireFiles(t, filepath.Join(directory, "w0/extents/quarantine.*.2-*")), requireFiles(t, filepath.Join(directory, "w*/extents/quarantine.*")))
}

// The workers may have been restored from another cluster's backup since, so only an administrator can tell that the copies are right.
func TestCoordinatorsFromBeforeTheUpgradeNeedAChoice(t *testing.T) {
	directory := extractArchive(t, "testdata/0.1.0.tar.zst")
	fixture := startFixture(t, directory)
	fixture.waitUntilReplicated(t)
	tokenNamePattern := regexp.MustCompile(`^\d+-[0-9a-f]{16}-.*\.(log|segment)$`)
	haveAllCopiesTokens := func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "w*/extents/[0-9]*")) // The pattern is valid.
		return len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool { return !tokenNamePattern.MatchString(filepath.Base(path)) })
	}
	require.Eventually(t, haveAllCopiesTokens, time.Minute, 20*time.Millisecond)
	fixture.cluster.Stop()
	var coordinators []string
	for _, node := range fixture.cluster.ListCoordinators() {
		coordinators = append(coordinators, node.ID)
	}
	replaceDirectories(t, directory, coordinators...)
	fixture = startFixture(t, directory)
	fixture.requireDispute(t, "upgraded with a catalog")
	var chosenExtents []string
	require.Eventually(t, func() bool { // w0 has a copy of each extent, and may still be reading some.
		if chosen, err := fixture.client.ChooseCopies(t.Context(), "w0", ""); err == nil {
			chosenExtents = append(chosenExtents, chosen.Extents...)
		}
		return len(chosenExtents) == 3
	}, time.Minute, 20*time.Millisecond)
	fixture.requireAllRecords(t)
}

// replaceDirectories gives the stopped nodes their directories of release 0.1.0.
func replaceDirectories(t *testing.T, directory string, nodes ...string) {
	original := extractArchive(t, "testdata/0.1.0.tar.zst")
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, node)))
		require.NoError(t, os.Rename(filepath.Join(original, node), filepath.Join(directory, node)))
	}
}

func TestEveryFixtureAnswersWithoutTheDirectoryOfOneWorker(t *testing.T) {
	for _, path := range requireFiles(t, "testdata/*.tar.zst") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractArchive(t, path)
			require.NoError(t, os.RemoveAll(filepath.Join(directory, "w0")))
			startFixture(t, directory).requireAllRecords(t)
		})
	}
}

// The worker with the right copy first starts without its volume, so the catalog confirms the other copy alone.
func TestCopyThatReturnsBeforeItsRepairContradictsASingleWitness(t *testing.T) {
	directory := extractArchive(t, "testdata/0.1.0.tar.zst")
	for _, worker := range []string{"w0", "w1"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, worker, "extents")))
	}
	fixture := startFixture(t, directory)
	for _, worker := range []string{"w0", "w1"} {
		require.Eventually(t, func() bool {
			return strings.Contains(clustertest.ReadLog(t, fixture.cluster, worker), `msg="repair failed" node=`+worker+" extent=2")
		}, time.Minute, 20*time.Millisecond)
		fixture.cluster.KillNode(worker)
	}
	replaceDirectories(t, directory, "w0", "w1")
	forgeCopy(t, directory, "w0")
	clustertest.RestartNodes(t, fixture.cluster, "w0")
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "w0/extents/2-????????????????-*")) // The pattern is valid.
		return len(paths) > 0
	}, time.Minute, 20*time.Millisecond)
	clustertest.RestartNodes(t, fixture.cluster, "w1")
	require.Eventually(t, func() bool {
		_, err := fixture.client.Query(t.Context(), client.QueryRequest{SQL: summarySQL})
		return client.GetErrorCode(err) == "conflict"
	}, 20*time.Second, 20*time.Millisecond)
	fixture.requireDispute(t, "worker w1 has")
}
