package catalog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

// CoordinatorList is the coordinators' current addresses.
type CoordinatorList struct {
	ClusterID ClusterID `cbor:"1,keyasint"`
	// Epoch increases with each move and each recovery.
	Epoch uint64 `cbor:"2,keyasint"`
	// IsConfirmed means that the operator has announced these addresses with `shardstat set-addresses`.
	IsConfirmed bool       `cbor:"3,keyasint,omitempty"`
	Peers       []rpc.Peer `cbor:"4,keyasint"`
}

// SetCoordinatorsProcedure gives a worker the list. The leader calls it, since the worker may know no current address.
var SetCoordinatorsProcedure = rpc.Procedure[CoordinatorList, struct{}]{Method: 53}

// coordinatorTracker is a Client's state for SetCoordinatorsProcedure.
type coordinatorTracker struct {
	// clusterID is 0 until the worker knows its cluster, and OnCoordinators is final.
	clusterID atomic.Uint64
	// storeMutex is held during Client.OnCoordinators.
	storeMutex sync.Mutex
}

// ServeCoordinatorLists adds the handler of SetCoordinatorsProcedure to mux. It must precede Register, which may depend on it.
func (c *Client) ServeCoordinatorLists(mux *rpc.Mux) {
	SetCoordinatorsProcedure.Handle(mux, func(_ context.Context, list *CoordinatorList) (*struct{}, error) {
		return new(struct{}), c.acceptCoordinators(list)
	})
}

func (c *Client) acceptCoordinators(list *CoordinatorList) error {
	if clusterID := ClusterID(c.tracker.clusterID.Load()); clusterID != list.ClusterID {
		return errcode.New(errcode.Conflict, "the worker belongs to cluster %016x, not %016x", clusterID, list.ClusterID)
	}
	// A cold copy of the cluster that runs on other machines has the same ID, and calls the original workers until its own have registered.
	if !list.IsConfirmed && !slices.ContainsFunc(list.Peers, c.leader.HasCoordinator) {
		return errcode.New(errcode.Conflict, "the worker knows none of the coordinators %v, and `shardstat set-addresses` has not confirmed them", list.Peers)
	}
	for _, peer := range list.Peers {
		c.leader.AddCoordinator(peer)
	}
	if c.OnCoordinators == nil {
		return nil
	}
	if !c.tracker.storeMutex.TryLock() {
		return errcode.New(errcode.DiskUnavailable, "the worker is still storing an earlier list of coordinators")
	}
	defer c.tracker.storeMutex.Unlock()
	return c.OnCoordinators(list)
}
