package state

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const benchmarkWorkerCount = 1_000

// runWithExtents runs benchmark on catalogs of two sizes, in which the last extent of each worker is open.
func runWithExtents(b *testing.B, benchmark func(b *testing.B, f *fixture, lastExtent snapshot.ExtentID)) {
	for _, extentCount := range []int{1_000, 60_000} {
		b.Run(fmt.Sprint("extents=", extentCount), func(b *testing.B) {
			f := newFixture(b, benchmarkWorkerCount, nil)
			var last snapshot.ExtentID
			for index := range extentCount {
				if last = f.writeExtent(index % benchmarkWorkerCount); index < extentCount-benchmarkWorkerCount {
					run[any](f, &SealExtents{Extents: []snapshot.ExtentID{last}})
				}
			}
			f.restart(b)
			benchmark(b, f, last)
		})
	}
}

func BenchmarkCommit(b *testing.B) {
	runWithExtents(b, func(b *testing.B, f *fixture, extent snapshot.ExtentID) {
		for sequence := snapshot.Sequence(1); b.Loop(); sequence++ {
			f.commit(extent, sequence, catalog.BatchSummary{Identity: catalog.NewKeyIdentity(fmt.Sprint(sequence), [16]byte{}), RecordCount: 1})
		}
	})
}

// The table changes before each manifest, so the cached one is never used.
func BenchmarkCommitThenManifest(b *testing.B) {
	runWithExtents(b, func(b *testing.B, f *fixture, extent snapshot.ExtentID) {
		for sequence := snapshot.Sequence(1); b.Loop(); sequence++ {
			f.commit(extent, sequence, catalog.BatchSummary{RecordCount: 1})
			f.getView(f.takeSnapshot())
		}
	})
}

func BenchmarkControlScans(b *testing.B) {
	runWithExtents(b, func(b *testing.B, f *fixture, _ snapshot.ExtentID) {
		trust := slices.Repeat([]placement.CopyVerificationState{placement.Verified}, benchmarkWorkerCount)
		for b.Loop() {
			f.machine.PlanRepairs(trust)
			f.machine.PlanRetention(f.now.UnixMicro())
		}
	})
}

// Every coordinator applies FinishRestore at once, and sends no heartbeat meanwhile.
func BenchmarkFinishRestore(b *testing.B) {
	runWithExtents(b, func(b *testing.B, f *fixture, _ snapshot.ExtentID) {
		pairs := f.exportPairs()
		for b.Loop() {
			b.StopTimer()
			target := newEmptyFixture(b, benchmarkWorkerCount, f.now)
			target.twin = nil
			attempt := target.stagePairs(pairs)
			b.StartTimer()
			run[any](target, &FinishRestore{Attempt: attempt})
		}
	})
}

func BenchmarkRestore(b *testing.B) {
	getHeapBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	runWithExtents(b, func(b *testing.B, f *fixture, _ snapshot.ExtentID) {
		for b.Loop() {
			f.restart(b)
		}
		heapBytes := getHeapBytes()
		f.machine.memory = memory{}
		b.ReportMetric((heapBytes-getHeapBytes())/1e6, "heap-MB")
		runtime.KeepAlive(f)
	})
}
