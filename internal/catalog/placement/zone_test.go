package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestTwoDrainsChooseTargetsInDistinctZones(t *testing.T) {
	topology, states := newTestTopology(6, 2), slices.Repeat([]CopyVerificationState{Verified}, 6)
	topology.SetWorker(0, Worker{Zone: "0", IsDraining: true})
	topology.SetWorker(1, Worker{Zone: "1", IsDraining: true})
	copies := []Copy{{Worker: 0}, {Worker: 1}}
	for range snapshot.MinReplicaCount {
		copies = append(copies, Copy{Worker: planRepair(topology, copies, false, states).Add[0], IsIncomplete: true})
	}
	require.NotEqual(t, topology.workers[copies[2].Worker].Zone, topology.workers[copies[3].Worker].Zone)
}

// Fetches outlast several plans here, so a plan that removes a move in progress never ends.
func TestRepairsAndMovesEndWithTwoCopiesInDistinctZones(t *testing.T) {
	const workerCount, plansPerFetch = 6, 3
	for seed := range uint64(2_000) {
		random, topology := rand.New(rand.NewPCG(seed, 0)), new(Topology)
		states, availableZones := slices.Repeat([]CopyVerificationState{Verified}, workerCount), map[string]bool{}
		for id := range snapshot.WorkerID(workerCount) {
			worker := Worker{Zone: fmt.Sprint(random.IntN(3)), IsDraining: id >= snapshot.MinReplicaCount && random.IntN(2) == 0}
			if topology.SetWorker(id, worker); worker.AcceptsCopies() {
				availableZones[worker.Zone] = true
			}
		}
		var copies []Copy
		for index, id := range random.Perm(workerCount)[:2+random.IntN(2)] {
			copies = append(copies, Copy{Worker: snapshot.WorkerID(id), IsIncomplete: index > 0 && random.IntN(4) == 0})
		}
		ages := map[snapshot.WorkerID]int{}
		for range 5 * plansPerFetch {
			repair := planRepair(topology, copies, false, states)
			copies = slices.DeleteFunc(copies, func(held Copy) bool { return slices.Contains(repair.Remove, held.Worker) })
			for _, id := range repair.Add {
				copies, ages[id] = append(copies, Copy{Worker: id, IsIncomplete: true}), 0
			}
			for index, held := range copies {
				ages[held.Worker]++
				copies[index].IsIncomplete = held.IsIncomplete && ages[held.Worker] < plansPerFetch
			}
		}
		require.Len(t, copies, snapshot.MinReplicaCount, "seed %d", seed)
		require.Equal(t, len(availableZones) > 1, topology.workers[copies[0].Worker].Zone != topology.workers[copies[1].Worker].Zone, "seed %d", seed)
	}
}
