package driver

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// PingPeers reads a worker's reachability table. The links between workers can fail apart from those to a coordinator.
var PingPeers = rpc.Procedure[PingPeersRequest, PingPeersReply]{Method: 117}

// AnswerLifetime is for how long an answer spares a peer the next ping of a PingPeers, however many queries ask.
const AnswerLifetime = time.Second

// PingPeersRequest names the peers to ping.
type PingPeersRequest struct {
	Peers  collective.PeerList `cbor:"1,keyasint"`
	Origin collective.Origin   `cbor:"2,keyasint"`
	// Timeout is that of liveness.Table.ProbePeers.
	Timeout time.Duration `cbor:"3,keyasint"`
}

// PingPeersReply has the state of each of PingPeersRequest.Peers.
type PingPeersReply struct {
	States []liveness.State `cbor:"1,keyasint"`
}

func (s *Service) servePingPeers(ctx context.Context, request *PingPeersRequest) (*PingPeersReply, error) {
	table, since := s.node.GetDetector().GetTable(), time.Now().Add(-AnswerLifetime)
	return &PingPeersReply{States: table.ProbePeers(collective.WithOrigin(ctx, request.Origin), request.Peers, since, request.Timeout)}, ctx.Err()
}
