package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// measureCopysets returns how often each worker is a partner of the given rank, and the scatter width of each for rank+1 copies.
func measureCopysets(copysets []Copyset, rank int) (useCounts, widths []int) {
	useCounts, widths = make([]int, len(copysets)), make([]int, len(copysets))
	isPair := map[[2]snapshot.WorkerID]bool{}
	for _, copyset := range copysets {
		useCounts[copyset[rank]]++
		for index, a := range copyset[:rank+1] {
			for _, b := range copyset[:index] {
				if !isPair[newPair(a, b)] {
					isPair[newPair(a, b)], widths[a], widths[b] = true, widths[a]+1, widths[b]+1
				}
			}
		}
	}
	return useCounts, widths
}

func TestCopysetsAreEvenAndWideInAnyOrderOfJoins(t *testing.T) {
	const workerCount = 120
	zoneFunctions := map[string]func(id int) int{
		"one zone":         func(int) int { return 0 },
		"two zones":        func(id int) int { return id % 2 },
		"three zones":      func(id int) int { return id % 3 },
		"one zone at once": func(id int) int { return 3 * id / workerCount },
		"four per host":    func(id int) int { return id / 4 },
	}
	for name, getZone := range zoneFunctions {
		for _, joinsPerPlan := range []int{1, 7, workerCount} {
			topology := new(Topology)
			for id := range workerCount {
				if topology.SetWorker(snapshot.WorkerID(id), Worker{Zone: fmt.Sprint(getZone(id))}); id%joinsPerPlan == joinsPerPlan-1 {
					topology.ListCopysets()
				}
			}
			for rank, expectedWidth := range map[int]int{1: 2, 2: 6} {
				useCounts, widths := measureCopysets(topology.ListCopysets(), rank)
				require.Equal(t, 1, slices.Max(useCounts), "%s, %d joins per plan, rank %d", name, joinsPerPlan, rank)
				require.Equal(t, expectedWidth, slices.Min(widths), "%s, %d joins per plan, rank %d", name, joinsPerPlan, rank)
			}
		}
	}
}

func TestCopysetsSpanTheMostZonesAndAreStableAfterRandomChanges(t *testing.T) {
	for seed := range uint64(500) {
		random, topology := rand.New(rand.NewPCG(seed, 0)), new(Topology)
		for range 25 {
			id := random.IntN(len(topology.workers) + 1)
			isRemoved := id < len(topology.workers) && random.IntN(3) == 0
			topology.SetWorker(snapshot.WorkerID(id), Worker{Zone: fmt.Sprint(random.IntN(1 + int(seed%4))), IsDown: isRemoved, IsRemoved: isRemoved})
			var members []snapshot.WorkerID
			for id, worker := range topology.workers {
				if !worker.IsRemoved {
					members = append(members, snapshot.WorkerID(id))
				}
			}
			copysets := topology.ListCopysets()
			for _, id := range members {
				require.Equal(t, id, copysets[id][0], "seed %d", seed)
				require.Subset(t, members, copysets[id], "seed %d", seed)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(copysets[id]))), min(3, len(members)), "seed %d", seed)
				for _, count := range []int{2, 3} {
					require.Equal(t, min(count, topology.countZones(members)), topology.countZones(copysets[id].GetPrefix(count)), "seed %d", seed)
				}
			}
			// Another leader starts from the recorded copysets.
			topology.copysets = nil
			require.Equal(t, copysets, topology.ListCopysets(), "seed %d", seed)
		}
	}
}

func TestJoinOrRemovalChangesFewCopysetsAndARebootNone(t *testing.T) {
	const workerCount, maxChangeCount = 300, 8
	topology := newTestTopology(workerCount, 3)
	countChanges := func(id snapshot.WorkerID, worker Worker) (count int) {
		before := topology.ListCopysets()
		topology.SetWorker(id, worker)
		for index, copyset := range before {
			count += toInt(!slices.Equal(copyset, topology.ListCopysets()[index]))
		}
		return count
	}
	for id := range snapshot.WorkerID(30) {
		zone := fmt.Sprint(id % 3)
		require.Zero(t, countChanges(id, Worker{Zone: zone, IsDown: true, IsDraining: true}))
		require.LessOrEqual(t, countChanges(id, Worker{Zone: zone, IsDown: true, IsRemoved: true}), maxChangeCount)
		require.LessOrEqual(t, countChanges(workerCount+id, Worker{Zone: zone}), maxChangeCount)
	}
}

