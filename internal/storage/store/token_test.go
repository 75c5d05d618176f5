package store_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// history is the contents of testExtent in one history. All histories have the same record counts and times.
type history struct {
	token      snapshot.Token
	firstLabel int
}

const historyBatchCount = 30

var (
	firstHistory     = history{token: 0xa1, firstLabel: 0}
	secondHistory    = history{token: 0xb1, firstLabel: 300}
	tokenlessHistory = history{token: snapshot.NoToken, firstLabel: 600}
)

func (h history) getIdentity() snapshot.ExtentIdentity {
	return snapshot.ExtentIdentity{Extent: testExtent, Token: h.token}
}

func (h history) getBatches() snapshot.BatchRange {
	return h.getIdentity().GetPrefix(historyBatchCount)
}

// openStore returns a store whose copy has both segments and a log.
func (h history) openStore(t *testing.T) *fixture {
	f := openFixture(t, vfstest.NewMemory())
	for sequence := range snapshot.Sequence(historyBatchCount) {
		encoded := batch.Encode(storetest.NewBatch(h.firstLabel+int(sequence), time.Unix(0, 0)))
		require.NoError(t, f.Append(t.Context(), &store.Group{Extent: testExtent, Token: h.token, Start: sequence, Batches: [][]byte{encoded}}))
		if sequence%10 == 5 {
			advanceTime(time.Minute)
		}
	}
	synctest.Wait()
	require.Contains(t, f.listFiles(), ".segment")
	require.Contains(t, f.listFiles(), ".log")
	return f
}

// readBatches reports whether f has all batches of h. It fails the test if f returns any others.
func (h history) readBatches(f *fixture) (isComplete bool) {
	f.t.Helper()
	isComplete = true
	for sequence := range historyBatchCount {
		batches := newRange(sequence, sequence+1)
		batches.Token = h.token
		if labels, err := storetest.ReadLabels(f.Store, batches); err == nil {
			require.Equal(f.t, storetest.ListLabels(h.firstLabel+sequence), labels)
		} else {
			require.Equal(f.t, errcode.ShardUnavailable, errcode.Get(err))
			isComplete = false
		}
	}
	return isComplete
}

func TestCopyWithAnotherTokenServesNothing(t *testing.T) {
	for _, stored := range []history{firstHistory, tokenlessHistory} {
		runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
			ctx, f := t.Context(), openFixture(t, stored.openStore(t).fs.Crash(random))
			batches, identity := secondHistory.getBatches(), secondHistory.getIdentity()
			files, err := f.ListFiles(ctx, &store.FileListRequest{Identity: stored.getIdentity()})
			require.NoError(t, err)
			_, acquireErr := f.Acquire(ctx, []snapshot.BatchRange{batches})
			_, listErr := f.ListFiles(ctx, &store.FileListRequest{Identity: identity})
			_, chunkErr := f.ReadChunk(ctx, &store.ChunkRequest{File: files[0].Range, Token: identity.Token, Size: 1})
			_, mergeErr := f.ListMergedFiles(ctx, identity)
			_, exportErr := f.ExportFiles(ctx, batches, nil, func(store.FileSummary, vfs.Reader) error { return nil })
			for _, err := range []error{acquireErr, listErr, chunkErr, mergeErr, exportErr, f.Seal(identity.GetPrefix(1))} {
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
				require.ErrorContains(t, err, "another history")
			}
			require.Equal(t, errcode.Conflict, errcode.Get(f.Append(ctx, &store.Group{Extent: testExtent, Token: identity.Token})))
			require.Error(t, openFixture(t, vfstest.NewMemory()).Repair(ctx, batches, []store.Source{f}))
			require.NoError(t, f.Delete(ctx, identity))
			advanceTime(time.Minute)
			require.True(t, stored.readBatches(f), "the other history must neither shorten nor delete the copy")
		})
	}
}

