package state

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// The full run: -run Growth -v -growth-interval 1s -growth-retention 60 -growth-days 75 -growth-writers 10 -timeout 0
var (
	growthInterval      = flag.Duration("growth-interval", time.Minute, "time between two commits of a writer")
	growthRetentionDays = flag.Int("growth-retention", 8, "retention in days")
	growthDayCount      = flag.Int("growth-days", 20, "number of simulated days")
	growthWriterCount   = flag.Int("growth-writers", 2, "number of writers")
	growthSizeDeviation = flag.Float64("growth-deviation", 0.03, "standard deviation of the record counts of batches, as a fraction")
)

const (
	day = 24 * time.Hour
	// In production, each of 1,000 writers commits once a second, and there are 300 snapshots an hour.
	productionWriterCount = 1_000
	commitsPerSnapshot    = 12
	commitsPerCheckpoint  = 10_000
	meanBatchRecordCount  = 1_157
)

func countBytes(store kv.Reader, prefixes ...keyPrefix) (byteCount int) {
	for _, prefix := range prefixes {
		for key, encoded := range kv.ScanPrefix(store, newKey(prefix)) {
			byteCount += len(key) + len(encoded)
		}
	}
	return byteCount
}

// diskFixture is a catalog in a real store, whose writers open one extent a day.
type diskFixture struct {
	*fixture
	directory  kv.Directory
	disk       kv.Store
	checkpoint kv.Snapshot
	random     *rand.Rand
	groups     []*catalog.Group
	roundCount uint64
	// newIdentity returns the identity of a writer's batch in the current round.
	newIdentity func(f *diskFixture, writer int) catalog.Identity
}

func newDiskFixture(t testing.TB, writerCount int, newIdentity func(*diskFixture, int) catalog.Identity) *diskFixture {
	f := &diskFixture{
		fixture: newFixture(t, writerCount, nil), directory: kv.Directory{Path: t.TempDir(), CacheBytes: 64 << 20},
		random: rand.New(rand.NewPCG(1, 2)), groups: make([]*catalog.Group, writerCount), newIdentity: newIdentity,
	}
	var err error
	f.disk, err = f.directory.Open()
	require.NoError(t, err)
	f.writeCheckpoint()
	t.Cleanup(f.closeDisk)
	return f
}

func (f *diskFixture) closeDisk() {
	f.checkpoint.Close()
	require.NoError(f.t, f.disk.Close())
}

func (f *diskFixture) writeCheckpoint() {
	f.machine.Flush(f.store)
	require.NoError(f.t, f.disk.Commit(f.store.ListChanges()))
	if f.checkpoint != nil {
		f.checkpoint.Close()
	}
	f.openCheckpoint()
}

func (f *diskFixture) openCheckpoint() {
	var err error
	f.checkpoint, err = f.disk.OpenSnapshot()
	require.NoError(f.t, err)
	f.store = &kv.Overlay{Base: f.checkpoint}
}

// reopen starts from the last checkpoint.
func (f *diskFixture) reopen() {
	f.closeDisk()
	var err error
	f.disk, err = f.directory.Open()
	require.NoError(f.t, err)
	f.openCheckpoint()
	require.NoError(f.t, f.machine.Restore(f.store))
}

func (f *diskFixture) replaceExtents() {
	for writer, group := range f.groups {
		if group != nil {
			run[[]snapshot.Sequence](f.fixture, &SealExtents{Extents: []snapshot.ExtentID{group.Extent}})
		}
		f.groups[writer] = &catalog.Group{Extent: f.openExtent(writer).Extent}
	}
}

// commitRound commits one batch of each writer, and takes the snapshots, sweeps and checkpoints that are due.
func (f *diskFixture) commitRound(interval time.Duration) {
	f.now = f.now.Add(interval)
	for writer, group := range f.groups {
		recordCount := max(1, meanBatchRecordCount*(1+*growthSizeDeviation*f.random.NormFloat64()))
		rawBytes := 86*recordCount + 20*math.Sqrt(recordCount)*f.random.NormFloat64()
		group.Start += snapshot.Sequence(len(group.Batches))
		group.Batches = []catalog.BatchSummary{{Identity: f.newIdentity(f, writer), RecordCount: uint64(recordCount), RawBytes: uint64(rawBytes)}}
		group.MinTime, group.MaxTime = f.now.Add(-2*time.Second).UnixMicro(), f.now.UnixMicro()-f.random.Int64N(100_000)
	}
	for _, reply := range run[[]*catalog.CommitReply](f.fixture, &CommitGroups{Groups: f.groups}) {
		if reply.Status != catalog.Committed {
			f.t.Fatalf("commit has status %d", reply.Status)
		}
	}
	// The commits of the writers that are not simulated would use revisions too, which cost bits in the history.
	f.machine.Revision += catalog.Revision(productionWriterCount - len(f.groups) + f.random.IntN(200))
	if f.random.IntN(commitsPerSnapshot) == 0 {
		f.takeSnapshot()
	}
	for f.machine.IsSweepDue() {
		run[any](f.fixture, &Sweep{})
	}
	if f.roundCount++; f.roundCount%uint64(commitsPerCheckpoint/len(f.groups)) == 0 {
		f.writeCheckpoint()
	}
}