func TestThirdCopyIsLeftOutOnlyWithoutAUsableWorker(t *testing.T) {
	topology := newTestTopology(6, 3)
	copyset := topology.ListCopysets()[0]
	require.Equal(t, []snapshot.WorkerID(copyset), listWorkers(openExtent(t, topology, Request{ReplicaCount: 3})))

	topology.SetWorker(1, Worker{Zone: "1", IsDown: true})
	topology.SetWorker(4, Worker{Zone: "1", IsDown: true})
	extent := openExtent(t, topology, Request{ReplicaCount: 3})
	require.Len(t, extent.Copies, 3)
	require.Equal(t, 2, topology.countZones(listWorkers(extent)))
	require.Equal(t, copyset, extent.Copyset)

	extent = openExtent(t, topology, Request{ReplicaCount: 3, Avoid: []snapshot.WorkerID{2, 5}})
	require.Equal(t, []snapshot.WorkerID{0, 3}, listWorkers(extent))
}

// Fetches outlast several plans here, so a plan that removes a move in progress never ends.
func TestMovesEndOnTheCopysetAndNeverLowerTheNumberOfCopies(t *testing.T) {
	const workerCount, plansPerFetch = 8, 3
	for seed := range uint64(3_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		topology, states := newTestTopology(workerCount, 1+random.IntN(4)), slices.Repeat([]CopyVerificationState{Verified}, workerCount)
		extent := &Extent{ReplicaCount: 2 + random.IntN(2), Copyset: topology.ListCopysets()[random.IntN(workerCount)]}
		for index, id := range random.Perm(workerCount)[:2+random.IntN(4)] {
			extent.Copies = append(extent.Copies, Copy{Worker: snapshot.WorkerID(id), IsIncomplete: index > 0 && random.IntN(4) == 0})
		}
		ages := map[snapshot.WorkerID]int{}
		for range 8 * plansPerFetch {
			repair := topology.NewPlanner(states).PlanRepair(extent)
			extent.Copies = slices.DeleteFunc(extent.Copies, func(held Copy) bool { return slices.Contains(repair.Remove, held.Worker) })
			completeCount := len(slices.DeleteFunc(slices.Clone(extent.Copies), func(held Copy) bool { return held.IsIncomplete }))
			require.True(t, repair.Remove == nil || completeCount >= extent.ReplicaCount, "seed %d", seed)
			for _, id := range repair.Add {
				extent.Copies, ages[id] = append(extent.Copies, Copy{Worker: id, IsIncomplete: true}), 0
			}
			for index, held := range extent.Copies {
				ages[held.Worker]++
				extent.Copies[index].IsIncomplete = held.IsIncomplete && ages[held.Worker] < plansPerFetch
			}
		}
		require.ElementsMatch(t, extent.Copyset.GetPrefix(extent.ReplicaCount), listWorkers(*extent), "seed %d", seed)
		require.Equal(t, NoUrgency, topology.NewPlanner(states).GetUrgency(extent), "seed %d", seed)
	}
}

func BenchmarkListCopysets(b *testing.B) {
	for name, getZone := range map[string]func(id int) int{
		"equal-zones": func(id int) int { return id % 3 }, "unequal-zones": func(id int) int { return max(0, id%10-7) }, "tiny-zone": func(id int) int { return toInt(id == 0) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				topology := new(Topology)
				for id := range 1_000 {
					topology.SetWorker(snapshot.WorkerID(id), Worker{Zone: fmt.Sprint(getZone(id))})
				}
				topology.ListCopysets()
			}
		})
	}
}
