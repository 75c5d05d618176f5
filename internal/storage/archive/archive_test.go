package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

const testExtent = 7

// fakeCatalog has no restore in progress while currentAttempt is 0.
type fakeCatalog struct{ currentAttempt atomic.Uint64 }

func (*fakeCatalog) RunRestoreRequest(serve func() error) error { return serve() }

// getAttemptToken returns snapshot.NoToken for attempt 1, which stands for that of an earlier release.
func getAttemptToken(attempt uint64) snapshot.Token { return snapshot.Token(0x101 * (attempt - 1)) }

func (c *fakeCatalog) CheckRestoreAttempt(_ context.Context, attempt catalog.Revision) (*catalog.RestoreTokens, error) {
	if uint64(attempt) != c.currentAttempt.Load() {
		return nil, errSuperseded
	}
	tokens := &catalog.RestoreTokens{Current: getAttemptToken(uint64(attempt))}
	for failed := uint64(1); failed < uint64(attempt); failed++ {
		tokens.Failed = append(tokens.Failed, getAttemptToken(failed))
	}
	return tokens, nil
}

// restoredToken is the token that tests pass when they call restoreExtent directly.
const restoredToken snapshot.Token = 0xa1

// failedTokens makes the copies of openStoreWithLabels those of a failed attempt.
var failedTokens = []snapshot.Token{snapshot.NoToken}

func openStore(t *testing.T, fs vfs.FS) *store.Store {
	opened, err := store.Open(store.Config{FS: fs, Directory: "data", Policy: storetest.SmallPolicy, OnDamage: func(snapshot.ExtentID) {}})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// openStoreWithLabels returns a store whose testExtent has one batch per label.
func openStoreWithLabels(t *testing.T, fs vfs.FS, labels []int) *store.Store {
	source, group := openStore(t, fs), &store.Group{Extent: testExtent}
	for _, label := range labels {
		group.Batches = append(group.Batches, batch.Encode(storetest.NewBatch(label, time.Unix(0, 0))))
	}
	require.NoError(t, source.Append(t.Context(), group))
	return source
}

// backUpLabels writes testExtent with one batch per label to location.
func backUpLabels(t *testing.T, location string, labels ...int) Extent {
	source := openStoreWithLabels(t, vfstest.NewMemory(), labels)
	target, err := Open(location)
	require.NoError(t, err)
	batches := snapshot.BatchRange{Extent: testExtent, Span: snapshot.Span{End: snapshot.Sequence(len(labels))}}
	reply, err := target.backUpExtent(t.Context(), source, &BackupRequest{Batches: batches})
	require.NoError(t, err)
	return reply.Extent
}

func TestSupersededRestoreChangesNoCopy(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, mux, target, checker := simnet.New(1), new(rpc.Mux), openStore(t, vfstest.NewMemory()), new(fakeCatalog)
		defer network.Close()
		Register(mux, target, checker)
		transport := network.Listen("worker", mux)
		restoreExtent := func(attempt catalog.Revision, extent Extent) error {
			_, err := RestoreProcedure.Call(t.Context(), transport, rpc.Peer{Name: "worker"}, &RestoreRequest{Location: location, Extent: extent, Attempt: attempt})
			return err
		}
		older, newer := backUpLabels(t, location, 1), backUpLabels(t, location, 1, 2)
		checker.currentAttempt.Store(2)
		require.Error(t, restoreExtent(1, older))
		require.Empty(t, target.ListCopies())
		require.NoError(t, restoreExtent(2, newer))
		for _, currentAttempt := range []uint64{2, 0} {
			checker.currentAttempt.Store(currentAttempt)
			require.Equal(t, errcode.Conflict, errcode.Get(restoreExtent(1, older)))
			labels, err := storetest.ReadLabels(target, newer.Batches.WithToken(getAttemptToken(2)))
			require.NoError(t, err)
			require.Equal(t, storetest.ListLabels(1, 2), labels)
		}
		checker.currentAttempt.Store(3)
		require.NoError(t, restoreExtent(3, older))
		require.Equal(t, []snapshot.ExtentIdentity{{Extent: testExtent, Token: getAttemptToken(3)}}, target.ListCopies())
	})
}

