package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func newTestTopology(workerCount, zoneCount int) *Topology {
	topology := new(Topology)
	for index := range workerCount {
		topology.SetWorker(snapshot.WorkerID(index), Worker{Zone: fmt.Sprint(index % zoneCount)})
	}
	return topology
}

func openExtent(t testing.TB, topology *Topology, request Request) Extent {
	extent, isPlaced := topology.PlaceExtent(request)
	require.True(t, isPlaced)
	topology.AddExtent(extent)
	return extent
}

// planRepair plans for an extent with two copies and no copyset.
func planRepair(topology *Topology, copies []Copy, isRecent bool, states []CopyVerificationState) Repair {
	return topology.NewPlanner(states).PlanRepair(&Extent{Copies: copies, ReplicaCount: 2, IsRecent: isRecent})
}

func listWorkers(extent Extent) (workers []snapshot.WorkerID) {
	for _, held := range extent.Copies {
		workers = append(workers, held.Worker)
	}
	return workers
}

// measureLoad returns the number of distinct pairs, and the most copies on one worker.
func measureLoad(extents []Extent) (pairCount, maxCopyCount int) {
	pairs, copyCounts := map[[2]snapshot.WorkerID]bool{}, map[snapshot.WorkerID]int{}
	for _, extent := range extents {
		workers := listWorkers(extent)
		pairs[[2]snapshot.WorkerID{slices.Min(workers), slices.Max(workers)}] = true
		for _, id := range workers {
			copyCounts[id]++
			maxCopyCount = max(maxCopyCount, copyCounts[id])
		}
	}
	return len(pairs), maxCopyCount
}

func TestLatestFailureIsNotChosenWhenAllWorkersAreAvoided(t *testing.T) {
	topology := newTestTopology(4, 1)
	partner := openExtent(t, topology, Request{Writer: 0}).Copies[1].Worker
	others := slices.DeleteFunc([]snapshot.WorkerID{1, 2, 3}, func(id snapshot.WorkerID) bool { return id == partner })
	extent := openExtent(t, topology, Request{Writer: 0, Avoid: []snapshot.WorkerID{partner, others[0], others[1]}})
	require.Equal(t, []snapshot.WorkerID{0, others[1]}, listWorkers(extent))
}

func TestPlacementObeysConstraints(t *testing.T) {
	for seed := range uint64(2_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		topology := new(Topology)
		request := Request{IsStripe: random.IntN(3) == 0}
		var available, preferred []snapshot.WorkerID
		workerCount := 1 + random.IntN(7)
		request.Writer = snapshot.WorkerID(random.IntN(workerCount))
		for id := range snapshot.WorkerID(workerCount) {
			worker := Worker{
				Zone:       fmt.Sprint(random.IntN(3)),
				IsDown:     random.IntN(8) == 0,
				IsDraining: random.IntN(8) == 0,
				IsDiskFull: random.IntN(8) == 0,
			}
			topology.SetWorker(id, worker)
			isAvoided := random.IntN(5) == 0
			if isAvoided {
				request.Avoid = append(request.Avoid, id)
			}
			if worker.AcceptsCopies() {
				available = append(available, id)
				if !isAvoided && (!request.IsStripe || id != request.Writer) {
					preferred = append(preferred, id)
				}
			}
		}

		extent, isPlaced := topology.PlaceExtent(request)
		require.Equal(t, len(available) >= 2, isPlaced, "seed %d", seed)
		if !isPlaced {
			continue
		}
		workers := listWorkers(extent)
		require.NotEqual(t, workers[0], workers[1], "seed %d", seed)
		require.Subset(t, available, workers, "seed %d", seed)
		if len(preferred) < 2 {
			continue
		}
		require.Equal(t, slices.Contains(preferred, request.Writer), workers[0] == request.Writer, "seed %d", seed)
		isInOtherZone := func(id snapshot.WorkerID) bool { return topology.workers[id].Zone != topology.workers[workers[0]].Zone }
		if !slices.ContainsFunc(preferred, isInOtherZone) && slices.Contains(available, request.Writer) &&
			!slices.Contains(request.Avoid, request.Writer) && isInOtherZone(request.Writer) {
			require.Contains(t, preferred, workers[0], "seed %d", seed)
			require.Equal(t, request.Writer, workers[1], "seed %d: only the hot writer is in another zone", seed)
			continue
		}
		require.Subset(t, preferred, workers, "seed %d", seed)
		require.Equal(t, slices.ContainsFunc(preferred, isInOtherZone), isInOtherZone(workers[1]), "seed %d", seed)
	}
}

