package collective

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// listNextCalls returns the calls of the child's next attempt. The second copy of one part of a leaf can be on the worker
// that has the third copy of another, so both attempts would wait for it. A part therefore stays with a
// worker that has answered for it in the last attempt, instead of moving to one that has not answered.
func (c *childState) listNextCalls() []call {
	calls := c.listCalls(len(c.attempts))
	if len(c.attempts) == 0 || !c.isLeaf() {
		return calls
	}
	last := c.attempts[len(c.attempts)-1]
	pending := last.listPendingWorkers()
	if !slices.ContainsFunc(calls, func(next call) bool { return slices.Contains(pending, next.worker) }) {
		return calls
	}
	workerByExtent := map[snapshot.ExtentID]snapshot.WorkerID{}
	for _, next := range calls {
		for _, extent := range listExtents(next.request.list.tasks) {
			workerByExtent[extent] = next.worker
		}
	}
	for index, previous := range last.calls {
		if last.replies[index] == nil {
			continue
		}
		for _, extent := range listExtents(previous.request.list.tasks) {
			if slices.Contains(pending, workerByExtent[extent]) {
				workerByExtent[extent] = previous.worker
			}
		}
	}
	tasks := assignTasks(c.list.tasks[0].parts, func(part *Part) snapshot.WorkerID { return workerByExtent[part.Extent] })
	return listLeafCalls(calls[0].request.envelope, tasks)
}
