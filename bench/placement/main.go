// Command placement simulates a year of maintenance with the real placement code, and prints for each layout of the
// copies the chance that simultaneous failures make a month unreadable, and the load that one failure adds.
package main

import (
	"flag"
	"fmt"
	"os"
	"sync"

	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const zoneCount = 3

type options struct {
	workerCount, dayCount, failureCount, trialCount int
	seed                                            uint64
}

// layout is one way to choose the workers of an extent.
type layout struct {
	name         string
	replicaCount int
	// getCopyset, if not nil, replaces the planned copyset of a writer on a day. Workers with successive IDs are in different zones.
	getCopyset func(planned placement.Copyset, day, workerCount int) placement.Copyset
	// keepsSubstitutes leaves each copy on the worker that it was written to.
	keepsSubstitutes bool
	// maxOutagePercent, if not 0, is the goal that the exit status reports.
	maxOutagePercent float64
}

// newRingCopyset returns writer and the workers at the given distances from it, within groups of groupSize successive workers.
func newRingCopyset(writer snapshot.WorkerID, groupSize, workerCount int, distances ...int) placement.Copyset {
	copyset, start := placement.Copyset{writer}, int(writer)/groupSize*groupSize%(workerCount/groupSize*groupSize)
	for _, distance := range distances {
		copyset = append(copyset, snapshot.WorkerID(start+(int(writer)+distance)%groupSize))
	}
	return copyset
}

var layouts = []layout{
	{name: "mutual pairs", replicaCount: 2, getCopyset: func(planned placement.Copyset, _, workerCount int) placement.Copyset {
		return newRingCopyset(planned[0], 2, workerCount, 1)
	}},
	{name: "one partner (the product)", replicaCount: 2, maxOutagePercent: 9},
	{name: "one partner, no moves back", replicaCount: 2, keepsSubstitutes: true},
	{name: "two partners on alternate days", replicaCount: 2, getCopyset: func(planned placement.Copyset, day, _ int) placement.Copyset {
		return placement.Copyset{planned[0], planned[1+day%2]}
	}},
	{name: "disjoint triples", replicaCount: 3, getCopyset: func(planned placement.Copyset, _, workerCount int) placement.Copyset {
		return newRingCopyset(planned[0], 3, workerCount, 1, 2)
	}},
	{name: "the next two workers", replicaCount: 3, getCopyset: func(planned placement.Copyset, _, workerCount int) placement.Copyset {
		return newRingCopyset(planned[0], workerCount/zoneCount*zoneCount, workerCount, 1, 2)
	}},
	{name: "two partners (the product)", replicaCount: 3, maxOutagePercent: 0.1},
	{name: "two partners, no moves back", replicaCount: 3, keepsSubstitutes: true},
}

func main() {
	var o options
	flag.IntVar(&o.workerCount, "workers", 1000, "number of workers, in three zones")
	flag.IntVar(&o.dayCount, "days", 365, "number of simulated days")
	flag.IntVar(&o.failureCount, "failures", 10, "number of workers that are down at once")
	flag.IntVar(&o.trialCount, "trials", 4_000_000, "number of random sets of failures")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the history and of the trials")
	flag.Parse()
	if o.workerCount < 4*zoneCount || o.failureCount > o.workerCount || min(o.dayCount, o.failureCount, o.trialCount) < 1 {
		fmt.Fprintf(os.Stderr, "expected at least %d workers, no more failures than workers, and positive counts\n", 4*zoneCount)
		os.Exit(2)
	}
	results := make([]result, len(layouts))
	var simulations sync.WaitGroup
	for index, l := range layouts {
		simulations.Go(func() { results[index] = simulateHistory(o, l) })
	}
	simulations.Wait()
	fmt.Printf("| Copies | Layout | Scatter width | Sets on the worst day | A month is unreadable with %d of %d down | Load after one failure | Copied per day |\n",
		o.failureCount, o.workerCount)
	fmt.Println("|---|---|--:|--:|--:|--:|--:|")
	meetsGoals := true
	for index, l := range layouts {
		r := results[index]
		fmt.Printf("| %d | %s | %.1f | %d | %.3f%% | %.2fx | %.1f%% |\n",
			l.replicaCount, l.name, r.scatterWidth, r.setCount, r.outagePercent, r.failoverLoad, r.copiedPercent)
		meetsGoals = meetsGoals && (l.maxOutagePercent == 0 || r.outagePercent <= l.maxOutagePercent)
	}
	if !meetsGoals {
		fmt.Println("the product's layout misses its goal, which is set for 10 failures among 1,000 workers")
		os.Exit(1)
	}
}
