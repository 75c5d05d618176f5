package collective

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Each worker of an exchange is a relay, and many are verifiers or heads, so each stall of any worker delays the round. Those roles hold
// no data. An exchange with duplicates, which is small and meets an idle cluster, gives them only to workers that are rarely late.
// See journal/exchange-roles.md.

// maxCandidateLateRate is the rate of latenessTable up to which a worker always keeps its roles.
const maxCandidateLateRate = 0.15

// chooseRoleCandidates returns the workers of each of rows that may take a role, without the tasks, or nil if all may.
// It keeps at least half of a row, which bounds the number of roles per worker.
func (t *latenessTable) chooseRoleCandidates(rows [][]task) []gridRow {
	t.mu.Lock()
	defer t.mu.Unlock()
	chosenRows, hasLateWorker := make([]gridRow, len(rows)), false
	for index, row := range rows {
		workers := listWorkers(row)
		byRate := slices.SortedFunc(slices.Values(workers), func(a, b snapshot.WorkerID) int { return cmp.Compare(t.getRateLocked(a), t.getRateLocked(b)) })
		maxRate := max(maxCandidateLateRate, t.getRateLocked(byRate[len(byRate)/2]))
		chosenRows[index].workers = slices.DeleteFunc(workers, func(worker snapshot.WorkerID) bool { return t.getRateLocked(worker) > maxRate })
		hasLateWorker = hasLateWorker || len(chosenRows[index].workers) < len(row)
	}
	if !hasLateWorker {
		return nil
	}
	return chosenRows
}
