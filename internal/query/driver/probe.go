package driver

import (
	"cmp"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// Probe makes a worker ping groups of peers. The links between workers can fail apart from those to a coordinator.
var Probe = rpc.Procedure[ProbeRequest, ProbeReply]{Method: 117}

// ProbeRequest names the peers to ping.
type ProbeRequest struct {
	Groups [][]rpc.Peer      `cbor:"1,keyasint"`
	Origin collective.Origin `cbor:"2,keyasint"`
	// Timeout limits each ping. It is liveness.ProbeTimeout if zero.
	Timeout time.Duration `cbor:"3,keyasint,omitempty"`
}

// ProbeReply is the outcome of a Probe.
type ProbeReply struct {
	// UnreachableGroups has the indexes of the groups of which no peer answered.
	UnreachableGroups []int `cbor:"1,keyasint,omitempty"`
}

func (s *Service) serveProbe(ctx context.Context, request *ProbeRequest) (*ProbeReply, error) {
	ctx = collective.WithOrigin(ctx, request.Origin)
	timeout := cmp.Or(request.Timeout, liveness.ProbeTimeout)
	return &ProbeReply{UnreachableGroups: s.node.GetDetector().FindUnreachableGroups(ctx, request.Groups, timeout)}, ctx.Err()
}