func TestPairsAreFewAndLoadIsEvenOverManyDays(t *testing.T) {
	const workerCount, dayCount = 300, 10
	for _, zoneCount := range []int{1, 3, workerCount} {
		random, topology := rand.New(rand.NewPCG(1, 0)), newTestTopology(workerCount, zoneCount)
		var all []Extent
		for range dayCount {
			var today []Extent
			for _, writer := range random.Perm(workerCount) {
				today = append(today, openExtent(t, topology, Request{Writer: snapshot.WorkerID(writer)}))
			}
			for _, extent := range today {
				topology.ReplaceExtent(extent, Extent{Copies: extent.Copies})
			}
			all = append(all, today...)
		}
		pairCount, maxCopyCount := measureLoad(all)
		t.Logf("%d zones: %d pairs, at most %d copies on a worker", zoneCount, pairCount, maxCopyCount)
		require.LessOrEqual(t, pairCount, workerCount*11/10)
		require.LessOrEqual(t, maxCopyCount, 3*dayCount)
	}
}

func TestLoadIsEvenWhileWorkersJoin(t *testing.T) {
	const workerCount = 300
	topology := newTestTopology(2, 1)
	var extents []Extent
	for id := range snapshot.WorkerID(workerCount) {
		topology.SetWorker(id, Worker{Zone: "0"})
		extents = append(extents, openExtent(t, topology, Request{Writer: id}))
	}
	_, maxCopyCount := measureLoad(extents)
	require.LessOrEqual(t, maxCopyCount, 3)
}

func TestStripesAddNoPairsAndHaveDistinctPrimaries(t *testing.T) {
	const workerCount, stripeCount = 200, 150
	topology := newTestTopology(workerCount, 1)
	var extents []Extent
	for id := range snapshot.WorkerID(workerCount) {
		extents = append(extents, openExtent(t, topology, Request{Writer: id}))
	}
	pairCountBefore, _ := measureLoad(extents)
	primaries := map[snapshot.WorkerID]bool{}
	for range stripeCount {
		stripe := openExtent(t, topology, Request{Writer: 7, IsStripe: true})
		require.NotContains(t, listWorkers(stripe), snapshot.WorkerID(7))
		primaries[stripe.Copies[0].Worker] = true
		extents = append(extents, stripe)
	}
	require.Len(t, primaries, stripeCount)
	pairCount, _ := measureLoad(extents)
	require.LessOrEqual(t, pairCount, pairCountBefore+1, "only the partner of the hot writer needs another secondary")
}

