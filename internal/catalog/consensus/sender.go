package consensus

import (
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/rpc"
)

const deliveryTimeout = 2 * time.Second

// sender keeps one call in flight to one member. Messages that arrive meanwhile share the next envelope.
type sender struct {
	id      uint64
	peer    rpc.Peer
	wakeups wakeup.Signal
	queue   []*raftpb.Message
}

func (r *replica) sendLocked(message *raftpb.Message) {
	to := message.GetTo()
	switch message.GetType() {
	case raftpb.MsgPreVote:
		if r.noCampaignTicks > 0 {
			return
		}
	case raftpb.MsgVote:
		message.Context = r.encodeNonce()
	case raftpb.MsgSnap:
		// The follower fetches the state by itself. Raft probes it again after its next heartbeat response.
		r.raft.ReportSnapshot(to, raft.SnapshotFailure)
	}
	sender := r.senders[to]
	sender.queue = append(sender.queue, message)
	sender.wakeups.Notify()
}

func (r *replica) runSender(ctx context.Context, sender *sender) {
	for sender.wakeups.Wait(ctx) {
		outgoing, isToLeader := envelope{from: r.node.id, to: sender.id}, false
		r.node.withLock(func() {
			isToLeader = sender.id == r.leaderID
			outgoing.clusterID, outgoing.generation = r.storage.log.identity.ClusterID, r.storage.log.identity.Generation
			outgoing.messages, sender.queue = sender.queue, nil
		})
		if len(outgoing.messages) == 0 {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, deliveryTimeout)
		reply, err := r.node.config.Transport.Call(callContext, sender.peer, rpc.Interactive, methodDeliver, outgoing.encode())
		cancel()
		if generation, length := binary.Uvarint(reply); length > 0 {
			r.node.ObserveGeneration(outgoing.clusterID, generation)
		}
		if err != nil {
			r.withLockIfRunning(func() {
				r.raft.ReportUnreachable(sender.id)
				r.proposer.mayBeLost = r.proposer.mayBeLost || sender.id == r.proposer.message.GetTo()
			})
		} else if isToLeader {
			r.node.withLock(r.lagTracker.observeContact)
		}
	}
}
