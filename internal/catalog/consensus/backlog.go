package consensus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/catalog/kv"
)

const (
	// backlogSlot holds no checkpoint. Its keys are log indexes, and each value is a chunk of the entries after that index.
	backlogSlot slot = 2
	// backlogFetchInterval is how long a copy works on the state between two fetches of the backlog.
	backlogFetchInterval = 250 * time.Millisecond
)

// backlog is the entries that are committed while a member copies the state. The member fetches them before the source
// compacts them, keeps them on its own disk, and applies them to the staged checkpoint. However long the copy takes,
// the memory of both members is bounded, and the copy ends close to the source's applied index.
type backlog struct {
	download *download
	// stagedLog.start is the position of the staged checkpoint. The backlog is the entries after it up to lastIndex.
	stagedLog raftLog
	lastIndex uint64
	// pendingBytes is the size of the chunks that have not been applied.
	pendingBytes  int
	loader        *kv.Loader
	lastFetchTime time.Time
}

func encodeBacklogKey(afterIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, afterIndex)
}

// maybeFetchEntries extends the backlog to the index that the source has applied at the first request.
func (b *backlog) maybeFetchEntries(ctx context.Context) error {
	if time.Since(b.lastFetchTime) < backlogFetchInterval {
		return nil
	}
	targetIndex, err := b.fetchChunk(ctx)
	for err == nil && b.lastIndex < targetIndex {
		var appliedIndex uint64
		appliedIndex, err = b.fetchChunk(ctx)
		targetIndex = min(targetIndex, appliedIndex) // a source that restores its checkpoint reports a lower index
	}
	b.lastFetchTime = time.Now()
	return err
}

// fetchChunk appends the next chunk, if there is one, and returns the applied index of the source.
func (b *backlog) fetchChunk(ctx context.Context) (appliedIndex uint64, err error) {
	afterIndex := b.lastIndex
	chunk, err := b.download.readChunk(ctx, readTransferRequest{IsCommitted: true, AfterIndex: afterIndex})
	if err != nil {
		return 0, err
	}
	if chunk.AppliedIndex <= afterIndex {
		return chunk.AppliedIndex, nil
	}
	entries, err := b.download.decodeEntries(chunk.Entries, afterIndex)
	if err != nil {
		return 0, err
	}
	b.lastIndex += uint64(len(entries))
	b.pendingBytes += len(chunk.Entries)
	return chunk.AppliedIndex, wrapDiskError(b.loader.Put(encodeBacklogKey(afterIndex), chunk.Entries))
}

// replayEntries applies the backlog to the staged checkpoint, and then deletes it.
// The entries that are committed during the last pass are left to the next transfer.
func (b *backlog) replayEntries(ctx context.Context) error {
	if b.lastIndex == b.stagedLog.start.Index {
		return nil
	}
	for isFirst, isLast := true, false; !isLast; isFirst = false {
		if err := b.maybeFetchEntries(ctx); err != nil {
			return err
		}
		isLast = b.isWithinRetention()
		if err := b.advanceCheckpoint(ctx, isFirst); err != nil {
			return err
		}
	}
	return wrapDiskError(backlogSlot.deleteKeys(b.download.node.storage.store))
}

// isWithinRetention reports whether the backlog is at most half of what every member retains in its log.
func (b *backlog) isWithinRetention() bool {
	return b.lastIndex-b.stagedLog.start.Index <= b.download.node.config.RetainedEntries/2 && b.pendingBytes <= retainedBytes/2
}

// advanceCheckpoint applies up to about checkpointBytes of the backlog, and commits the staged checkpoint.
// needsRestore means that the state machine does not hold the staged state yet.
func (b *backlog) advanceCheckpoint(ctx context.Context, needsRestore bool) error {
	n, log := b.download.node, &b.stagedLog
	store, stateMachine := n.storage.store, n.config.StateMachine
	if err := b.loader.Flush(); err != nil {
		return wrapDiskError(err)
	}
	staged, err := log.slot.openCheckpoint(store)
	if err != nil {
		return wrapDiskError(err)
	}
	defer staged.Close()
	state := &kv.Overlay{Base: staged}
	if needsRestore {
		var restoreErr error
		readErr := b.useStateMachine(func() { restoreErr = stateMachine.Restore(state) })
		if err := cmp.Or(readErr, wrapDiskError(restoreErr)); err != nil {
			return err
		}
	}
	for flushedIndex, appliedBytes := b.lastIndex, 0; log.start.Index < flushedIndex && appliedBytes < checkpointBytes; {
		encodedBytes, err := b.applyChunk(staged.snapshot, state)
		if err == nil {
			err = b.maybeFetchEntries(ctx)
		}
		if err != nil {
			return err
		}
		appliedBytes += encodedBytes
	}
	if err := b.useStateMachine(func() { stateMachine.Flush(state) }); err != nil {
		return err
	}
	record := &checkpointRecord{ClusterID: log.identity.ClusterID, Applied: log.start}
	return wrapDiskError(log.slot.commitChanges(store, state.ListChanges(), record))
}

// applyChunk reads the chunk after stagedLog.start from snapshot, applies it to state, and returns its size.
func (b *backlog) applyChunk(snapshot kv.Reader, state kv.Writer) (encodedBytes int, err error) {
	afterIndex := b.stagedLog.start.Index
	var entries []*raftpb.Entry
	readErr := b.useStateMachine(func() {
		// The state machine may retain a command after snapshot is closed.
		encoded := bytes.Clone(snapshot.Get(backlogSlot.addPrefix(encodeBacklogKey(afterIndex))))
		encodedBytes = len(encoded)
		entries, err = b.download.decodeEntries(encoded, afterIndex)
		for _, entry := range entries {
			applyEntry(b.download.node.config.StateMachine, state, entry, decodeCommittedEntry(entry), func(int, any) {})
			b.stagedLog.start = position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
	})
	b.pendingBytes -= encodedBytes
	return encodedBytes, cmp.Or(readErr, err)
}

// useStateMachine calls use, which runs the state machine on the staged state, and returns the failure of a read.
// No replica is running, so Node.View cannot observe that state. copyMember restores the state machine at its end.
func (b *backlog) useStateMachine(use func()) (err error) {
	n := b.download.node
	n.withLock(func() {
		n.storage.isStateMachineStaged = true
		err = kv.CatchReadFailure(use)
	})
	return wrapDiskError(err)
}