// Repair runs on random states until it has nothing left to do. No step may leave fewer than two verified copies behind.
func TestRepairConvergesWithoutUnsafeRemovals(t *testing.T) {
	for seed := range uint64(5_000) {
		random, topology := rand.New(rand.NewPCG(seed, 0)), new(Topology)
		states := make([]CopyVerificationState, 7)
		for id := range states {
			worker := Worker{Zone: fmt.Sprint(random.IntN(2)), IsDown: random.IntN(5) == 0, IsDraining: random.IntN(6) == 0}
			topology.SetWorker(snapshot.WorkerID(id), worker)
			if states[id] = Verified; worker.IsDown {
				states[id] = Lost
			}
		}
		var copies []Copy
		for _, id := range random.Perm(len(states))[:2+random.IntN(3)] {
			copies = append(copies, Copy{Worker: snapshot.WorkerID(id), IsIncomplete: random.IntN(4) == 0})
		}
		isSource := func(held Copy) bool { return !held.IsIncomplete && states[held.Worker] == Verified }
		countGoodCopies := func() int {
			return len(slices.DeleteFunc(slices.Clone(copies), func(held Copy) bool {
				return !isSource(held) || topology.workers[held.Worker].IsDraining
			}))
		}
		hasSource := slices.ContainsFunc(copies, isSource)
		for range 4 {
			repair := planRepair(topology, copies, false, states)
			copies = slices.DeleteFunc(copies, func(held Copy) bool {
				isRemoved := slices.Contains(repair.Remove, held.Worker)
				require.False(t, isRemoved && !held.IsIncomplete && states[held.Worker] == Lost, "seed %d: a copy that may return was removed", seed)
				return isRemoved
			})
			require.True(t, repair.Remove == nil || countGoodCopies() == 2, "seed %d", seed)
			for _, id := range repair.Add {
				copies = append(copies, Copy{Worker: id, IsIncomplete: true})
			}
			for index, held := range copies {
				copies[index].IsIncomplete = held.IsIncomplete && (!hasSource || states[held.Worker] == Lost)
			}
		}
		require.Equal(t, Repair{}, planRepair(topology, copies, false, states), "seed %d", seed)
		if hasSource && topology.CountAvailableWorkers() >= 2 {
			require.Equal(t, 2, countGoodCopies(), "seed %d", seed)
		}
	}
}

func TestUnverifiedCopyNeitherIsReplacedNorJustifiesRemoval(t *testing.T) {
	topology, states := newTestTopology(4, 1), []CopyVerificationState{Unverified, Verified, Unverified, Verified}
	require.Equal(t, Repair{}, planRepair(topology, []Copy{{Worker: 0}, {Worker: 1}}, false, states))
	require.Equal(t, Repair{}, planRepair(topology, []Copy{{Worker: 0}, {Worker: 1}, {Worker: 2}}, false, states))
}

func TestAbsentWorkerLosesOnlyRecentAndIncompleteCopies(t *testing.T) {
	topology, states := newTestTopology(3, 1), []CopyVerificationState{Absent, Verified, Verified}
	topology.SetWorker(0, Worker{IsDown: true})
	complete, replacement := []Copy{{Worker: 0}, {Worker: 1}}, Repair{Add: []snapshot.WorkerID{2}}
	require.Equal(t, Repair{}, planRepair(topology, complete, false, states))
	require.Equal(t, replacement, planRepair(topology, complete, true, states))
	require.Equal(t, replacement, planRepair(topology, []Copy{{Worker: 0, IsIncomplete: true}, {Worker: 1}}, false, states))
}

// planRefusedRepair plans an extent with two copies on Verified workers, of which those in refusedBy have refused it.
func planRefusedRepair(topology *Topology, copies []Copy, refusedBy ...snapshot.WorkerID) Repair {
	states := slices.Repeat([]CopyVerificationState{Verified}, len(topology.workers))
	return topology.NewPlanner(states).PlanRepair(&Extent{Copies: copies, ReplicaCount: 2, RefusedBy: refusedBy})
}

func TestCopyThatDoesNotFitGoesToAWorkerWithSpace(t *testing.T) {
	topology := newTestTopology(4, 1)
	require.Equal(t, Repair{}, planRefusedRepair(topology, []Copy{{Worker: 0}, {Worker: 1}}, 1, 2))
	require.Equal(t, Repair{Add: []snapshot.WorkerID{3}}, planRefusedRepair(topology, []Copy{{Worker: 0}, {Worker: 1, IsIncomplete: true}}, 1, 2))
}

func TestDamagedCopiesOnFullDisksServeANewTarget(t *testing.T) {
	topology, damaged := newTestTopology(3, 1), []Copy{{Worker: 0, IsIncomplete: true}, {Worker: 1, IsIncomplete: true}}
	require.Equal(t, Repair{}, planRefusedRepair(topology, damaged))
	require.Equal(t, Repair{Add: []snapshot.WorkerID{2}}, planRefusedRepair(topology, damaged, 0, 1))
}