func TestLaterRestoreCancelsAndAwaitsTheEarlierOne(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		checker, earlierResult := new(fakeCatalog), make(chan error, 1)
		fence, hasEarlierEnded := newRestoreFence(checker), false
		checker.currentAttempt.Store(1)
		go func() {
			earlierResult <- fence.runRequest(t.Context(), &RestoreRequest{Attempt: 1}, func(ctx context.Context, _ *catalog.RestoreTokens) error {
				<-ctx.Done()
				time.Sleep(time.Second)
				hasEarlierEnded = true
				return ctx.Err()
			})
		}()
		synctest.Wait()
		checker.currentAttempt.Store(2)
		callCount := 0
		for range 2 {
			require.NoError(t, fence.runRequest(t.Context(), &RestoreRequest{Attempt: 2}, func(context.Context, *catalog.RestoreTokens) error {
				require.True(t, hasEarlierEnded)
				callCount++
				return nil
			}))
		}
		require.Equal(t, 1, callCount, "a repeated request leaves the complete copy alone")
		require.ErrorIs(t, <-earlierResult, errSuperseded)
	})
}

func TestLatestBackupIsFoundAfterTheTimeWasReset(t *testing.T) {
	target, err := Open(t.TempDir())
	require.NoError(t, err)
	// The backup of snapshot 2 is slow, and ends last.
	for _, taken := range []catalog.Snapshot{{ID: 1, Time: 9_000_000}, {ID: 3, Time: 2_000_000}, {ID: 2, Time: 1_000_000}} {
		require.NoError(t, target.PutManifest(t.Context(), &Manifest{Snapshot: taken}))
	}
	latest, err := target.FindManifest(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, catalog.Snapshot{ID: 3, Time: 2_000_000}, latest.Snapshot)
}

// hungFS blocks the creation of files until released is closed.
type hungFS struct {
	vfs.FS
	released <-chan struct{}
}

func (f hungFS) Create(name string) (vfs.File, error) {
	<-f.released
	return f.FS.Create(name)
}

func TestCallOfAWorkerWithAHungDiskEnds(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		target, err := store.Open(store.Config{FS: hungFS{vfstest.NewMemory(), ctx.Done()}, Directory: "data", OnDamage: func(snapshot.ExtentID) {}})
		require.NoError(t, err)
		network, mux, checker, worker := simnet.New(1), new(rpc.Mux), new(fakeCatalog), rpc.Peer{Name: "worker"}
		defer network.Close()
		defer target.Close()
		defer synctest.Wait()
		defer cancel()
		go target.MonitorDisk(ctx, "data")
		checker.currentAttempt.Store(1)
		Register(mux, target, checker)
		transport := network.Listen(worker.Name, mux)
		err = liveness.NewDetector(transport, PingMethod).RunWhileAlive(ctx, worker, func(ctx context.Context) error {
			_, err := RestoreProcedure.Call(ctx, transport, worker, &RestoreRequest{Location: location, Extent: backUpLabels(t, location, 1), Attempt: 1})
			return err
		})
		require.Equal(t, errcode.Unreachable, errcode.Get(err), "error: %v", err)
	})
}

func TestRestoreReplacesALogOfAnotherBackupWithTheSameLastRecords(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		labels := []int{102, 1, 2, 3, 4, 5, 6, 7, 8}
		extent, target := backUpLabels(t, location, labels...), openStoreWithLabels(t, vfstest.NewMemory(), append([]int{105}, labels[1:]...))
		source, err := Open(location)
		require.NoError(t, err)
		files, err := source.readIndex(t.Context(), &extent)
		require.NoError(t, err)
		localFiles, err := target.ListFiles(t.Context(), &store.FileListRequest{Identity: snapshot.ExtentIdentity{Extent: testExtent}})
		require.NoError(t, err)
		require.Equal(t, []store.FileSummary{files[0].Summary}, localFiles)

		require.NoError(t, source.restoreExtent(t.Context(), target, extent.Batches.WithToken(restoredToken), files, failedTokens))
		restored, err := storetest.ReadLabels(target, extent.Batches.WithToken(restoredToken))
		require.NoError(t, err)
		require.ElementsMatch(t, storetest.ListLabels(labels...), restored)
	})
}

