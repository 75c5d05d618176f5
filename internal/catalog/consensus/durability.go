package consensus

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// The reply to a call with an urgent message waits for the recipient's fsync, and names its last durable entry.
//
//   - For a leader, that is the follower's acknowledgement, which thus waits in no pipeline.
//   - A follower commits the entries that it and the leader of their term both have on disk, if two members are a quorum.
//     That is Raft's own condition for a commit. Its proposal then takes one round trip instead of two.
//
// The leader can lose its disk while the reply is in flight. Its next process recovers from this member's report, which may lack the entry.
// So a follower uses a reply only if it has not reported since the start of the call. The process that replied was running
// after that start, so every report to a later process follows the commit. See journal/one-round-trip-commits.md.

// maxWriteWait bounds the time for which a slow disk holds a call in the sender's pipeline. Raft's own messages then commit the entry.
const maxWriteWait = tickInterval

// deliveryReply is the reply to an envelope. Its zero value is encoded as no bytes.
type deliveryReply struct {
	// newerGeneration is 0 unless the recipient's generation has replaced the sender's.
	newerGeneration uint64
	// durable is zero, or the last entry on the recipient's disk, which is then of the recipient's current term.
	durable position
}

func (d deliveryReply) encode() []byte {
	if d == (deliveryReply{}) {
		return nil
	}
	var writer wire.Writer
	writer.PutUint(d.newerGeneration)
	writer.PutUint(d.durable.Term)
	writer.PutUint(d.durable.Index)
	return writer.Buffer
}

func decodeDeliveryReply(encoded []byte) (deliveryReply, error) {
	if len(encoded) == 0 {
		return deliveryReply{}, nil
	}
	reader := wire.NewReader(encoded)
	reply := deliveryReply{newerGeneration: reader.ReadUint(), durable: position{Term: reader.ReadUint(), Index: reader.ReadUint()}}
	if err := reader.Finish(); err != nil {
		return deliveryReply{}, err
	}
	return reply, nil
}

// durabilityTracker records which entries are on the disks of this member and of its leader. It is guarded by Node.mu.
type durabilityTracker struct {
	// own is the last entry of this replica's latest write. leader is zero, or from a reply that no report has followed.
	own, leader position
	// reportCount counts the reports of this replica.
	reportCount uint64
	// writes is those that replies wait for.
	writes []*awaitedWrite
}

// awaitedWrite is the write of the log up to minIndex.
type awaitedWrite struct {
	minIndex uint64
	deadline time.Time
	// durable receives deliveryReply.durable.
	durable chan position
}

func (t *durabilityTracker) observeReport() {
	t.reportCount++
	t.leader = position{}
}

func (r *replica) isQuorumOfTwo() bool { return r.node.getMembers().getQuorumSize() == 2 }

// maybeAwaitWriteLocked returns the write of the current log, or nil if the sender of received has no use for its result.
func (r *replica) maybeAwaitWriteLocked(received *envelope) *awaitedWrite {
	isUseful := r.leaderID == received.from || r.leaderID == r.node.id && r.isQuorumOfTwo()
	if !isUseful || r.node.replica != r || !slices.ContainsFunc(received.messages, isUrgentMessage) {
		return nil
	}
	write := &awaitedWrite{minIndex: r.storage.log.getLast().Index, deadline: time.Now().Add(maxWriteWait), durable: make(chan position, 1)}
	r.durability.writes = append(r.durability.writes, write)
	r.settleWritesLocked()
	return write
}

// waitForDurablePosition returns deliveryReply.durable.
func (w *awaitedWrite) waitForDurablePosition(ctx context.Context) position {
	ctx, cancel := context.WithDeadline(ctx, w.deadline)
	defer cancel()
	select {
	case durable := <-w.durable:
		return durable
	case <-ctx.Done():
		return position{}
	}
}

// settleWritesLocked delivers the results of the writes that have finished, and drops those past their deadlines.
func (r *replica) settleWritesLocked() {
	own := r.durability.own
	r.durability.writes = slices.DeleteFunc(r.durability.writes, func(write *awaitedWrite) bool {
		if own.Term != r.storage.log.term || own.Index < write.minIndex {
			return time.Now().After(write.deadline)
		}
		write.durable <- own
		return true
	})
}

// observeOwnWriteLocked records that the log file ends at last. Raft's output must have been processed.
func (r *replica) observeOwnWriteLocked(last position) {
	if r.node.replica == r {
		r.durability.own = last
		r.settleWritesLocked()
		r.maybeCommitOnFollowerLocked()
	}
}

// observeDurablePositionLocked handles the deliveryReply.durable of member from. reportCount is that at the start of the call.
func (r *replica) observeDurablePositionLocked(from uint64, durable position, reportCount uint64) {
	switch t := &r.durability; {
	case durable.Term != r.storage.log.term || durable.Index == 0:
	case r.leaderID == r.node.id:
		r.stepLocked(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &from, To: new(r.node.id), Term: &durable.Term, Index: &durable.Index})
	case r.leaderID == from && reportCount == t.reportCount && durable.compare(t.leader) > 0:
		t.leader = durable
		r.maybeCommitOnFollowerLocked()
	}
}

// maybeCommitOnFollowerLocked commits the entries of the current term that are on both disks, and so all before them.
func (r *replica) maybeCommitOnFollowerLocked() {
	own, leader, term := r.durability.own, r.durability.leader, r.storage.log.term
	if own.Term != term || leader.Term != term || r.leaderID == 0 || !r.isQuorumOfTwo() {
		return
	}
	if index := min(own.Index, leader.Index); index > r.raft.BasicStatus().GetCommit() {
		// Raft checks the term and the position again. It acknowledges this empty append like any other.
		_ = r.raft.Step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(r.leaderID), To: new(r.node.id), Term: &term, LogTerm: &term, Index: &index, Commit: &index,
		})
	}
}
