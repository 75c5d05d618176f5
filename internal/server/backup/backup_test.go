package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/archive"
)

// redirectingTransport replaces the Location of each archive.BackupRequest, as another mount on the worker would.
type redirectingTransport struct {
	rpc.Transport
	location string
	// exceptWorker names a worker whose requests stay unchanged, or is empty.
	exceptWorker string
}

func (r redirectingTransport) Call(ctx context.Context, peer rpc.Peer, lane rpc.Lane, method rpc.Method, encoded []byte) ([]byte, error) {
	if method == archive.BackupProcedure.Method && peer.Name != r.exceptWorker {
		var request archive.BackupRequest
		if err := wire.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		request.Location = r.location
		encoded = wire.Marshal(&request)
	}
	return r.Transport.Call(ctx, peer, lane, method, encoded)
}

func TestBackupFailsIfAWorkerSeesAnotherDirectory(t *testing.T) {
	location, emptyDirectory, staleCopy := t.TempDir(), t.TempDir(), t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		source := startCluster(t, "a", "b")
		source.writeExtents(2)
		_, err := source.BackUp(t.Context(), location, true)
		require.NoError(t, err)
		require.NoError(t, os.CopyFS(staleCopy, os.DirFS(location)))
		for _, directory := range []string{emptyDirectory, staleCopy} {
			manager := NewManager(source.catalog, redirectingTransport{Transport: source.transport, location: directory}, source.logger)
			_, err = manager.BackUp(t.Context(), location, true)
			require.ErrorContains(t, err, "do not share the location")
		}
		entries, err := os.ReadDir(emptyDirectory)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}

func TestBackupUsesTheOtherCopyIfAWorkerSeesAnotherDirectory(t *testing.T) {
	for _, mountedWorker := range []string{"w0", "w1"} {
		location, emptyDirectory := t.TempDir(), t.TempDir()
		clocktest.RunInBubble(t, func(t *testing.T) {
			source := startCluster(t, "a", "b")
			source.writeExtents(2)
			transport := redirectingTransport{Transport: source.transport, location: emptyDirectory, exceptWorker: mountedWorker}
			_, err := NewManager(source.catalog, transport, source.logger).BackUp(t.Context(), location, true)
			require.NoError(t, err)
			require.Equal(t, 2, startCluster(t, "a", "b").requireRestore(location)["w0"])
		})
	}
}

func TestBackupWaitsForTheOtherCopyIfAWorkerSeesAnotherDirectory(t *testing.T) {
	// Consecutive rounds use different copies.
	for _, downtime := range []time.Duration{3 * maxDiskStall, 3*maxDiskStall + roundDelay, 3*maxDiskStall + 2*roundDelay} {
		location, emptyDirectory := t.TempDir(), t.TempDir()
		clocktest.RunInBubble(t, func(t *testing.T) {
			source := startCluster(t, "a", "b")
			source.writeExtents(2)
			source.Network.Partition([]string{"w1"}, []string{"c0", "w0"})
			waitUntil(t, func() bool {
				_, _, err := source.planReplicaPairs()
				return errors.Is(err, errTooFewWorkers)
			})
			defer time.AfterFunc(downtime, source.Network.Heal).Stop()
			transport := redirectingTransport{Transport: source.transport, location: emptyDirectory, exceptWorker: "w1"}
			_, err := NewManager(source.catalog, transport, source.logger).BackUp(t.Context(), location, true)
			require.NoError(t, err)
		})
	}
}

func TestBackupIsRetryableIfTheCoordinatorCannotListCopies(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		job := &backupJob{Manager: startCluster(t).Manager}
		err := job.writeExtents(t.Context(), make([]state.RetainedExtent, 1), nil)
		require.Equal(t, errcode.CatalogUnavailable, errcode.Get(err), "error: %v", err)
	})
}

func TestCopiesOfAnotherHistoryAreNotBackedUp(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		source := startCluster(t, "a", "b")
		source.writeExtents(1)
		source.replaceTokens("-00000000000000a1")
		_, err := source.BackUp(t.Context(), location, false)
		require.ErrorContains(t, err, "extent")
	})
}

func TestBackupSharesNoFileWithOneFromBeforeTheConfirmationOfAnExtent(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		source := startCluster(t, "a", "b")
		source.writeExtents(2)
		_, err := source.BackUp(t.Context(), location, false)
		require.NoError(t, err)
		export, err := source.catalog.OpenExport(t.Context())
		require.NoError(t, err)
		defer export.Close()
		export.Extents[0].ConfirmedAt, export.Extents[1].ConfirmedAt = 1, catalog.Revision(export.Snapshot.ID)
		target, err := archive.Open(location)
		require.NoError(t, err)
		shared, err := (&backupJob{Manager: source.Manager, target: target}).listPreviousExtents(t.Context(), export.Extents)
		require.NoError(t, err)
		require.Equal(t, []snapshot.ExtentID{export.Extents[0].Extent}, slices.Collect(maps.Keys(shared)))
	})
}