func TestRestoreReplacesFilesOfAnotherBackupAfterADiskError(t *testing.T) {
	for _, failingOperation := range []vfstest.Operation{vfstest.OperationRemove, vfstest.OperationRead} {
		t.Run(string(failingOperation), func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				fs := vfstest.NewMemory()
				extent, target := backUpLabels(t, location, 1), openStoreWithLabels(t, fs, []int{2})
				source, err := Open(location)
				require.NoError(t, err)
				files, err := source.readIndex(t.Context(), &extent)
				require.NoError(t, err)
				synctest.Wait()
				var hasFailed atomic.Bool
				fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
					if operation == failingOperation && strings.HasSuffix(name, ".log") && !hasFailed.Swap(true) {
						return syscall.EIO
					}
					return nil
				})
				if failingOperation == vfstest.OperationRemove {
					require.ErrorIs(t, source.restoreExtent(t.Context(), target, extent.Batches.WithToken(restoredToken), files, failedTokens), syscall.EIO)
				}
				require.NoError(t, source.restoreExtent(t.Context(), target, extent.Batches.WithToken(restoredToken), files, failedTokens))
				require.True(t, hasFailed.Load())
				restored, err := storetest.ReadLabels(target, extent.Batches.WithToken(restoredToken))
				require.NoError(t, err)
				require.Equal(t, storetest.ListLabels(1), restored)
			})
		})
	}
}

func TestCleanupDeletesOnlyUnusedCopiesOfEarlierAttempts(t *testing.T) {
	const requestAttempt, downloadPath = 3, "data/7-0-1.segment.0-0.partial"
	for name, test := range map[string]struct {
		token          snapshot.Token
		currentAttempt uint64
		keptExtents    []snapshot.ExtentID
		isDeleted      bool
	}{
		"unused copy":                  {token: getAttemptToken(2), currentAttempt: 3, isDeleted: true},
		"unused copy of release 0.2.0": {token: getAttemptToken(1), currentAttempt: 3, isDeleted: true},
		"kept copy":                    {token: getAttemptToken(2), currentAttempt: 3, keptExtents: []snapshot.ExtentID{testExtent}},
		"copy from no backup":          {token: restoredToken, currentAttempt: 3},
		"late request of the attempt":  {token: getAttemptToken(3), currentAttempt: 3},
		"superseded attempt":           {token: getAttemptToken(4), currentAttempt: 4},
		"finished restore":             {token: getAttemptToken(4)},
	} {
		t.Run(name, func(t *testing.T) {
			location := t.TempDir()
			clocktest.RunInBubble(t, func(t *testing.T) {
				source, err := Open(location)
				require.NoError(t, err)
				require.NoError(t, source.PutManifest(t.Context(), &Manifest{Snapshot: catalog.Snapshot{ID: 1}}))
				fs, checker := vfstest.NewMemory(), new(fakeCatalog)
				openStoreWithLabels(t, fs, []int{1})
				synctest.Wait()
				fs = fs.Clone()
				require.NoError(t, vfs.WriteFile(fs, downloadPath, nil))
				target := openStore(t, fs)
				identity := snapshot.ExtentIdentity{Extent: testExtent, Token: test.token}
				require.NoError(t, target.AssignToken(t.Context(), snapshot.ExtentIdentity{Extent: testExtent}, test.token))
				checker.currentAttempt.Store(test.currentAttempt)
				request := &CleanupRequest{Attempt: requestAttempt, KeptExtents: test.keptExtents, Location: location, Snapshot: 1}
				err = deleteUnusedCopies(t.Context(), target, newRestoreFence(checker), request)
				require.Equal(t, test.currentAttempt == requestAttempt, err == nil, "error: %v", err)
				_, downloadErr := fs.ReadFile(strings.Replace(downloadPath, "7-", fmt.Sprintf("7-%016x-", test.token), 1))
				require.Equal(t, test.isDeleted, downloadErr != nil)
				_, err = storetest.ReadLabels(target, identity.GetPrefix(1))
				require.Equal(t, test.isDeleted, err != nil, "error: %v", err)
			})
		})
	}
}

