package consensus

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/wakeup"
)

// logWriter tracks what storage.log has and the log file lacks. All changes made
// during one fsync share the next.
type logWriter struct {
	wakeups wakeup.Signal
	// isDirty is set by a change of the entries, the term or the vote.
	isDirty bool
	// firstDirtyIndex is the lowest index that changed, or 0.
	firstDirtyIndex uint64
	// needsRewrite is set by a compaction.
	needsRewrite bool
	// responses may be delivered once the changes before them are durable.
	responses []*raftpb.Message
	// err is the first failure. Nothing is written after it.
	err error
	// stalledTicks counts the ticks for which a leader has stayed at stalledIndex, with committed entries to apply.
	stalledTicks int
	stalledIndex uint64
}

const maxStalledTicks = int(1500 * time.Millisecond / tickInterval)

var errStalledDisk = errors.New("the write of committed entries has stalled")

// tickLogWriterLocked stops a leader whose disk lags far behind a quorum of its followers.
// Its heartbeats would prevent an election, but it can apply only what it has written.
func (r *replica) tickLogWriterLocked() {
	writer, appliedIndex := &r.logWriter, r.storage.applied.Index
	if r.leaderID != r.node.id || appliedIndex != writer.stalledIndex || appliedIndex >= r.raft.BasicStatus().GetCommit() {
		writer.stalledTicks, writer.stalledIndex = 0, appliedIndex
	} else if writer.stalledTicks++; writer.stalledTicks >= maxStalledTicks {
		r.stopLocked(errStalledDisk)
	}
}

// enqueueWriteLocked applies a MsgStorageAppend to storage.log, and schedules its write.
func (r *replica) enqueueWriteLocked(request *raftpb.Message) {
	log, writer := &r.storage.log, &r.logWriter
	if term, vote := request.GetTerm(), request.GetVote(); term != 0 && (term != log.term || vote != log.vote) {
		log.term, log.vote, writer.isDirty = term, vote, true
	}
	if entries := request.GetEntries(); len(entries) > 0 {
		log.appendEntries(entries)
		if index := entries[0].GetIndex(); writer.firstDirtyIndex == 0 || index < writer.firstDirtyIndex {
			writer.firstDirtyIndex = index
		}
		writer.isDirty = true
	}
	for _, response := range request.GetResponses() {
		// Output is processed after every step, so a vote answers the latest request of its candidate.
		if response.GetType() == raftpb.MsgVoteResp {
			response.Context = r.voteRequests[response.GetTo()].GetContext()
		}
	}
	writer.responses = append(writer.responses, request.GetResponses()...)
	writer.wakeups.Notify()
}

func (r *replica) runLogWriter(ctx context.Context) {
	for r.logWriter.wakeups.Wait(ctx) {
		if err := r.flushLog(); err != nil {
			r.node.withLock(func() { r.stopLocked(err) })
		}
	}
}

// flushLog makes storage.log durable, then delivers the responses that waited for that.
func (r *replica) flushLog() error {
	var log raftLog
	var pending logWriter
	writer := &r.logWriter
	r.node.withLock(func() {
		log, pending = r.storage.log, *writer
		writer.isDirty, writer.firstDirtyIndex, writer.needsRewrite, writer.responses = false, 0, false, nil
	})
	switch file := &r.storage.file; {
	case writer.err != nil:
	case pending.needsRewrite:
		writer.err = wrapDiskError(file.rewriteLog(&log))
	case pending.firstDirtyIndex != 0:
		writer.err = wrapDiskError(file.appendUpdate(log.term, log.vote, log.listEntriesAfter(pending.firstDirtyIndex-1)))
	case pending.isDirty:
		writer.err = wrapDiskError(file.appendUpdate(log.term, log.vote, nil))
	}
	if writer.err == nil {
		r.withLockIfRunning(func() { r.routeMessagesLocked(pending.responses) })
	}
	return writer.err
}
