package collective

import (
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// An aggregator that stalls delays its whole row, on the way down and again on the way up. It holds no data, so any worker of the row
// can take the role. Stalls are a property of a machine for minutes, so each parent gives the role to a worker that is rarely late
// as a leaf. That gains most of what two aggregators per row would, and sends nothing twice. See journal/duplicate-tasks.md.

const (
	// lateRateWeight is the weight of the latest round in a worker's rate.
	lateRateWeight = 1.0 / 16
	// From minUsualLateRate on, the duplicate of a worker's task starts with the task.
	minUsualLateRate = 0.5
	// A new aggregator needs connections to its row, so the role moves only from a worker whose
	// rate exceeds aggregatorRateFactor times the lowest plus aggregatorRateMargin.
	aggregatorRateFactor, aggregatorRateMargin = 2, 0.15
)

// latenessTable holds, for each worker below a node, the share of the recent rounds in which it was late. The zero latenessTable is ready for use.
type latenessTable struct {
	mu sync.Mutex
	// rates is indexed by worker.
	rates []float64
	// substitutes maps the aggregator that the grid assigns to the one that has its role.
	substitutes map[snapshot.WorkerID]snapshot.WorkerID
}

func (t *latenessTable) getRateLocked(worker snapshot.WorkerID) float64 {
	if int(worker) >= len(t.rates) {
		return 0
	}
	return t.rates[worker]
}

func (t *latenessTable) setRateLocked(worker snapshot.WorkerID, rate float64) {
	if missingCount := int(worker) + 1 - len(t.rates); missingCount > 0 {
		t.rates = append(t.rates, make([]float64, missingCount)...)
	}
	t.rates[worker] = rate
}

func (t *latenessTable) isUsuallyLate(worker snapshot.WorkerID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getRateLocked(worker) >= minUsualLateRate
}

// recordRound takes the outcome of a round with duplicates. A suspect has cost a hedge or a retry, so it counts as always late.
func (t *latenessTable) recordRound(children []childState, stats *Stats) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for index := range children {
		for _, task := range children[index].list.tasks {
			rate := t.getRateLocked(task.worker) * (1 - lateRateWeight)
			if slices.Contains(stats.Suspects, task.worker) {
				rate = 1
			} else if _, isLate := slices.BinarySearch(stats.lateWorkers, task.worker); isLate {
				rate += lateRateWeight
			}
			t.setRateLocked(task.worker, rate)
		}
	}
}

// chooseAggregator returns the one of candidates that takes the role of assigned, which is among them.
func (t *latenessTable) chooseAggregator(candidates []snapshot.WorkerID, assigned snapshot.WorkerID) snapshot.WorkerID {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.rates) == 0 {
		return assigned
	}
	// The search starts at assigned, so that different parents choose different workers among equals.
	best, start := assigned, slices.Index(candidates, assigned)
	for offset := range candidates {
		if worker := candidates[(start+offset)%len(candidates)]; t.getRateLocked(worker) < t.getRateLocked(best) {
			best = worker
		}
	}
	current, hasSubstitute := t.substitutes[assigned]
	if !hasSubstitute || !slices.Contains(candidates, current) {
		current = assigned
	}
	if t.getRateLocked(current) <= aggregatorRateFactor*t.getRateLocked(best)+aggregatorRateMargin {
		return current
	}
	if t.substitutes == nil {
		t.substitutes = map[snapshot.WorkerID]snapshot.WorkerID{}
	}
	t.substitutes[assigned] = best
	return best
}

// rankAggregators is rankWorkers for a subtree. A node keeps the role for its own part of the grid, which saves a hop.
func (p *parent) rankAggregators(candidates []snapshot.WorkerID) []snapshot.WorkerID {
	workers := p.rankWorkers(candidates, p.directory.getCell(p.self).column)
	if workers[0] == p.self {
		return workers
	}
	chosen := p.node.lateness.chooseAggregator(candidates, workers[0])
	if chosen == workers[0] {
		return workers
	}
	return p.rankWorkersFrom(candidates, slices.Index(candidates, chosen))
}
