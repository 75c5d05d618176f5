package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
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
	n.withLock(func() {
		n.newestGenerations[clusterID] = max(n.newestGenerations[clusterID], generation)
		if r := n.replica; r != nil && n.checkGenerationLocked(r.storage.log.identity) != nil {
			r.stopLocked(errSuperseded)
		}
	})
}

// checkGenerationLocked fails if group is known to be replaced.
func (n *Node) checkGenerationLocked(group identity) error {
	if newest := n.newestGenerations[group.ClusterID]; newest > group.Generation {
		return fmt.Errorf("a recovery has replaced its generation %d with generation %d; stop it, or restart it with the current --join; "+
			"only if the recovered coordinators are lost too, run `shardstat recover`", group.Generation, newest)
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
