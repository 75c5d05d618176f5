package consensus

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/wakeup"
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
	// recentCommits holds the commit index at each of the last ticks, oldest first.
	recentCommits [lagTicks]uint64
	// stalledTicks rises at each tick at which a leader has not applied recentCommits[0], and falls at the others.
	// Progress does not reset it: a disk that completes one fsync a second stalls every commit too.
	stalledTicks int
	// isWriting is set during a write, and writingTicks counts the ticks since its start.
	isWriting    bool
	writingTicks int
}

const (
	lagTicks        = int(250 * time.Millisecond / tickInterval)
	maxStalledTicks = int(time.Second / tickInterval)
	// maxWritingTicks is how long one write may take before a follower, which applies nothing meanwhile, reports itself
	// as Recovering. It stays in Raft, because the others may need its acknowledgement however late that is.
	maxWritingTicks = int(3 * time.Second / tickInterval)
)

var errStalledDisk = errors.New("the write of committed entries has stalled")

// tickLogWriterLocked stops a leader whose disk hangs, or lags far behind a quorum of its followers.
// Its heartbeats would prevent an election, but it can apply only what it has written.
func (r *replica) tickLogWriterLocked() {
	writer := &r.logWriter
	if writer.isWriting {
		writer.writingTicks++
		r.publishStatusLocked()
	}
	if r.leaderID == r.node.id && r.node.findHungCall() != nil {
		r.stopLocked(errStalledDisk)
		return
	}
	isLagging := r.leaderID == r.node.id && r.storage.applied.Index < writer.recentCommits[0]
	copy(writer.recentCommits[:], writer.recentCommits[1:])
	writer.recentCommits[lagTicks-1] = r.raft.BasicStatus().GetCommit()
	if !isLagging {
		writer.stalledTicks = max(0, writer.stalledTicks-1)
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
		writer.isWriting = true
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
		r.withLockIfRunning(func() {
			wasStalled := writer.writingTicks >= maxWritingTicks
			if writer.isWriting, writer.writingTicks = false, 0; wasStalled {
				r.publishStatusLocked()
			}
			r.routeMessagesLocked(pending.responses)
			r.processReadyLocked()
			r.observeOwnWriteLocked(log.getLast())
		})
	}
	return writer.err
}
