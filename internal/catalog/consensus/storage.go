package consensus

import (
	"errors"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// storage is a member's open directory and the state loaded from it.
type storage struct {
	store kv.Store
	file  logFile
	// nonce is reported to probes. A request that repeats it was made after this storage was opened.
	nonce uint64
	// stagedLog has no entries, and starts at the complete checkpoint in the unused slot. It is zero if there is none.
	// A copy that fails after staging continues from it. Only Node.run uses it.
	stagedLog raftLog

	// The remaining fields are guarded by Node.mu. Only Node.run and the replica
	// that it starts write log, so run reads it without the mutex between replicas.

	// log.start.Index <= checkpoint.Applied.Index <= applied.Index <= the last durable index.
	log        raftLog
	checkpoint *checkpoint
	applied    position
	// state is checkpoint plus the writes of the entries up to applied.
	state *kv.Overlay
	// isStateMachineStaged is set while the memory of the state machine belongs to the staged checkpoint, not to state.
	isStateMachineStaged bool
	// transfers holds the copies in progress by ID. A member may have several, because a request that it has
	// abandoned can arrive after its next one, and must not end that.
	transfers map[uint64]*transfer
	exports   map[*Export]struct{}
}

// wrapDiskError classifies an error after which the storage must be opened again.
func wrapDiskError(err error) error {
	if err == nil {
		return nil
	}
	return errcode.New(errcode.DiskUnavailable, "consensus directory: %w", err)
}

// openStorage loads the directory and restores the state machine from it.
// A corrupt directory is discarded, and loads as an empty one.
func (n *Node) openStorage() (*storage, error) {
	config := &n.config
	s := &storage{file: logFile{fs: config.FS, directory: config.Directory}, nonce: DrawNonce()}
	s.transfers, s.exports = map[uint64]*transfer{}, map[*Export]struct{}{}
	loadAndRestore := func() error {
		err := n.loadAddresses()
		if err == nil {
			err = s.load(config)
		}
		if err == nil {
			err = s.migrateState(config)
		}
		if err == nil {
			n.withLock(func() { err = s.restoreStateLocked(config.StateMachine) })
		}
		return err
	}
	err := loadAndRestore()
	if isCorruption(err) {
		if err = errors.Join(s.close(), n.discardDirectory(err)); err == nil {
			err = loadAndRestore()
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open consensus directory %s: %w", config.Directory, err), s.close())
	}
	return s, nil
}

func isCorruption(err error) bool { return errors.Is(err, errCorrupt) || errors.Is(err, kv.ErrCorrupt) }

// discardDirectory retires the log and the state, which must be closed. loadAddresses writes the address file again.
func (n *Node) discardDirectory(damage error) error {
	config := &n.config
	config.Logger.Error("discarding the damaged consensus directory", "directory", config.Directory, "error", damage)
	file := logFile{fs: config.FS, directory: config.Directory}
	_ = config.FS.Remove(n.getAddressPath()) // It may not exist. If it stays unreadable, so does the directory.
	return errors.Join(file.discard(), config.State.Discard())
}

// getFailure returns a disk error once the store has failed.
func (s *storage) getFailure() error { return wrapDiskError(s.store.GetFailure()) }

func (s *storage) load(config *Config) (err error) {
	if s.log, err = s.file.readLog(); err != nil {
		return err
	}
	if s.log.isVersion1 {
		// Release 0.1.0 would discard a directory with migrated state as corrupt, but it refuses a newer log.
		if err := s.file.rewriteLog(&s.log); err != nil {
			return err
		}
	}
	if s.store, err = config.State.Open(); err != nil {
		return err
	}
	if s.log.identity.ClusterID == 0 {
		// A checkpoint without a log is the remainder of an interrupted copy or of a deleted file.
		if err := s.log.slot.deleteKeys(s.store); err != nil {
			return err
		}
	}
	if s.checkpoint, err = s.log.slot.openCheckpoint(s.store); err != nil {
		return err
	}
	if record := s.checkpoint.checkpointRecord; record.ClusterID != s.log.identity.ClusterID || !s.log.hasPosition(record.Applied) {
		return fmt.Errorf("%w: the checkpoint (cluster %x, index %d) does not match the log (cluster %x, indexes %d to %d)", errCorrupt,
			record.ClusterID, record.Applied.Index, s.log.identity.ClusterID, s.log.start.Index, s.log.getLast().Index)
	}
	return nil
}

// migrateState converts the checkpoint in place. Each part is one atomic commit,
// so after a crash or a failed write the next start continues from the last one.
func (s *storage) migrateState(config *Config) error {
	for partCount := 0; ; partCount++ {
		changes, isCurrent := &kv.Overlay{Base: s.checkpoint}, false
		if err := kv.CatchReadFailure(func() { isCurrent = config.StateMachine.Migrate(changes) }); err != nil || isCurrent {
			return err
		}
		if partCount == 0 {
			config.Logger.Info("migrating the catalog state", "directory", config.Directory)
		}
		if err := s.log.slot.commitChanges(s.store, changes.ListChanges(), nil); err != nil {
			return err
		}
		migrated, err := s.log.slot.openCheckpoint(s.store)
		if err != nil {
			return err
		}
		s.checkpoint.Close()
		s.checkpoint = migrated
	}
}

// restoreStateLocked resets the state machine to the checkpoint.
func (s *storage) restoreStateLocked(stateMachine StateMachine) error {
	s.applied, s.state, s.isStateMachineStaged = s.checkpoint.Applied, &kv.Overlay{Base: s.checkpoint}, false
	var err error
	readFailure := kv.CatchReadFailure(func() { err = stateMachine.Restore(s.state) })
	return errors.Join(readFailure, err)
}

func (s *storage) close() error {
	for _, transfer := range s.transfers {
		transfer.close()
	}
	if s.checkpoint != nil {
		s.checkpoint.Close()
	}
	err := s.file.close()
	if s.store != nil {
		err = errors.Join(err, s.store.Close())
	}
	s.store, s.checkpoint = nil, nil
	return err
}

// installLog durably replaces the member's log, and its state too if log names
// the other slot. No replica may be running.
//
// The member may have voted in any term up to log.term and lost the record of it,
// so the new log records a vote for itself, which rules out another one in that term.
func (n *Node) installLog(log raftLog) error {
	s := n.storage
	s.stagedLog = raftLog{}
	log.term, log.vote = max(log.term, s.log.term), n.id
	if err := s.file.rewriteLog(&log); err != nil {
		return wrapDiskError(err)
	}
	if log.slot == s.log.slot {
		n.withLock(func() { s.log = log })
		return nil
	}
	staged, err := log.slot.openCheckpoint(s.store)
	if err != nil {
		return wrapDiskError(err)
	}
	n.withLock(func() {
		s.checkpoint.Close()
		s.log, s.checkpoint = log, staged
		err = s.restoreStateLocked(n.config.StateMachine)
	})
	if err != nil {
		return wrapDiskError(err)
	}
	return wrapDiskError(log.slot.getOther().deleteKeys(s.store))
}