func TestBothHistoriesSurviveAFailureAtEveryStepOfAQuarantine(t *testing.T) {
	shorttest.Skip(t)
	for index, stored := range []history{firstHistory, firstHistory, firstHistory, firstHistory, tokenlessHistory} {
		outcome := []int{0, 1, 2, 3, 2}[index]
		runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
			f, sources := stored.openStore(t), []store.Source{secondHistory.openStore(t)}
			hasFailed := failChangesAfter(f.fs, operationCount, syscall.EIO)
			// The catalog changes to the second history and back, which reinstates the quarantined files.
			_ = f.Repair(t.Context(), secondHistory.getBatches(), sources)
			_ = f.Repair(t.Context(), stored.getBatches(), nil)
			wasInterrupted := hasFailed()
			f.fs.SetFaultHook(nil)
			// The first outcome is a process that goes on. In the last, unlike on a real file system, an unsynced rename can lose both names.
			outcomes := []func() *vfstest.Memory{nil, f.fs.KillProcess, f.fs.CloneDurable, func() *vfstest.Memory { return f.fs.Crash(random) }}
			if outcome > 0 {
				f = openFixture(t, outcomes[outcome]())
			}
			stored.readBatches(f)
			if secondHistory.readBatches(f); outcome == len(outcomes)-1 {
				return wasInterrupted
			}
			_ = f.Repair(t.Context(), secondHistory.getBatches(), sources) // It discards a download whose sync and removal have both failed.
			require.NoError(t, f.Repair(t.Context(), secondHistory.getBatches(), sources))
			require.True(t, secondHistory.readBatches(f))
			require.NoError(t, f.Repair(t.Context(), stored.getBatches(), nil), "after %d operations", operationCount)
			require.True(t, stored.readBatches(f))
			return wasInterrupted
		})
	}
}

func TestQuarantinedCopyStaysUntilItsOwnIdentityIsDeleted(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f, sources := firstHistory.openStore(t), []store.Source{secondHistory.openStore(t)}
		require.NoError(t, f.Repair(t.Context(), secondHistory.getBatches(), sources))
		f = openFixture(t, f.fs.Clone())
		require.Equal(t, []snapshot.ExtentIdentity{firstHistory.getIdentity(), secondHistory.getIdentity()}, f.ListCopies())
		require.NoError(t, f.Delete(t.Context(), secondHistory.getIdentity()))
		require.Equal(t, []snapshot.ExtentIdentity{firstHistory.getIdentity()}, f.ListCopies())
		require.Positive(t, f.GetStats().QuarantinedBytes)
		require.NoError(t, f.Delete(t.Context(), firstHistory.getIdentity()))
		require.Empty(t, f.listFiles())
	})
}

func TestRepeatedRepairWithoutASourceOfItsHistoryKeepsTheFilesAndAddsNone(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f, sources := firstHistory.openStore(t), []store.Source{firstHistory.openStore(t)}
		usedBytes := f.fs.GetUsedBytes()
		for range 3 {
			require.ErrorContains(t, f.Repair(t.Context(), secondHistory.getBatches(), sources), "another history")
			require.False(t, secondHistory.readBatches(f))
			f = openFixture(t, f.fs.CloneDurable())
			advanceTime(time.Minute)
			require.Equal(t, usedBytes, f.fs.GetUsedBytes())
		}
		require.NoError(t, f.Repair(t.Context(), firstHistory.getBatches(), nil))
		require.True(t, firstHistory.readBatches(f))
	})
}

func TestFailedQuarantineDoesNotAffectALaterAppendedCopy(t *testing.T) {
	runAtEveryOperation(t, func(t *testing.T, operationCount int, _ *rand.Rand) bool {
		f := firstHistory.openStore(t)
		hasFailed := failChangesAfter(f.fs, operationCount, syscall.EIO)
		_ = f.Repair(t.Context(), secondHistory.getBatches(), nil)
		wasInterrupted := hasFailed()
		f.fs.SetFaultHook(nil)
		existing, _ := f.FindIdentity(testExtent)
		require.NoError(t, f.Delete(t.Context(), existing))
		require.NoError(t, f.appendGroup(0, 5))
		openFixture(t, f.fs.CloneDurable()).requireBatches(0, 5)
		return wasInterrupted
	})
}

func TestFilesOfAFailedDeletionNeverJoinAnotherHistory(t *testing.T) {
	runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
		f := firstHistory.openStore(t)
		hasFailed := failChangesAfter(f.fs, operationCount, syscall.EIO)
		_ = f.Delete(t.Context(), firstHistory.getIdentity())
		_ = f.Repair(t.Context(), secondHistory.getBatches(), nil)
		wasInterrupted := hasFailed()
		if f.fs.SetFaultHook(nil); random.IntN(2) == 0 {
			f = openFixture(t, f.fs.Crash(random))
		}
		require.Error(t, f.Repair(t.Context(), secondHistory.getBatches(), nil))
		require.False(t, secondHistory.readBatches(f))
		return wasInterrupted
	})
}

func TestTokenOfAFullDiskIsWrittenByTheInventory(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f, assigned := tokenlessHistory.openStore(t), history{token: firstHistory.token, firstLabel: tokenlessHistory.firstLabel}
		failChangesAfter(f.fs, 0, syscall.ENOSPC)
		require.Equal(t, errcode.DiskUnavailable, errcode.Get(f.AssignToken(t.Context(), tokenlessHistory.getIdentity(), assigned.token)))
		require.True(t, assigned.readBatches(f))
		f.fs.SetFaultHook(nil)
		f.CheckInventory(t.Context())
		require.True(t, assigned.readBatches(openFixture(t, f.fs.CloneDurable())))
		assigned.requireOnlyDataFiles(f)
	})
}

