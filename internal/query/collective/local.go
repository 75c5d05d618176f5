package collective

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
)

// RunOwnTask applies operation to the task that the rounds over parts give to the root's worker, so that they share its scan. It
// sends no message, and neither retries nor hedges. It returns the records of that task, which are 0 if the worker has none.
func (r *Root) RunOwnTask(ctx context.Context, parts []Part, operation []byte) (partial []byte, recordCount uint64, _ Stats, _ error) {
	self := r.directory.findWorker(r.node.config.Self)
	tasks, avoided := r.assignParts(parts)
	index := slices.IndexFunc(tasks, func(assigned task) bool { return assigned.worker == self })
	if index < 0 || slices.Contains(avoided, self) {
		return nil, 0, Stats{}, nil
	}
	epoch, err := r.epochs.startRound(ctx)
	if err != nil {
		return nil, 0, Stats{}, err
	}
	defer r.epochs.finishRound(false, false)
	replyMemory := r.session.newReservation()
	defer replyMemory.Release()
	shared := envelope{query: r.session.id, epoch: epoch, root: self, directory: r.directory.Digest, operation: operation}
	shared.attachments = listNamedAttachments(ctx, operation)
	own := call{self, request{envelope: shared, role: roleLeaf, list: newTaskList(tasks[index : index+1])}}
	result, err := r.node.newParent(r.session, r.directory, shared).send(memory.WithReservation(withCaller(ctx, self), replyMemory), own)
	if err != nil {
		return nil, 0, Stats{}, err
	}
	return result.partial, result.coverage.recordCount, result.stats, nil
}
