package catalog

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/rpc"
)

// PingTimeout limits each call of PingCoordinatorsProcedure's handler.
const PingTimeout = time.Second

// PingCoordinatorsProcedure makes a worker call the given coordinators, and reports for each whether it has answered.
// The worker also calls its own addresses for their names, because the coordinators may call each other on a private network.
var PingCoordinatorsProcedure = rpc.Procedure[[]rpc.Peer, []bool]{Method: 46}

// ServeCoordinatorPings adds the handler of PingCoordinatorsProcedure to mux.
func (c *Client) ServeCoordinatorPings(mux *rpc.Mux, transport rpc.Transport) {
	PingCoordinatorsProcedure.Handle(mux, func(ctx context.Context, coordinators *[]rpc.Peer) (*[]bool, error) {
		ctx, cancel := context.WithTimeout(ctx, PingTimeout)
		defer cancel()
		hasAnswer := make([]bool, len(*coordinators))
		var calls panics.WaitGroup
		for index, coordinator := range *coordinators {
			calls.Go(func() { hasAnswer[index] = pingAnyPeer(ctx, transport, c.listAddressesOf(coordinator)) })
		}
		calls.Wait()
		return &hasAnswer, nil
	})
}

// listAddressesOf returns coordinator, and the other addresses at which the client calls its name.
func (c *Client) listAddressesOf(coordinator rpc.Peer) []rpc.Peer {
	peers, dropped := []rpc.Peer{coordinator}, c.leader.ListDroppedCoordinators()
	for _, known := range c.leader.ListCoordinators() {
		if known.Name == coordinator.Name && known != coordinator && !slices.Contains(dropped, known) {
			peers = append(peers, known)
		}
	}
	return peers
}

// pingAnyPeer reports whether one of peers answers before ctx ends.
func pingAnyPeer(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasAnswer atomic.Bool
	var calls panics.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			if _, err := timesource.ReadProcedure.Call(ctx, transport, peer, &struct{}{}); err == nil {
				hasAnswer.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return hasAnswer.Load()
}
