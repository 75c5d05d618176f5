package consensus

import "github.com/shardstat/shardstat/internal/catalog/kv"

const (
	defaultCheckpointEntries = 1024
	checkpointBytes          = 4 << 20
	defaultRetainedEntries   = 16384
	retainedBytes            = 8 << 20
	// transferRetentionFactor multiplies the retained entries and bytes while a transfer is open. The log is in memory,
	// so no other member may defer its compaction without a limit. A long copy keeps its own backlog instead.
	transferRetentionFactor = 2
)

// checkpointer commits the applied state in the background, off the commit path.
type checkpointer struct {
	isRunning bool
	// pendingBytes is the size of the entries applied since the last checkpoint started.
	pendingBytes int
	err          error
}

func (r *replica) maybeStartCheckpointLocked() {
	s, config := r.storage, &r.node.config
	isDue := s.applied.Index-s.checkpoint.Applied.Index >= config.CheckpointEntries || r.checkpointer.pendingBytes >= checkpointBytes
	if !isDue || r.checkpointer.isRunning {
		return
	}
	r.checkpointer = checkpointer{isRunning: true}
	config.StateMachine.Flush(s.state)
	changes, slot := s.state.ListChanges(), s.log.slot
	record := &checkpointRecord{ClusterID: s.log.identity.ClusterID, Applied: s.applied}
	s.state = &kv.Overlay{Base: s.state}
	r.tasks.Go(func() {
		var committed *checkpoint
		err := slot.commitChanges(s.store, changes, record)
		if err == nil {
			committed, err = slot.openCheckpoint(s.store)
		}
		r.node.withLock(func() { r.finishCheckpointLocked(committed, wrapDiskError(err)) })
	})
}

func (r *replica) finishCheckpointLocked(committed *checkpoint, err error) {
	if err != nil {
		r.checkpointer.err = err
		r.stopLocked(err)
		return
	}
	s := r.storage
	s.checkpoint.Close()
	s.checkpoint, s.state.Base, r.checkpointer.isRunning = committed, committed, false
	s.expireTransfersLocked()
	factor := 1
	if len(s.transfers) > 0 {
		factor = transferRetentionFactor
	}
	if s.log.maybeCompact(committed.Applied.Index, uint64(factor)*r.node.config.RetainedEntries, factor*retainedBytes) {
		for _, opened := range s.transfers {
			opened.log.dropEntriesUpTo(s.log.start.Index)
		}
		r.logWriter.needsRewrite = true
		r.logWriter.wakeups.Notify()
	}
}