// requireOnlyDataFiles checks that the directory of f has nothing but logs and segments with the token of h.
func (h history) requireOnlyDataFiles(f *fixture) {
	synctest.Wait() // A merge in progress has a temporary file.
	require.Regexp(f.t, fmt.Sprintf(`^(7-%016x-\d+-\d+\.(log|segment) ?)+$`, h.token), f.listFiles())
}

func TestCopyStaysCompleteAfterAFailureAtEveryStepOfTwoAssignments(t *testing.T) {
	for outcome := range 3 {
		runAtEveryOperation(t, func(t *testing.T, operationCount int, _ *rand.Rand) bool {
			f, current := tokenlessHistory.openStore(t), tokenlessHistory
			assignToken := func(token snapshot.Token) error {
				previous := current.getIdentity()
				current.token = token
				return f.AssignToken(t.Context(), previous, token)
			}
			hasFailed := failChangesAfter(f.fs, operationCount, syscall.EIO)
			_ = assignToken(0xc1)
			err := assignToken(0xc2)
			wasInterrupted := hasFailed()
			require.True(t, current.readBatches(f))
			f.fs.SetFaultHook(nil)
			if restart := []func() *vfstest.Memory{nil, f.fs.KillProcess, f.fs.CloneDurable}[outcome]; restart != nil {
				f = openFixture(t, restart())
			}
			if err != nil {
				identity, _ := f.FindIdentity(testExtent)
				current.token = identity.Token
			}
			require.True(t, current.readBatches(f), "after %d operations", operationCount)
			require.NoError(t, assignToken(0xc3))
			current.requireOnlyDataFiles(f)
			require.True(t, current.readBatches(openFixture(t, f.fs.CloneDurable())))
			return wasInterrupted
		})
	}
}

func TestInventoryCompletesAnAssignmentThatACrashInterrupted(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		disk, assigned := firstHistory.openStore(t).fs.Clone(), history{token: 0xc1, firstLabel: firstHistory.firstLabel}
		require.NoError(t, vfs.WriteFile(disk, path.Join(directory, "7-00000000000000a1-00000000000000c1.token")))
		f := openFixture(t, disk)
		f.CheckInventory(t.Context())
		assigned.requireOnlyDataFiles(f)
		require.True(t, assigned.readBatches(f))
	})
}

// copyFiles copies the files whose names end with suffix.
func copyFiles(source *fixture, target vfs.FS, suffix string) {
	for name := range strings.FieldsSeq(source.listFiles()) {
		if strings.HasSuffix(name, suffix) {
			data, err := source.fs.ReadFile(path.Join(directory, name))
			require.NoError(source.t, err)
			require.NoError(source.t, vfs.WriteFile(target, path.Join(directory, name), data))
		}
	}
}

func TestFilesThatWereMixedByHandServeNoHistoryUntilARepairSeparatesThem(t *testing.T) {
	for _, added := range []history{secondHistory, tokenlessHistory} {
		runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
			disk := firstHistory.openStore(t).fs.Clone()
			copyFiles(added.openStore(t), disk, "")
			f := openFixture(t, disk)
			advanceTime(time.Minute)
			require.Equal(t, []snapshot.ExtentIdentity{{Extent: testExtent, Token: snapshot.UnknownToken}}, f.ListCopies())
			for _, expected := range []history{firstHistory, added} {
				require.False(t, expected.readBatches(f))
				require.NoError(t, f.Repair(t.Context(), expected.getBatches(), nil))
				require.True(t, expected.readBatches(openFixture(t, disk.Clone())))
			}
		})
	}
}

func TestStaleAssignmentFileDoesNotApplyToAnotherHistory(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		disk := firstHistory.openStore(t).fs.Clone()
		require.NoError(t, vfs.WriteFile(disk, path.Join(directory, "7-0000000000000000-00000000000000b1.token")))
		f := openFixture(t, disk)
		f.CheckInventory(t.Context())
		require.False(t, secondHistory.readBatches(f))
		require.NoError(t, f.Repair(t.Context(), firstHistory.getBatches(), nil))
		require.True(t, firstHistory.readBatches(openFixture(t, disk.Clone())))
	})
}

func TestMarkersOfRelease030AreRemovedAndItsUnverifiedFilesQuarantined(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		disk := vfstest.NewMemory()
		for _, name := range []string{"import", "imported.7", "unverified.99.7-0-5.segment", "unverified.foreign1.pending.8-5-5.log"} {
			require.NoError(t, vfs.WriteFile(disk, path.Join(directory, name), []byte(name)))
		}
		f := openFixture(t, disk)
		require.Equal(t, "quarantine.0000000000000002.7-0-5.segment quarantine.0000000000000002.8-5-5.log", f.listFiles())
		for _, identity := range f.ListCopies() {
			require.NoError(t, f.Delete(t.Context(), identity))
		}
		require.Empty(t, f.listFiles())
	})
}

