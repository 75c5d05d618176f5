package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

type growth struct {
	oldCount, newCount, zoneCount, dayCount, replicaCount int
	// sizeSpread is the ratio of the largest writer to the smallest.
	sizeSpread uint64
}

// build returns the grown cluster, and a table with one extent per old worker and day.
func (g growth) build() (*Topology, RebalanceTable) {
	const minStoredBytes = 1_000_000
	random, topology, table := rand.New(rand.NewPCG(1, 0)), newTestTopology(g.oldCount, g.zoneCount), RebalanceTable{ReplicaCount: g.replicaCount}
	for _, copyset := range topology.ListCopysets() {
		storedBytes := minStoredBytes + random.Uint64N((g.sizeSpread-1)*minStoredBytes+1)
		for day := range int64(g.dayCount) {
			table.Extents = append(table.Extents, RebalanceExtent{
				ID: snapshot.ExtentID(len(table.Extents)), StoredBytes: storedBytes + random.Uint64N(storedBytes/20), Day: day, Holders: copyset.GetPrefix(g.replicaCount),
			})
		}
	}
	for id := g.oldCount; id < g.oldCount+g.newCount; id++ {
		topology.SetWorker(snapshot.WorkerID(id), Worker{Zone: fmt.Sprint(id % g.zoneCount)})
	}
	topology.SetDiskSpaces(make([]DiskSpace, len(topology.workers)), make([]FetchQueue, len(topology.workers)))
	return topology, table
}

// runRebalance moves the extents of table, and returns the share of the bytes that it has copied.
func runRebalance(topology *Topology, table RebalanceTable) (copiedShare float64) {
	topology.NewRebalancer().AssignCopysets([]RebalanceTable{table})
	for index := range table.Extents {
		if extent := &table.Extents[index]; extent.Copyset != nil {
			for _, id := range extent.Copyset.GetPrefix(table.ReplicaCount) {
				copiedShare += float64(toInt(!slices.Contains(extent.Holders, id))) * float64(extent.StoredBytes)
			}
			extent.Holders, extent.Copyset = extent.Copyset.GetPrefix(table.ReplicaCount), nil
		}
	}
	return copiedShare / float64(table.sumStoredBytes()) / float64(table.ReplicaCount)
}

// measureLoads returns each worker's bytes from firstDay on, relative to the mean.
func measureLoads(topology *Topology, table RebalanceTable, firstDay int) []float64 {
	loads, total := make([]float64, len(topology.workers)), 0.0
	for _, extent := range table.Extents {
		for _, id := range extent.Holders {
			storedBytes := float64(toInt(extent.Day >= int64(firstDay))) * float64(extent.StoredBytes)
			loads[id], total = loads[id]+storedBytes, total+storedBytes
		}
	}
	for id := range loads {
		loads[id] *= float64(len(loads)) / total
	}
	return loads
}

func TestRebalanceEvensAllDaysAndRecentOnesWithFewMoves(t *testing.T) {
	for _, g := range []growth{
		{8, 4, 12, 20, 2, 1}, {8, 4, 1, 20, 2, 1}, {4, 2, 2, 20, 2, 1}, {2, 1, 1, 30, 2, 1}, {6, 3, 3, 20, 3, 1}, {3, 1, 1, 30, 3, 1},
		{99, 1, 3, 60, 2, 1}, {120, 60, 3, 60, 2, 1}, {120, 60, 3, 60, 3, 1}, {120, 60, 3, 60, 2, 4}, {60, 0, 3, 60, 2, 4},
	} {
		topology, table := g.build()
		copiedShare := runRebalance(topology, table)
		loads, recentLoads := measureLoads(topology, table, 0), measureLoads(topology, table, g.dayCount/2)
		t.Logf("%+v: copied %.3f, loads %.3f to %.3f, newer half %.3f to %.3f", g, copiedShare,
			slices.Min(loads), slices.Max(loads), slices.Min(recentLoads), slices.Max(recentLoads))
		require.InDeltaSlice(t, slices.Repeat([]float64{1}, len(loads)), loads, 0.1, "%+v", g)
		require.InDeltaSlice(t, slices.Repeat([]float64{1}, len(loads)), recentLoads, 0.2, "%+v", g)
		if g.sizeSpread == 1 {
			require.Less(t, copiedShare, 1.5*float64(g.newCount)/float64(len(loads))+0.02, "%+v", g)
		}
		require.Zero(t, runRebalance(topology, table), "%+v", g)
	}
}

func TestRebalanceAvoidsUnusableWorkersAndFillsNoDisk(t *testing.T) {
	const smallID, downID, drainingID, fullID, smallBytes = 8, 9, 0, 1, 10_000_000
	topology, table := growth{8, 4, 1, 20, 2, 1}.build()
	topology.SetWorker(downID, Worker{Zone: "0", IsDown: true})
	topology.SetWorker(drainingID, Worker{Zone: "0", IsDraining: true})
	topology.SetWorker(fullID, Worker{Zone: "0", IsDiskFull: true})
	topology.workers[smallID].space.disk.FreeBytes = smallBytes
	table.Extents[0].IsFixed = true
	topology.NewRebalancer().AssignCopysets([]RebalanceTable{table})
	storedBytes := map[snapshot.WorkerID]uint64{}
	for _, extent := range table.Extents {
		require.Equal(t, extent.IsFixed, extent.Copyset == nil)
		for _, id := range extent.Copyset.GetPrefix(2) {
			storedBytes[id] += extent.StoredBytes
			require.True(t, id != fullID || slices.Contains(extent.Holders, id))
		}
	}
	require.Zero(t, storedBytes[downID]+storedBytes[drainingID])
	require.Positive(t, storedBytes[smallID])
	require.LessOrEqual(t, storedBytes[smallID], uint64(smallBytes*MaxFillPercent/100))
}

func BenchmarkRebalance(b *testing.B) {
	for b.Loop() {
		topology, table := growth{1_000, 500, 3, 90, 2, 2}.build()
		b.ReportMetric(runRebalance(topology, table), "copied")
		loads := measureLoads(topology, table, 0)
		b.ReportMetric(slices.Min(loads), "min-load")
		b.ReportMetric(slices.Max(loads), "max-load")
	}
}
