package main

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// monthDays is the window of the queries. Older extents do not matter to them, so they expire.
	monthDays = 31
	// yearlyDiskFailureShare of the workers lose their disks. Each is replaced under its old name once its copies are repaired.
	yearlyDiskFailureShare = 0.02
)

type extent struct {
	placement.Extent
	day int
	// share is the part of its writer's day that the extent holds.
	share float64
}

// history plays the catalog's part: it applies what placement plans, and completes each fetch before the next event.
type history struct {
	options
	layout
	topology placement.Topology
	states   []placement.CopyVerificationState
	random   *rand.Rand
	day      int
	// extents is sorted by day, and open is indexed by writer.
	extents, open []*extent
	// related lists, for each worker, the extents that have had a copy on it or belong there. It may have duplicates and expired ones.
	related [][]*extent
	// copiedShare sums the fetched copies.
	copiedShare float64
}

// simulateHistory reboots all workers one by one each month, loses disks, and has one outage of a zone.
func simulateHistory(o options, l layout) result {
	h := &history{
		options: o, layout: l, random: rand.New(rand.NewPCG(o.seed, 0)), states: make([]placement.CopyVerificationState, o.workerCount),
		open: make([]*extent, o.workerCount), related: make([][]*extent, o.workerCount),
	}
	var firstZone []int
	for id := range o.workerCount {
		if h.setState(id, placement.Verified); id%zoneCount == 0 {
			firstZone = append(firstZone, id)
		}
	}
	var worst workerSets
	for h.day = range o.dayCount {
		h.startDay()
		if h.random.Float64() < yearlyDiskFailureShare*float64(o.workerCount)/365 {
			h.failWorkers(placement.Lost, h.random.Float64(), h.random.IntN(o.workerCount))
		}
		if h.day%30 == 10 {
			for index, id := range h.random.Perm(o.workerCount) {
				h.failWorkers(placement.Absent, float64(index+1)/float64(o.workerCount+1), id)
			}
		}
		if h.day == o.dayCount/2 {
			h.failWorkers(placement.Absent, 0.5, firstZone...)
		}
		if sets := collectSets(h.extents); len(sets) >= len(worst) {
			worst = sets
		}
	}
	r := worst.evaluateRisk(o, h.random)
	r.copiedPercent = 100 * h.copiedShare / float64(o.dayCount*o.workerCount*l.replicaCount)
	return r
}

func (h *history) setState(id int, state placement.CopyVerificationState) {
	h.states[id] = state
	h.topology.SetWorker(snapshot.WorkerID(id), placement.Worker{Zone: strconv.Itoa(id % zoneCount), IsDown: state != placement.Verified})
}

func (h *history) isExpired(e *extent) bool { return e.day <= h.day-monthDays }

func (h *history) startDay() {
	for ; len(h.extents) > 0 && h.isExpired(h.extents[0]); h.extents = h.extents[1:] {
		h.topology.RemoveExtent(h.extents[0].Extent)
	}
	sealed := slices.Clone(h.open)
	for _, writer := range h.random.Perm(h.workerCount) {
		h.related[writer] = slices.DeleteFunc(h.related[writer], h.isExpired)
		h.rotateExtent(writer, 0)
	}
	if h.day > 0 {
		h.repairExtents(sealed)
	}
}

func (h *history) changeExtent(e *extent, change func()) {
	h.topology.RemoveExtent(e.Extent)
	change()
	h.topology.AddExtent(e.Extent)
}

// rotateExtent seals the extent of writer after the given share of the day, and opens the next unless the writer is down.
func (h *history) rotateExtent(writer int, elapsedShare float64) {
	if e := h.open[writer]; e != nil {
		h.changeExtent(e, func() { e.IsOpen = false })
		if e.day == h.day {
			e.share = max(0, e.share-(1-elapsedShare))
		}
	}
	if h.open[writer] = nil; h.states[writer] != placement.Verified {
		return
	}
	placed, _ := h.topology.PlaceExtent(placement.Request{Writer: snapshot.WorkerID(writer), ReplicaCount: h.replicaCount})
	if h.getCopyset != nil {
		placed.Copyset = h.getCopyset(placed.Copyset, h.day, h.workerCount)
		if !slices.ContainsFunc(placed.Copyset, h.isDown) {
			for index, id := range placed.Copyset {
				placed.Copies[index].Worker = id
			}
		}
	}
	if h.keepsSubstitutes {
		placed.Copyset = nil
	}
	e := &extent{Extent: placed, day: h.day, share: 1 - elapsedShare}
	h.topology.AddExtent(placed)
	h.open[writer], h.extents = e, append(h.extents, e)
	for _, id := range slices.Concat(e.listHolders(), e.Copyset.GetPrefix(h.replicaCount)) {
		h.related[id] = append(h.related[id], e)
	}
}

func (h *history) isDown(id snapshot.WorkerID) bool { return h.states[id] != placement.Verified }

func (e *extent) listHolders() (holders []snapshot.WorkerID) {
	for _, held := range e.Copies {
		holders = append(holders, held.Worker)
	}
	return holders
}

// failWorkers keeps workers in state until repair has done all that it does in that state, and then returns them.
func (h *history) failWorkers(state placement.CopyVerificationState, elapsedShare float64, workers ...int) {
	var affected []*extent
	for _, id := range workers {
		h.setState(id, state)
	}
	for writer, e := range h.open {
		if slices.ContainsFunc(e.Copies, func(held placement.Copy) bool { return h.isDown(held.Worker) }) {
			h.rotateExtent(writer, elapsedShare)
		}
	}
	for _, id := range workers {
		affected = append(affected, h.related[id]...)
	}
	h.repairExtents(affected)
	for _, id := range workers {
		h.setState(id, placement.Verified)
	}
	planner, hasReturned := h.topology.NewPlanner(h.states), func(id snapshot.WorkerID) bool { return slices.Contains(workers, int(id)) }
	for writer, e := range h.open {
		if e == nil || planner.ShouldSeal(&e.Extent, hasReturned) {
			h.rotateExtent(writer, elapsedShare)
		}
	}
	h.repairExtents(affected)
}

// repairExtents applies plans until none changes a sealed one of extents.
func (h *history) repairExtents(extents []*extent) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		planner := h.topology.NewPlanner(h.states)
		for _, e := range extents {
			if e.IsOpen || h.isExpired(e) {
				continue
			}
			e.IsRecent = e.day >= h.day-1
			if repair := planner.PlanRepair(&e.Extent); repair.Add != nil || repair.Remove != nil {
				hasChanged = true
				h.applyRepair(e, repair)
			}
		}
		for _, e := range extents {
			if last := len(e.Copies) - 1; e.Copies[last].IsIncomplete {
				h.changeExtent(e, func() { e.Copies[last].IsIncomplete = false })
			}
		}
	}
}

func (h *history) applyRepair(e *extent, repair placement.Repair) {
	if repair.Add != nil && e.Copies[len(e.Copies)-1].IsIncomplete { // The extent is listed twice, and gets one copy per plan.
		return
	}
	h.changeExtent(e, func() {
		e.Copies = slices.DeleteFunc(e.Copies, func(held placement.Copy) bool { return slices.Contains(repair.Remove, held.Worker) })
		for _, id := range repair.Add {
			e.Copies, h.related[id] = append(e.Copies, placement.Copy{Worker: id, IsIncomplete: true}), append(h.related[id], e)
			h.copiedShare += e.share
		}
	})
}
