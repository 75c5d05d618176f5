package driver

import (
	"context"

	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// Probe makes a worker ping groups of peers. The links between workers can fail apart from those to a coordinator.
var Probe = rpc.Procedure[[][]rpc.Peer, ProbeReply]{Method: 117}

// ProbeReply is the outcome of a Probe.
type ProbeReply struct {
	// UnreachableGroups has the indexes of the groups of which no peer answered.
	UnreachableGroups []int `cbor:"1,keyasint,omitempty"`
}

func (s *Service) serveProbe(ctx context.Context, groups *[][]rpc.Peer) (*ProbeReply, error) {
	return &ProbeReply{UnreachableGroups: s.node.GetDetector().FindUnreachableGroups(ctx, *groups, liveness.ProbeTimeout)}, ctx.Err()
}
