package consensus

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/rpc"
)

// activeLeaderTimeout is how long after its last heartbeat a leader counts as running.
const activeLeaderTimeout = electionTicks * tickInterval

// leaderHeartbeat is the arrival of a heartbeat from a leader of the member's stored group.
type leaderHeartbeat struct {
	leaderName string
	time       time.Time
}

// ObserveGeneration takes the member out of Raft if generation has replaced its own. The new group may have
// other addresses, and then never calls this member, which could keep a quorum with other replaced ones.
func (n *Node) ObserveGeneration(clusterID, generation uint64) {
	if status := n.GetStatus(); status.ClusterID != clusterID || status.Generation >= generation {
		return
	}
	n.withLock(func() { n.observeGenerationLocked(clusterID, generation) })
}

func (n *Node) observeGenerationLocked(clusterID, generation uint64) {
	n.newestGenerations[clusterID] = max(n.newestGenerations[clusterID], generation)
	if r := n.replica; r != nil && n.checkGenerationLocked(r.storage.log.identity) != nil {
		r.stopLocked(errSuperseded)
	}
}

// fenceProcedure takes the recipient out of every generation before the given one, and replies with its final report.
var fenceProcedure = rpc.Procedure[fenceRequest, report]{Method: 7}

type fenceRequest struct {
	Recipient string `cbor:"1,keyasint"`
	// Nonce keeps a delayed request from stopping a later process.
	Nonce    uint64   `cbor:"2,keyasint"`
	Identity identity `cbor:"3,keyasint"`
}

func (n *Node) serveFence(_ context.Context, request *fenceRequest) (*report, error) {
	return withStorage(n, request.Recipient, func(s *storage) (*report, error) {
		if err := s.checkNonce(request.Recipient, request.Nonce); err != nil {
			return nil, err
		}
		n.observeGenerationLocked(request.Identity.ClusterID, request.Identity.Generation)
		return new(n.buildReportLocked()), nil
	})
}

// isAtGenerationStart reports whether the last entry is the one that seedGroup has appended.
func (l *raftLog) isAtGenerationStart() bool {
	if len(l.entries) == 0 {
		return false
	}
	return bytes.HasPrefix(l.entries[len(l.entries)-1].GetData(), []byte{kindGeneration})
}

// checkGenerationLocked fails if group is known to be replaced.
func (n *Node) checkGenerationLocked(group identity) error {
	if newest := n.newestGenerations[group.ClusterID]; newest > group.Generation {
		return fmt.Errorf("a recovery has replaced its generation %d with generation %d; stop it, or restart it with the current --join; "+
			"only if that recovery has failed, or its coordinators are lost too, run `shardstat recover`", group.Generation, newest)
	}
	return nil
}

// observeHeartbeats lets Recover see a leader that it cannot reach, or that is not among the configured members.
func (n *Node) observeHeartbeats(received *envelope) {
	if !slices.ContainsFunc(received.messages, func(message *raftpb.Message) bool { return message.GetType() == raftpb.MsgHeartbeat }) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.storage == nil {
		return
	}
	stored := n.storage.log.identity
	if stored.isEqual(identity{ClusterID: received.clusterID, Generation: received.generation}) && received.from-1 < uint64(len(stored.Names)) {
		n.lastHeartbeat = leaderHeartbeat{leaderName: stored.Names[received.from-1], time: time.Now()}
	}
}

func (n *Node) getActiveLeaderLocked() string {
	if time.Since(n.lastHeartbeat.time) > activeLeaderTimeout {
		return ""
	}
	return n.lastHeartbeat.leaderName
}
