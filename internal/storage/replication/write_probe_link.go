package replication

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// linkProbeBytes exceeds a jumbo frame, so that a link probe has a packet of the full MTU.
const linkProbeBytes = 10 << 10

// probeLink blocks if the link to peer drops large packets.
func (n *Node) probeLink(ctx context.Context, peer rpc.Peer) error {
	_, err := n.config.Transport.Call(ctx, peer, rpc.Diagnostic, methodPing, make([]byte, linkProbeBytes))
	return err
}

// listSuspectLinks returns the workers that need probeLink to pass: those that failed an append or the last round,
// and with hasMissedFault all targets in other zones. Probing every link in each round would saturate a slow uplink.
func (n *Node) listSuspectLinks(list *catalog.ProbeTargetList, hasMissedFault bool) []snapshot.WorkerID {
	workers, targets := n.failures.listRecent(), n.probes.listFailed()
	if hasMissedFault {
		targets = slices.Concat(targets, list.OtherZones)
	}
	for _, target := range targets {
		workers = append(workers, target.Worker)
	}
	return workers
}
