package store_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

const (
	testExtent snapshot.ExtentID = 7
	directory                    = "extents"
	// prebuiltInterval is the distance between the batches that a fixture appends as segments.
	prebuiltInterval = 9
)

// testIdentity has no token, like the copies of the earlier releases in testdata. token_test.go has the cases with one.
var testIdentity = snapshot.ExtentIdentity{Extent: testExtent}

// fixture is a store in which the batch at each sequence has that sequence as its label.
type fixture struct {
	*store.Store
	t       *testing.T
	fs      *vfstest.Memory
	damaged chan snapshot.ExtentID
}

func openFixture(t *testing.T, fs *vfstest.Memory) *fixture {
	t.Helper()
	f := &fixture{t: t, fs: fs, damaged: make(chan snapshot.ExtentID, 100)}
	policy := storetest.SmallPolicy
	policy.PrebuildBytes = 1
	var err error
	f.Store, err = store.Open(store.Config{
		FS: fs, Directory: directory, Policy: policy,
		OnDamage: func(extent snapshot.ExtentID) { f.damaged <- extent },
	})
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

func newRange(start, end int) snapshot.BatchRange {
	return snapshot.BatchRange{Extent: testExtent, Span: snapshot.Span{Start: snapshot.Sequence(start), End: snapshot.Sequence(end)}}
}

func listExpectedLabels(start, end int) []int {
	labels := []int{}
	for label := start; label < end; label++ {
		labels = append(labels, storetest.ListLabels(label)...)
	}
	return labels
}

func (f *fixture) appendGroup(start, end int) error {
	group := &store.Group{Extent: testExtent, Start: snapshot.Sequence(start)}
	for label := start; label < end; label++ {
		records := storetest.NewBatch(label, time.Now())
		encoded := batch.Encode(records)
		if label%prebuiltInterval == prebuiltInterval-1 {
			var err error
			encoded, err = f.EncodeBatch(f.t.Context(), records, nil)
			require.NoError(f.t, err)
		}
		group.Batches = append(group.Batches, encoded)
	}
	return f.Append(f.t.Context(), group)
}

// fillExtent commits batchCount batches in random groups with random pauses, and
// returns the number that were durable before the first error.
func (f *fixture) fillExtent(random *rand.Rand, batchCount int) int {
	for start := 0; start < batchCount; {
		end := min(batchCount, start+1+random.IntN(6))
		if f.appendGroup(start, end) != nil {
			return start
		}
		f.Commit(testExtent, snapshot.Sequence(end))
		advanceTime(time.Duration(random.IntN(4)) * 400 * time.Millisecond)
		start = end
	}
	return batchCount
}

func (f *fixture) requireBatches(start, end int) {
	f.t.Helper()
	labels, err := storetest.ReadLabels(f.Store, newRange(start, end))
	require.NoError(f.t, err)
	require.Equal(f.t, listExpectedLabels(start, end), labels)
}

func (f *fixture) requireUnavailable(start, end int) {
	f.t.Helper()
	_, err := storetest.ReadLabels(f.Store, newRange(start, end))
	require.Equal(f.t, errcode.ShardUnavailable, errcode.Get(err))
}

func (f *fixture) listFiles() string {
	names, err := f.fs.List(directory)
	require.NoError(f.t, err)
	return strings.Join(names, " ")
}

// advanceTime moves the bubble's clock, and lets the background work that is due finish.
func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func runSeeds(t *testing.T, seedCount uint64, run func(t *testing.T, random *rand.Rand)) {
	for seed := range seedCount {
		clocktest.RunInBubble(t, func(t *testing.T) {
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("seed %d", seed)
				}
			})
			run(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func TestAcquireReturnsExactlyTheRangeWhileCompactionRuns(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		for end := 0; end < 150; {
			start := end
			end += 1 + random.IntN(6)
			require.NoError(t, f.appendGroup(start, end))
			time.Sleep(time.Duration(random.IntN(3)) * 600 * time.Millisecond)
			if readEnd := 1 + random.IntN(end); random.IntN(2) == 0 {
				f.requireBatches(random.IntN(readEnd), readEnd)
			}
			f.requireUnavailable(0, end+1)
		}
	})
}

func TestAppendChecksThePreviousSequence(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		require.Equal(t, errcode.Conflict, errcode.Get(f.appendGroup(2, 3)), "no copy")
		require.NoError(t, f.appendGroup(0, 2))
		require.NoError(t, f.appendGroup(2, 3))
		require.NoError(t, f.appendGroup(0, 2), "repeated group")
		require.Equal(t, errcode.Conflict, errcode.Get(f.appendGroup(4, 5)), "gap")
		require.Equal(t, errcode.InvalidInput, errcode.Get(f.Append(t.Context(), &store.Group{Extent: testExtent, Start: 3, Batches: [][]byte{{1}}})))
		f.requireBatches(0, 3)
		f.requireUnavailable(0, 4)

		restarted := openFixture(t, f.fs.Crash(nil))
		require.Equal(t, errcode.Conflict, errcode.Get(restarted.appendGroup(3, 4)), "recovered copy")
	})
}

func TestSealedExtentBecomesOneSegmentWithoutItsUncommittedTail(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		f.fillExtent(random, 40)
		require.NoError(t, f.appendGroup(40, 43))
		require.NoError(t, f.Seal(newRange(0, 40)))
		synctest.Wait()
		require.Equal(t, "7-0-40.segment", f.listFiles())
		require.Zero(t, f.GetStats().PendingCompactionCount)
		f.requireBatches(0, 40)
		require.Equal(t, errcode.Conflict, errcode.Get(f.appendGroup(40, 41)))
	})
}

func TestIdleExtentKeepsNoLog(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		f.fillExtent(random, 40)
		advanceTime(storetest.SmallPolicy.IdleDelay)
		require.NotContains(t, f.listFiles(), ".log")
		require.Zero(t, f.GetStats().PendingCompactionCount)
		require.NoError(t, f.appendGroup(40, 42))
		openFixture(t, f.fs.Crash(nil)).requireBatches(0, 42)
	})
}

func TestSegmentsOutliveDeleteUntilReleased(t *testing.T) {
	source := openFixture(t, vfstest.NewMemory())
	require.NoError(t, source.appendGroup(0, 10))
	onDisk, err := store.Open(store.Config{FS: vfs.OS, Directory: t.TempDir()})
	require.NoError(t, err)
	defer onDisk.Close()
	require.NoError(t, onDisk.Repair(t.Context(), newRange(0, 10), []store.Source{source}))

	lease, err := onDisk.Acquire(t.Context(), []snapshot.BatchRange{newRange(2, 9)})
	require.NoError(t, err)
	defer lease.Release()
	require.NoError(t, onDisk.Delete(t.Context(), testIdentity))
	require.Empty(t, onDisk.ListExtents())
	require.Equal(t, listExpectedLabels(2, 9), storetest.DecodeLabels(lease.Slices))
}
