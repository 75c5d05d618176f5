package replication

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// writeGroupAndRecover is writeGroup, but a panic fails only the batches that it has not answered yet.
func (s *stream) writeGroupAndRecover(group []*pendingBatch) {
	err := panics.RunTask(func() { s.writeGroup(slices.Clone(group)) })
	if err == nil {
		return
	}
	if s.extent != nil { // Its counts may no longer be those of its replicas.
		s.extent.isAbandoned = true
	}
	for _, pending := range group {
		select {
		case <-pending.done:
		default:
			s.writer.node.finishBatch(pending, AppendResult{}, err)
		}
	}
}