func TestLostDiskIsSharedByManyTargetsButFewPairs(t *testing.T) {
	const workerCount, dayCount = 100, 60
	topology, states := newTestTopology(workerCount, 1), slices.Repeat([]CopyVerificationState{Verified}, workerCount)
	var extents []Extent
	for index := range workerCount * dayCount {
		extents = append(extents, openExtent(t, topology, Request{Writer: snapshot.WorkerID(index % workerCount)}))
	}
	topology.SetWorker(7, Worker{Zone: "0", IsDown: true})
	states[7] = Lost
	fetchCounts, totalCount := map[snapshot.WorkerID]int{}, 0
	for _, extent := range extents {
		for _, target := range planRepair(topology, extent.Copies, false, states).Add {
			topology.ReplaceExtent(extent, Extent{Copies: append(slices.Clip(extent.Copies), Copy{Worker: target, IsIncomplete: true})})
			fetchCounts[target]++
			totalCount++
			require.LessOrEqual(t, fetchCounts[target], fetchesPerTarget)
		}
	}
	require.Equal(t, 2*dayCount, totalCount)
	require.LessOrEqual(t, len(fetchCounts), totalCount/fetchesPerTarget+2)
}

func BenchmarkPlaceExtent(b *testing.B) {
	topology := newTestTopology(1_000, 10)
	for id := range snapshot.WorkerID(1_000) {
		openExtent(b, topology, Request{Writer: id})
	}
	for b.Loop() {
		topology.PlaceExtent(Request{Writer: 5})
	}
}

func TestPlacementLeavesTheZonesThatAWriterCannotReach(t *testing.T) {
	cutOffCount := 0
	for seed := range uint64(4_000) {
		isWriterUsable := seed < 2_000
		random, topology := rand.New(rand.NewPCG(seed, 0)), new(Topology)
		request, zoneCount, failureCounts := Request{IsStripe: random.IntN(3) == 0}, 2+random.IntN(4), map[string]int{}
		getZone := func(id snapshot.WorkerID) string { return topology.workers[id].Zone }
		var usable []snapshot.WorkerID
		for id := range snapshot.WorkerID(4 + random.IntN(12)) {
			topology.SetWorker(id, Worker{Zone: fmt.Sprint(random.IntN(zoneCount))})
			if id == request.Writer && isWriterUsable || id != request.Writer && random.IntN(2) == 0 {
				usable = append(usable, id)
			} else if request.Avoid = append(request.Avoid, id); getZone(id) != getZone(request.Writer) {
				request.Unreachable = append(request.Unreachable, id)
				failureCounts[getZone(id)]++
			}
		}
		reachable := slices.DeleteFunc(slices.Clone(usable), func(id snapshot.WorkerID) bool {
			return getZone(id) != getZone(request.Writer) && (failureCounts[getZone(id)] >= 3 || len(failureCounts) >= 3)
		})
		cutOffCount += toInt(len(reachable) < len(usable))
		extent, _ := topology.PlaceExtent(request)
		workers := listWorkers(extent)
		for _, expected := range [][]snapshot.WorkerID{usable, reachable} {
			chosen := slices.DeleteFunc(slices.Clone(workers), func(id snapshot.WorkerID) bool { return !slices.Contains(expected, id) })
			require.Len(t, chosen, min(2, len(expected)), "seed %d", seed)
		}
		require.True(t, request.IsStripe || !isWriterUsable || workers[0] == request.Writer, "seed %d", seed)
		if slices.ContainsFunc(reachable, func(id snapshot.WorkerID) bool { return getZone(id) != getZone(workers[0]) }) {
			require.NotEqual(t, getZone(workers[0]), getZone(workers[1]), "seed %d", seed)
		}
	}
	require.Greater(t, cutOffCount, 600)
}
