package consensus

import "github.com/shardstat/shardstat/internal/catalog/kv"

const (
	defaultCheckpointEntries = 1024
	checkpointBytes          = 4 << 20
	defaultRetainedEntries   = 16384
	retainedBytes            = 8 << 20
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
	if len(s.transfers) == 0 && s.log.maybeCompact(committed.Applied.Index, r.node.config.RetainedEntries, retainedBytes) {
		r.logWriter.needsRewrite = true
		r.logWriter.wakeups.Notify()
	}
}
