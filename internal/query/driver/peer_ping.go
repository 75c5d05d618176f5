package driver

import (
	"cmp"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// PingPeers makes a worker ping groups of peers. The links between workers can fail apart from those to a coordinator.
var PingPeers = rpc.Procedure[PingPeersRequest, PingPeersReply]{Method: 117}

// PingPeersRequest names the peers to ping.
type PingPeersRequest struct {
	Groups [][]rpc.Peer      `cbor:"1,keyasint"`
	Origin collective.Origin `cbor:"2,keyasint"`
	// Timeout limits each ping. It is liveness.PingTimeout if zero.
	Timeout time.Duration `cbor:"3,keyasint,omitempty"`
}

// PingPeersReply is the outcome of a PingPeers.
type PingPeersReply struct {
	// UnreachableGroups has the indexes of the groups of which no peer answered.
	UnreachableGroups []int `cbor:"1,keyasint,omitempty"`
}

func (s *Service) servePingPeers(ctx context.Context, request *PingPeersRequest) (*PingPeersReply, error) {
	ctx = collective.WithOrigin(ctx, request.Origin)
	timeout := cmp.Or(request.Timeout, liveness.PingTimeout)
	return &PingPeersReply{UnreachableGroups: s.node.GetDetector().FindUnreachableGroups(ctx, request.Groups, timeout)}, ctx.Err()
}
