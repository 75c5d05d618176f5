package main

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

type result struct {
	setCount int
	// scatterWidth is the mean number of workers with which one shares extents.
	scatterWidth  float64
	outagePercent float64
	// failoverLoad is the mean, over all failed workers, of the highest load of a survivor, relative to its load before.
	// Each extent's reads are divided evenly among its copies that are up.
	failoverLoad float64
	// copiedPercent relates the bytes of repairs and moves to those of ingest.
	copiedPercent float64
}

// workerSet is the holders of an extent in ascending order. An extent with two copies repeats the last.
type workerSet [snapshot.MaxReplicaCount]snapshot.WorkerID

func (s workerSet) listMembers() []snapshot.WorkerID { return slices.Compact(s[:]) }

// workerSets has the amount of data on each set.
type workerSets map[workerSet]float64

func collectSets(extents []*extent) workerSets {
	sets := workerSets{}
	for _, e := range extents {
		holders := e.listHolders()
		slices.Sort(holders)
		sets[workerSet{holders[0], holders[1], holders[len(holders)-1]}] += e.share
	}
	return sets
}

func (s workerSets) evaluateRisk(o options, random *rand.Rand) result {
	r := result{setCount: len(s)}
	setsByWorker, loads := make([][]workerSet, o.workerCount), make([]float64, o.workerCount)
	for set, share := range s {
		for _, id := range set.listMembers() {
			setsByWorker[id], loads[id] = append(setsByWorker[id], set), loads[id]+share/float64(len(set.listMembers()))
		}
	}
	for failed, sets := range setsByWorker {
		growths := map[snapshot.WorkerID]float64{}
		for _, set := range sets {
			members := set.listMembers()
			for _, id := range members {
				if int(id) != failed {
					growths[id] += s[set] / float64(len(members)*(len(members)-1)) / loads[id]
				}
			}
		}
		r.scatterWidth += float64(len(growths)) / float64(o.workerCount)
		r.failoverLoad += (1 + slices.Max(slices.Collect(maps.Values(growths)))) / float64(o.workerCount)
	}
	workers, isDown := random.Perm(o.workerCount), make([]bool, o.workerCount)
	isLost := func(set workerSet) bool { return isDown[set[0]] && isDown[set[1]] && isDown[set[2]] }
	for range o.trialCount {
		for index := range o.failureCount {
			other := index + random.IntN(o.workerCount-index)
			workers[index], workers[other] = workers[other], workers[index]
			isDown[workers[index]] = true
		}
		if slices.ContainsFunc(workers[:o.failureCount], func(id int) bool { return slices.ContainsFunc(setsByWorker[id], isLost) }) {
			r.outagePercent += 100 / float64(o.trialCount)
		}
		clear(isDown)
	}
	return r
}
