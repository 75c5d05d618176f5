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

// BenchmarkRepairPlan measures how long a plan blocks the catalog while many extents wait for their targets' queues.
func BenchmarkRepairPlan(b *testing.B) {
	for _, situation := range []string{"healthy", "third-copy", "lost-zone"} {
		b.Run(situation, func(b *testing.B) {
			runWithExtents(b, func(b *testing.B, f *fixture, _ snapshot.ExtentID) {
				states := slices.Repeat([]placement.CopyVerificationState{placement.Verified}, benchmarkWorkerCount)
				for id := 0; situation == "lost-zone" && id < benchmarkWorkerCount; id += 3 {
					states[id] = placement.Lost
					run[any](f, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: f.workers[id], IsDown: true}}})
				}
				if situation == "third-copy" {
					run[any](f, &SetReplicaCount{Table: testTable, ReplicaCount: 3})
				}
				for _, e := range f.machine.listAllExtents() {
					e.Totals.RawBytes = 1 << 33
				}
				disks := slices.Repeat([]placement.DiskSpace{{StoredBytes: 1 << 30, FreeBytes: 1 << 33}}, benchmarkWorkerCount)
				for b.Loop() {
					if len(f.machine.ListExtentsToMeasure(states)) > 0 {
						f.machine.SetDiskSpaces(disks)
						f.machine.PlanRepairs(states)
					}
				}
			})
		})
	}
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
