package consensus

import (
	"bytes"
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// serveDeliver replies with an encoded deliveryReply.
func (n *Node) serveDeliver(ctx context.Context, request []byte) ([]byte, error) {
	received, err := decodeEnvelope(request)
	if err != nil {
		return nil, err
	}
	status := n.GetStatus()
	if status.ClusterID == received.clusterID && status.Generation > received.generation {
		return deliveryReply{newerGeneration: status.Generation}.encode(), nil
	}
	n.observeHeartbeats(received)
	// A recovering member refuses another table too. It may know no current address, and then depends on the sender's exchange.
	if err := n.checkAddressDigest(received.addressDigest); err != nil && status.ClusterID == received.clusterID {
		return nil, err
	}
	write, err := n.deliverInOrder(ctx, received)
	if write == nil {
		return nil, err
	}
	return deliveryReply{durable: write.waitForDurablePosition(ctx)}.encode(), nil
}

// deliverInOrder returns the write that the reply to received waits for, or nil.
func (n *Node) deliverInOrder(ctx context.Context, received *envelope) (write *awaitedWrite, err error) {
	if received.from <= maxMembers { // receiveLocked refuses any other sender.
		order := &n.arrivalOrders[received.from]
		order.waitForPredecessor(ctx, received)
		defer order.recordDelivery(received)
	}
	unavailableErr := n.withReplica(func(r *replica) {
		if err = r.receiveLocked(received); err == nil {
			write = r.maybeAwaitWriteLocked(received)
		}
	})
	if unavailableErr != nil {
		// The leader repeats this call with every heartbeat, so the reply is kept short.
		return nil, errcode.New(errcode.Unreachable, "recovering")
	}
	return write, err
}

func (r *replica) receiveLocked(received *envelope) error {
	if received.to != r.node.id || r.senders[received.from] == nil {
		return errcode.New(errcode.Conflict, "a message from member ID %d to ID %d reached ID %d", received.from, received.to, r.node.id)
	}
	if err := r.storage.checkIdentityLocked(identity{ClusterID: received.clusterID, Generation: received.generation}); err != nil {
		if r.storage.isSupersededBy(received.clusterID, received.generation) {
			r.stopLocked(errSuperseded)
		}
		return err
	}
	if err := r.node.checkAddressDigest(received.addressDigest); err != nil {
		return err
	}
	for _, message := range received.messages {
		if r.node.replica == r {
			r.stepLocked(message)
			r.processReadyLocked()
		}
	}
	return nil
}

func (r *replica) stepLocked(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgProp:
		r.acceptBatchLocked(message)
		return
	case raftpb.MsgApp:
		r.lagTracker.observeCommitIndex(message.GetCommit())
	case raftpb.MsgSnap:
		// Raft needs only the position, if this log has it: as an empty append, it yields the acknowledgement.
		snapshot := position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		if message.GetTerm() >= r.storage.log.term && snapshot.Index > r.storage.applied.Index && !r.storage.log.hasPosition(snapshot) {
			r.stopLocked(laggingError{leader: r.node.getMembers().getPeer(message.GetFrom())})
			return
		}
		message.Type, message.Commit = raftpb.MsgApp.Enum(), message.Index
	case raftpb.MsgVote:
		r.voteRequests[message.GetFrom()] = message
	case raftpb.MsgVoteResp:
		// A vote for an earlier process of this member was granted for a log that may be lost.
		if !bytes.Equal(message.GetContext(), r.encodeNonce()) {
			return
		}
	}
	_ = r.raft.Step(message) // Step refuses only messages that no member sends
}

func (r *replica) encodeNonce() []byte { return binary.LittleEndian.AppendUint64(nil, r.nonce) }
