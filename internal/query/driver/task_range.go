package driver

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/nullsums"
)

// selectTasks returns the parts of tasks. Each part of d has exactly one task index, which is below d.taskCount.
func (d dataset) selectTasks(tasks nullsums.TaskRange) dataset {
	if tasks == (nullsums.TaskRange{}) {
		return d
	}
	// Workers with only empty parts are not among taskCount, and share the indexes of others.
	indexes := map[snapshot.WorkerID]int{}
	for _, part := range d.parts {
		if _, isKnown := indexes[part.Replicas[0]]; !isKnown {
			indexes[part.Replicas[0]] = len(indexes) % d.taskCount
		}
	}
	return newDataset(slices.DeleteFunc(slices.Clone(d.parts), func(part collective.Part) bool {
		index := indexes[part.Replicas[0]]
		return index < tasks.Start || index >= tasks.End
	}))
}