func newGrowthKeyIdentity(f *diskFixture, writer int) catalog.Identity {
	key := fmt.Sprint(writer, "-", f.roundCount)
	return catalog.NewKeyIdentity(key, catalog.NewKeyIdentity("records of "+key, [16]byte{}).Hash)
}

func newGrowthLoadIdentity(f *diskFixture, writer int) catalog.Identity {
	return catalog.Identity{Kind: catalog.ByLoad, Load: &catalog.LoadRange{
		ID: fmt.Sprintf("%020x-0", writer), StartOffset: f.roundCount, EndOffset: f.roundCount + 1,
	}}
}

func TestGrowthBecomesSteady(t *testing.T) {
	for name, newIdentity := range map[string]func(*diskFixture, int) catalog.Identity{"keys": newGrowthKeyIdentity, "loads": newGrowthLoadIdentity} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newDiskFixture(t, *growthWriterCount, newIdentity)
			run[any](f.fixture, &SetRetention{Table: testTable, Retention: time.Duration(*growthRetentionDays) * day})
			roundsPerDay := int(day / *growthInterval)
			// Expired data stays for a day in which it can be restored, and the extent that it is in for another.
			steadyDay, steadyBytes := *growthRetentionDays+3, 0
			for dayNumber := 1; dayNumber <= *growthDayCount; dayNumber++ {
				f.replaceExtents()
				for range roundsPerDay {
					f.commitRound(*growthInterval)
				}
				f.enforceRetention()
				f.writeCheckpoint()
				f.reopen() // No compaction is in progress afterwards, whose output would count twice.
				// Only the snapshots themselves are left out, which are never deleted.
				storedBytes := countBytes(f.store, extentPrefix, openChunkPrefix, chunkPrefix, loadExtentPrefix, loadPrefix, identityPrefix)
				historyBytes, commitsPerDay := countBytes(f.store, chunkPrefix, openChunkPrefix), roundsPerDay*len(f.groups)
				bytesPerCommit := float64(historyBytes) / float64(min(dayNumber, *growthRetentionDays)*commitsPerDay)
				t.Logf("day %d: commits=%d disk_bytes=%d snapshot_bytes=%d history_bytes=%d history_bytes_per_retained_commit=%.2f keys=%d",
					dayNumber, dayNumber*commitsPerDay, f.disk.GetDiskBytes(), countBytes(f.store, snapshotPrefix),
					historyBytes, bytesPerCommit, countKeys(f.store, identityPrefix))
				if dayNumber == steadyDay {
					steadyBytes = storedBytes
				} else if dayNumber > steadyDay {
					require.InEpsilon(t, steadyBytes, storedBytes, 0.1, "day %d", dayNumber)
					require.Less(t, bytesPerCommit, 4.0, "day %d", dayNumber)
				}
			}
			require.Greater(t, *growthDayCount, steadyDay)
		})
	}
}

// The catalog has 60 days of extents from 1,000 writers, and the last ones have 1,000 commits each.
func BenchmarkProductionCatalog(b *testing.B) {
	f := newDiskFixture(b, productionWriterCount, newGrowthKeyIdentity)
	for range 60 {
		f.replaceExtents()
		f.commitRound(time.Second)
	}
	var taken []catalog.Snapshot
	for round := range 1000 {
		if f.commitRound(time.Second); round%30 == 0 {
			taken = append(taken, f.takeSnapshot())
		}
	}
	b.Run("commits of one second", func(b *testing.B) {
		for b.Loop() {
			f.commitRound(time.Second)
		}
	})
	b.Run("flush", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			f.commitRound(time.Second)
			b.StartTimer()
			f.machine.Flush(f.store)
		}
	})
	f.writeCheckpoint()
	b.Run("replay", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			f.getView(taken[index%len(taken)])
		}
	})
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			f.reopen()
		}
	})
}
