package catalog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/rpc"
)

// CoordinatorList is the coordinators' current addresses.
type CoordinatorList struct {
	ClusterID ClusterID `cbor:"1,keyasint"`
	// Epoch is 0 in a new cluster, and increases with each move and each recovery.
	Epoch uint64     `cbor:"2,keyasint"`
	Peers []rpc.Peer `cbor:"4,keyasint"`
	// Former is the addresses that coordinators have left. An address that Peers merely lacks may still reach one.
	Former []rpc.Peer `cbor:"5,keyasint,omitempty"`
}

// HasReplaced reports whether l is a later list of the cluster of other, and records that a coordinator has left one of its addresses.
func (l *CoordinatorList) HasReplaced(other *CoordinatorList) bool {
	isFormer := func(peer rpc.Peer) bool { return slices.Contains(l.Former, peer) }
	return l.ClusterID == other.ClusterID && l.Epoch > other.Epoch && slices.ContainsFunc(other.Peers, isFormer)
}

// FollowedCoordinators is the list that a worker follows, and the last entry that it has seen.
type FollowedCoordinators struct {
	List     CoordinatorList      `cbor:"1,keyasint"`
	Position logposition.Position `cbor:"2,keyasint,omitzero"`
}

// GetCoordinatorsProcedure fails until the worker has registered.
var GetCoordinatorsProcedure = rpc.Procedure[struct{}, FollowedCoordinators]{Method: 28}

// CoordinatorAnnouncement is a CoordinatorList that the worker has not asked for.
type CoordinatorAnnouncement struct {
	List CoordinatorList `cbor:"1,keyasint"`
	// ProcessID is that of the recipient's last Registration in the sender's catalog.
	ProcessID RequestID `cbor:"2,keyasint"`
	// IsConfirmed means that the operator has named all of these addresses in `shardstat set-addresses`.
	IsConfirmed bool `cbor:"3,keyasint,omitempty"`
	// LeaderID is the sender's HeartbeatReply.LeaderID.
	LeaderID RequestID `cbor:"4,keyasint"`
	// VerifiedPosition is the recipient's reply to the preceding CoordinatorProbe, which the sender has applied unless IsOutdated.
	VerifiedPosition logposition.Position `cbor:"8,keyasint,omitzero"`
	// IsOutdated means that a worker has answered that probe with an entry that the sender lacks.
	IsOutdated bool `cbor:"7,keyasint,omitempty"`
}

// CoordinatorProbe precedes a confirmed CoordinatorAnnouncement, whose List.Epoch and LeaderID it has.
type CoordinatorProbe struct {
	Epoch    uint64    `cbor:"1,keyasint"`
	LeaderID RequestID `cbor:"2,keyasint"`
}

// ProbeWorkerProcedure returns the entry that the sender must have before the worker follows it, or zero. It changes nothing.
var ProbeWorkerProcedure = rpc.Procedure[CoordinatorProbe, logposition.Position]{Method: 27}

// SetCoordinatorsProcedure gives a running worker the list. The leader calls it, since the worker may know no current address.
// The reply is the CoordinatorList.Epoch that the worker has afterwards.
var SetCoordinatorsProcedure = rpc.Procedure[CoordinatorAnnouncement, uint64]{Method: 53}

// coordinatorTracker is a Client's state for SetCoordinatorsProcedure.
type coordinatorTracker struct {
	// mu is held during Client.OnCoordinators.
	mu sync.Mutex
	// processID is 0 until the worker has registered.
	processID RequestID
	contact   leaderContact
	// list is that of GetCoordinatorsProcedure, or nil.
	list atomic.Pointer[CoordinatorList]
}

// ServeCoordinatorLists adds the handlers of GetCoordinatorsProcedure, ProbeWorkerProcedure and SetCoordinatorsProcedure to mux.
func (c *Client) ServeCoordinatorLists(mux *rpc.Mux) {
	GetCoordinatorsProcedure.Handle(mux, c.getCoordinators)
	ProbeWorkerProcedure.Handle(mux, c.answerProbe)
	SetCoordinatorsProcedure.Handle(mux, func(_ context.Context, announcement *CoordinatorAnnouncement) (*uint64, error) {
		err := c.acceptCoordinators(announcement)
		epoch, _ := c.leader.GetAddressEpoch()
		return &epoch, err
	})
}

func (c *Client) getCoordinators(context.Context, *struct{}) (*FollowedCoordinators, error) {
	if list := c.tracker.list.Load(); list != nil {
		return &FollowedCoordinators{List: *list, Position: c.GetObservation().Position}, nil
	}
	return nil, errcode.New(errcode.CatalogUnavailable, "the worker has not registered")
}

// answerProbe does not take tracker.mu, so that a concurrent announcement cannot hide its result.
func (c *Client) answerProbe(_ context.Context, probe *CoordinatorProbe) (*logposition.Position, error) {
	if epoch, _ := c.leader.GetAddressEpoch(); probe.Epoch <= epoch {
		return new(logposition.Position), nil
	}
	return new(c.tracker.contact.getRequiredPosition(probe.LeaderID)), nil
}

func (c *Client) acceptCoordinators(announcement *CoordinatorAnnouncement) error {
	if !c.tracker.mu.TryLock() {
		return errcode.New(errcode.DiskUnavailable, "the worker is still storing an earlier list of coordinators")
	}
	defer c.tracker.mu.Unlock()
	list := announcement.List
	epoch, peers := c.leader.GetAddressEpoch()
	switch {
	case c.tracker.processID == 0 || c.tracker.processID != announcement.ProcessID:
		// A cold copy of the cluster has its ID and its workers' addresses, but none of their running processes.
		return errcode.New(errcode.Conflict, "this process of the worker has not registered with the coordinators %v", list.Peers)
	case list.Epoch < epoch:
		return errcode.New(errcode.Conflict, "the worker has the coordinators of address epoch %d, which replace those of epoch %d", epoch, list.Epoch)
	case list.Epoch == epoch:
		list.Peers = peers // The call may be repeated because storing them has failed.
	case !announcement.IsConfirmed:
		return nil // The leader calls again after a confirmation.
	default:
		if err := c.tracker.contact.checkSuccessor(announcement, peers); err != nil {
			return err
		}
	}
	return c.useCoordinatorsLocked(&list)
}

// observeRegistration takes the list of a leader that has committed the registration of the process with processID.
func (c *Client) observeRegistration(processID RequestID, list *CoordinatorList) {
	c.tracker.mu.Lock()
	defer c.tracker.mu.Unlock()
	c.tracker.processID = processID
	c.tracker.contact.clearHistory()
	_ = c.useCoordinatorsLocked(list) // The leader announces the list to each new incarnation, until it is stored.
}

func (c *Client) useCoordinatorsLocked(list *CoordinatorList) error {
	for _, peer := range list.Peers {
		c.leader.AddCoordinator(peer)
	}
	c.leader.SetAddressEpoch(list.Epoch, list.Peers, list.Former)
	c.tracker.list.Store(list)
	if c.OnCoordinators == nil {
		return nil
	}
	return c.OnCoordinators(list)
}