func TestLaterRestoreAwaitsADeletionOfTheEarlierOne(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		checker, deletionResult := new(fakeCatalog), make(chan error, 1)
		fence, hasDeletionEnded := newRestoreFence(checker), false
		checker.currentAttempt.Store(1)
		go func() {
			deletionResult <- fence.runDeletion(t.Context(), 1, 0, func(ctx context.Context) {
				<-ctx.Done()
				time.Sleep(time.Second)
				hasDeletionEnded = true
			})
		}()
		synctest.Wait()
		checker.currentAttempt.Store(2)
		require.NoError(t, fence.runRequest(t.Context(), &RestoreRequest{Attempt: 2}, func(context.Context, *catalog.RestoreTokens) error {
			require.True(t, hasDeletionEnded)
			return nil
		}))
		require.NoError(t, <-deletionResult)
		require.NoError(t, fence.runDeletion(t.Context(), 2, 0, func(context.Context) { t.Error("attempt 2 deleted its own copy") }))
	})
}

func TestRepeatedRestoreKeepsAMergedCopyOfALostObject(t *testing.T) {
	location := t.TempDir()
	clocktest.RunInBubble(t, func(t *testing.T) {
		extent, target := backUpLabels(t, location, 1), openStore(t, vfstest.NewMemory())
		source, err := Open(location)
		require.NoError(t, err)
		files, err := source.readIndex(t.Context(), &extent)
		require.NoError(t, err)
		require.True(t, files[0].Summary.IsLog(), "the restore must convert the file, so that it differs from the object")
		require.NoError(t, source.restoreExtent(t.Context(), target, extent.Batches.WithToken(restoredToken), files, failedTokens))
		require.NoError(t, os.Remove(filepath.Join(location, files[0].Object.formatName(files[0].formatStem()))))
		require.ErrorContains(t, source.restoreExtent(t.Context(), target, extent.Batches.WithToken(restoredToken+2), files, []snapshot.Token{restoredToken}), "is missing")
		labels, err := storetest.ReadLabels(target, extent.Batches.WithToken(restoredToken))
		require.NoError(t, err)
		require.Equal(t, storetest.ListLabels(1), labels)
	})
}

func TestRestoreQuarantinesACopyThatNoFailedAttemptHasFetched(t *testing.T) {
	for _, labels := range [][]int{{1}, {1, 2}} {
		location := t.TempDir()
		clocktest.RunInBubble(t, func(t *testing.T) {
			extent, target := backUpLabels(t, location, 1), openStoreWithLabels(t, vfstest.NewMemory(), labels)
			source, err := Open(location)
			require.NoError(t, err)
			files, err := source.readIndex(t.Context(), &extent)
			require.NoError(t, err)
			require.NoError(t, source.restoreExtent(t.Context(), target, extent.Batches.WithToken(restoredToken), files, nil))

			// The catalog from before the restore returns.
			original := snapshot.ExtentIdentity{Extent: testExtent}.GetPrefix(snapshot.Sequence(len(labels)))
			require.NoError(t, target.Repair(t.Context(), original, nil))
			actual, err := storetest.ReadLabels(target, original)
			require.NoError(t, err)
			require.Equal(t, storetest.ListLabels(labels...), actual)
		})
	}
}
