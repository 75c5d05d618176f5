package consensus

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/rpc"
)

const deliveryTimeout = 2 * time.Second

// sender makes the calls to one member. Messages that wait for its pipeline share the next envelope.
type sender struct {
	id           uint64
	wakeups      wakeup.Signal
	queue        []*raftpb.Message
	pipeline     pipeline
	lastSequence uint64
}

func (r *replica) sendLocked(message *raftpb.Message) {
	to := message.GetTo()
	switch message.GetType() {
	case raftpb.MsgPreVote:
		if r.noCampaignTicks > 0 {
			return
		}
	case raftpb.MsgApp:
		r.sequencer.maybeMarkUrgent(message)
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
		r.node.withLock(func() {
			isUrgent := slices.ContainsFunc(sender.queue, isUrgentMessage)
			if len(sender.queue) > 0 && r.admitOperationLocked(&sender.pipeline, isUrgent, sender.wakeups.Notify) {
				r.startCallLocked(ctx, sender, isUrgent)
			}
		})
	}
}

func (r *replica) startCallLocked(ctx context.Context, sender *sender, isUrgent bool) {
	sender.lastSequence++
	outgoing := &envelope{
		clusterID: r.storage.log.identity.ClusterID, generation: r.storage.log.identity.Generation, from: r.node.id, to: sender.id,
		addressDigest: r.addressDigest, sequence: sender.lastSequence, isPipelined: sender.pipeline.all.inFlightCount > 0, messages: sender.queue,
	}
	request, isToLeader := outgoing.encode(), sender.id == r.leaderID
	sender.queue = nil
	sender.pipeline.startOperation(len(request), isUrgent)
	reportCount := r.durability.reportCount
	r.tasks.Go(func() {
		callContext, cancel := context.WithTimeout(ctx, deliveryTimeout)
		defer cancel()
		peer := r.node.getMembers().getPeer(sender.id)
		encodedReply, err := r.node.config.Transport.Call(callContext, peer, rpc.Interactive, methodDeliver, request)
		if errcode.Get(err) == errcode.Conflict {
			_ = r.node.exchangeAddresses(callContext, peer) // The next refused message repeats it.
		}
		var reply deliveryReply
		if err == nil {
			reply, err = decodeDeliveryReply(encodedReply)
		}
		r.node.ObserveGeneration(outgoing.clusterID, reply.newerGeneration)
		r.withLockIfRunning(func() {
			sender.pipeline.endOperation(len(request), isUrgent)
			sender.wakeups.Notify()
			if err != nil {
				r.raft.ReportUnreachable(sender.id)
				r.proposer.observeFailedCall(outgoing.messages)
			} else if isToLeader {
				r.lagTracker.observeContact()
			}
			r.observeDurablePositionLocked(sender.id, reply.durable, reportCount)
		})
	})
}
