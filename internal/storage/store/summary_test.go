package store_test

import (
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

const (
	summarizedBatchCount = 60
	summaryDelay         = 25 * time.Second
)

var summaryPath = path.Join(directory, "7.summary")

func openSummaryFixture(t *testing.T, fs *vfstest.Memory) *fixture {
	t.Helper()
	f, policy := &fixture{t: t, fs: fs}, storetest.SmallPolicy
	policy.SummaryRows, policy.Summary, policy.DayFileDelay = 10, summary.DefaultOptions, summaryDelay
	policy.Summary.Columns = summary.Columns{Time: 1, Measure: 2}
	var err error
	f.Store, err = store.Open(store.Config{
		FS: fs, Directory: directory, Policy: policy,
		OnDamage: func(snapshot.ExtentID) { t.Error("a summary made its copy damaged") },
	})
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

func newSummarizedFixture(t *testing.T, random *rand.Rand) *fixture {
	f := openSummaryFixture(t, vfstest.NewMemory())
	f.fillExtent(random, summarizedBatchCount)
	advanceTime(time.Minute)
	require.False(t, f.hasSummary(0, summarizedBatchCount), "the extent is not sealed")
	f.sealAndCompact()
	require.True(t, f.hasSummary(0, summarizedBatchCount))
	return f
}

func (f *fixture) sealAndCompact() {
	require.NoError(f.t, f.Seal(newRange(0, summarizedBatchCount)))
	advanceTime(time.Minute)
}

// hasSummary also checks the sum of the labels, if the summary is readable.
func (f *fixture) hasSummary(start, end int) bool {
	summaries, release := f.AcquireSummaries(f.t.Context(), []snapshot.BatchRange{newRange(start, end)})
	defer release()
	if summaries[0] == nil {
		return false
	}
	missingSum := int64(0)
	for _, label := range listExpectedLabels(start, end) {
		missingSum += int64(label)
	}
	for periodIndex := range summaries[0].Periods {
		groups := []summary.Group{summary.AllRecords}
		if summaries[0].ScanTotals(periodIndex, summary.PeriodLevel, groups, func(_ summary.Group, _ int, totals summary.Totals) {
			missingSum -= totals.GetSum(1)
		}) != nil {
			return false
		}
	}
	require.Zero(f.t, missingSum)
	return true
}

func TestSummaryServesOnlyTheWholeExtentAndOutlivesARestart(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, random *rand.Rand) {
		f := newSummarizedFixture(t, random)
		require.False(t, f.hasSummary(0, summarizedBatchCount-1), "an older snapshot")
		require.False(t, f.hasSummary(1, summarizedBatchCount), "a retraction")
		f.Close()

		f = openSummaryFixture(t, f.fs)
		require.True(t, f.hasSummary(0, summarizedBatchCount))
		f.sealAndCompact()
		require.Zero(t, f.GetStats().WrittenSegmentBytes)

		require.NoError(t, f.Delete(t.Context(), testIdentity))
		require.Empty(t, f.listFiles())
		require.Zero(t, f.fs.CountOpenReaders())
	})
}

func TestRestartDelaysTheBuildOfASummary(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		f := newSummarizedFixture(t, random)
		f.Close()
		require.NoError(t, f.fs.Remove(summaryPath))
		f = openSummaryFixture(t, f.fs)
		advanceTime(time.Second)
		require.Equal(t, 1, f.GetStats().PendingCompactionCount, "before the seal")
		require.NoError(t, f.Seal(newRange(0, summarizedBatchCount)))
		advanceTime(summaryDelay - 2*time.Second)
		require.False(t, f.hasSummary(0, summarizedBatchCount))
		require.Equal(t, 1, f.GetStats().PendingCompactionCount)
		advanceTime(2 * time.Second)
		require.True(t, f.hasSummary(0, summarizedBatchCount))
		require.Zero(t, f.GetStats().PendingCompactionCount)
	})
}

func TestUnusableSummaryIsRebuilt(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, random *rand.Rand) {
		f := newSummarizedFixture(t, random)
		f.Close()
		switch kindIndex := random.IntN(len(vfstest.AllDamage) + 2); kindIndex - len(vfstest.AllDamage) {
		case 0:
			require.NoError(t, f.fs.Remove(summaryPath))
		case 1: // The summary of a shorter extent.
			other := openSummaryFixture(t, vfstest.NewMemory())
			require.NoError(t, other.Seal(newRange(0, other.fillExtent(random, summarizedBatchCount/2))))
			advanceTime(time.Minute)
			data, err := other.fs.ReadFile(summaryPath)
			require.NoError(t, err)
			require.NoError(t, vfs.WriteFile(f.fs, summaryPath, data))
		default:
			f.fs.DamageFile(random, summaryPath, vfstest.AllDamage[kindIndex])
		}
		f = openSummaryFixture(t, f.fs)
		f.hasSummary(0, summarizedBatchCount)
		f.sealAndCompact()
		advanceTime(2 * storetest.SmallPolicy.ScrubInterval)
		require.True(t, f.hasSummary(0, summarizedBatchCount))
		f.requireBatches(0, summarizedBatchCount)
	})
}

func TestSummaryWithoutACopyIsRemoved(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		fs := vfstest.NewMemory()
		require.NoError(t, vfs.WriteFile(fs, summaryPath, []byte("left by a crash during a deletion")))
		require.Empty(t, openSummaryFixture(t, fs).listFiles())
	})
}