func TestRowDigestDependsOnTheRowsOfEachBatchAndNotOnTheFiles(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		computeDigest := func(f *fixture, batches snapshot.BatchRange) snapshot.RowDigest {
			digest, err := f.ComputeRowDigest(t.Context(), batches, storetest.Columns[0].ID)
			require.NoError(t, err)
			return digest
		}
		prefix := firstHistory.getIdentity().GetPrefix(snapshot.Sequence(1 + random.IntN(historyBatchCount)))
		source, merged := firstHistory.openStore(t), openFixture(t, vfstest.NewMemory())
		require.NoError(t, merged.Repair(t.Context(), firstHistory.getBatches(), []store.Source{source}))
		advanceTime(time.Minute)
		expected := computeDigest(source, prefix)
		require.Equal(t, expected, computeDigest(merged, prefix))
		require.Equal(t, snapshot.RowDigest{Hash: expected.Hash, RecordCount: uint64(len(listExpectedLabels(0, int(prefix.End))))}, expected)

		other := computeDigest(secondHistory.openStore(t), secondHistory.getIdentity().GetPrefix(prefix.End))
		require.Equal(t, expected.RecordCount, other.RecordCount)
		require.NotEqual(t, expected.Hash, other.Hash)
		_, err := source.ComputeRowDigest(t.Context(), firstHistory.getIdentity().GetPrefix(historyBatchCount+1), 0)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))

		// A retraction names batches, so equal rows in other batches are another copy.
		var digests []snapshot.RowDigest
		for _, labels := range [][]int{{0, 3}, {3, 0}} {
			f, group := openFixture(t, vfstest.NewMemory()), &store.Group{Extent: testExtent}
			for _, label := range labels {
				group.Batches = append(group.Batches, batch.Encode(storetest.NewBatch(label, time.Unix(0, 0))))
			}
			require.NoError(t, f.Append(t.Context(), group))
			digests = append(digests, computeDigest(f, newRange(0, 2)))
		}
		require.NotEqual(t, digests[0], digests[1])
	})
}

func TestFullDiskKeepsQuarantinedFilesUnlessTheSourceIsIntact(t *testing.T) {
	for _, isSourceDamaged := range []bool{false, true} {
		runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
			f, source := firstHistory.openStore(t), secondHistory.openStore(t)
			require.NoError(t, source.Seal(secondHistory.getBatches()))
			advanceTime(time.Minute)
			f.fs.SetCapacity(f.fs.GetUsedBytes() + source.fs.GetUsedBytes()/2)
			if isSourceDamaged {
				require.True(t, source.fs.DamageFile(random, path.Join(directory, "7-00000000000000b1-0-30.segment"), vfstest.DamageBitFlip))
			}
			err := f.Repair(t.Context(), secondHistory.getBatches(), []store.Source{source})
			require.Equal(t, isSourceDamaged, err != nil, "error: %v", err)
			require.Equal(t, isSourceDamaged, slices.Contains(f.ListCopies(), firstHistory.getIdentity()))
		})
	}
}

func TestRowDigestOfEveryColumnTypeReadsEachPageOnce(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, random *rand.Rand) {
		batches := segmenttest.GenerateBatches(random, 20_000)
		group, whole := &store.Group{Extent: testExtent}, newRange(0, len(batches))
		for _, generated := range batches {
			group.Batches = append(group.Batches, batch.Encode(generated))
		}
		var digests []snapshot.RowDigest
		for _, policy := range []store.Policy{storetest.SmallPolicy, store.DefaultPolicy} {
			disk := vfstest.NewMemory()
			opened, err := store.Open(store.Config{FS: disk, Directory: directory, Policy: policy})
			require.NoError(t, err)
			defer opened.Close()
			require.NoError(t, opened.Append(t.Context(), group))
			require.NoError(t, opened.Seal(whole))
			advanceTime(time.Minute)
			var readCount atomic.Int64
			disk.SetFaultHook(func(vfstest.Operation, string) error {
				readCount.Add(1)
				return nil
			})
			digest, err := opened.ComputeRowDigest(t.Context(), whole, 1)
			require.NoError(t, err)
			digests = append(digests, digest)
			if policy == store.DefaultPolicy {
				require.Less(t, readCount.Load(), int64(digest.RecordCount/20))
			}
		}
		require.Equal(t, digests[0], digests[1])
	})
}
