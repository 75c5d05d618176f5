package replication

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

// admitGroupProcedure is store.AdmitGroup. Its request is the decoded size of the group.
var admitGroupProcedure = rpc.Procedure[int64, struct{}]{Method: 75}

// waitForAdmission waits until batches are admitted by each replica of extent whose last reply required that.
// It sends no batch, so extent remains usable after errcode.Overloaded. isRetryable is that of replicateGroup.
func (n *Node) waitForAdmission(extent *openExtent, batches []*pendingBatch) (isRetryable bool, err error) {
	var decodedBytes int64
	for _, pending := range batches {
		decodedBytes += pending.backlogBytes
	}
	ctx, cancel := context.WithTimeout(n.ctx, n.config.Limits.QueueTimeout)
	defer cancel()
	for _, replica := range extent.replicas {
		if _, isRequired := n.backloggedWorkers.Load(replica.Worker); !isRequired || decodedBytes == 0 {
			continue
		}
		err := n.runWhileAlive(ctx, replica.Peer, func(ctx context.Context) error {
			_, err := admitGroupProcedure.Call(ctx, n.config.Transport, replica.Peer, &decodedBytes)
			return err
		})
		switch {
		case err == nil:
		case ctx.Err() != nil || errcode.Get(err) == errcode.Timeout:
			return false, errcode.New(errcode.Overloaded, "worker %s receives batches faster than it can index them, and has not admitted this one within %s",
				replica.Peer.Name, n.config.Limits.QueueTimeout)
		default:
			return n.handleReplicaFailure(extent.id, appendOutcome{replica: replica, err: err})
		}
	}
	return false, nil
}
