package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

var (
	// checkAddressesProcedure replies with the members whose address would change.
	checkAddressesProcedure = rpc.Procedure[addressesRequest, []rpc.Peer]{Method: 6}
	repeatRecoveryProcedure = rpc.Procedure[addressesRequest, struct{}]{Method: 7}
	setAddressesProcedure   = rpc.Procedure[addressesRequest, struct{}]{Method: 8}
)

type addressesRequest struct {
	Recipient string     `cbor:"1,keyasint"`
	Members   []rpc.Peer `cbor:"2,keyasint"`
}

var errMoved = errors.New("it replaces a process at another address")

// SetAddresses gives running members the addresses of peers, as a restart with them would. It may be called again after an error.
//
// The caller asserts that no process of a member runs at its previous address. Two processes of one member could each
// complete a quorum, and the members cannot tell a stopped process from an unreachable one, so they never switch by themselves.
// Every member must be running, and none changes if one of them still reaches a previous process.
func SetAddresses(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) error {
	members, err := newMembership(peers)
	if err != nil {
		return err
	}
	isMoved := map[rpc.Peer]bool{}
	for _, member := range members {
		moved, err := checkAddressesProcedure.Call(ctx, transport, member, &addressesRequest{Recipient: member.Name, Members: members})
		if err != nil {
			return fmt.Errorf("check the addresses on member %s: %w", member.Name, err)
		}
		for _, peer := range *moved {
			isMoved[peer] = true
		}
	}
	// A new process may have satisfied the restart rule while the previous one still voted and acknowledged.
	for _, member := range slices.DeleteFunc(slices.Clone(members), func(peer rpc.Peer) bool { return !isMoved[peer] }) {
		if _, err := repeatRecoveryProcedure.Call(ctx, transport, member, &addressesRequest{Recipient: member.Name, Members: members}); err != nil {
			return fmt.Errorf("repeat the recovery of member %s: %w", member.Name, err)
		}
	}
	for _, member := range members {
		if _, err := setAddressesProcedure.Call(ctx, transport, member, &addressesRequest{Recipient: member.Name, Members: members}); err != nil {
			return fmt.Errorf("set the addresses of member %s: %w", member.Name, err)
		}
	}
	return nil
}

func (n *Node) parseAddressesRequest(request *addressesRequest) (membership, error) {
	requested, err := newMembership(request.Members)
	if names := n.getMembers().listNames(); err == nil && (request.Recipient != n.config.Name || !slices.Equal(requested.listNames(), names)) {
		return nil, errcode.New(errcode.Conflict, "a request for member %q of %q reached member %q of %q",
			request.Recipient, requested.listNames(), n.config.Name, names)
	}
	return requested, err
}

func (n *Node) serveCheckAddresses(ctx context.Context, request *addressesRequest) (*[]rpc.Peer, error) {
	requested, err := n.parseAddressesRequest(request)
	if err != nil {
		return nil, err
	}
	var moved []rpc.Peer
	for index, current := range n.getMembers() {
		if peer := requested[index]; peer != current {
			if err := n.checkMove(ctx, current, peer); err != nil {
				return nil, err
			}
			moved = append(moved, peer)
		}
	}
	return &moved, nil
}

// serveRepeatRecovery takes the member out of Raft until it has satisfied the restart rule anew.
func (n *Node) serveRepeatRecovery(_ context.Context, request *addressesRequest) (*struct{}, error) {
	if _, err := n.parseAddressesRequest(request); err != nil {
		return nil, err
	}
	n.withLock(func() {
		if n.needsRecovery = true; n.replica != nil {
			n.replica.stopLocked(errMoved)
		}
		n.interrupt()
	})
	return new(struct{}), nil
}

func (n *Node) serveSetAddresses(ctx context.Context, request *addressesRequest) (*struct{}, error) {
	// The check is repeated, so that a delayed request cannot undo a later move.
	moved, err := n.serveCheckAddresses(ctx, request)
	if err != nil || len(*moved) == 0 {
		return new(struct{}), err
	}
	n.withLock(func() {
		members := slices.Clone(n.getMembers())
		for _, peer := range *moved {
			members[members.findID(peer.Name)-1] = peer
			n.config.Logger.Info("a coordinator has moved", "coordinator", peer.Name, "address", peer.Address)
		}
		if n.members.Store(&members); n.replica != nil {
			n.replica.publishStatusLocked()
		}
	})
	return new(struct{}), nil
}

// checkMove fails unless the member answers at next, and no other process of it answers at previous.
func (n *Node) checkMove(ctx context.Context, previous, next rpc.Peer) error {
	probe := func(peer rpc.Peer) (*report, error) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return reportProcedure.Call(ctx, n.config.Transport, peer, &reportRequest{Recipient: peer.Name, Names: n.getMembers().listNames()})
	}
	moved, err := probe(next)
	if err != nil {
		return fmt.Errorf("member %s does not answer at its new address %s: %w", next.Name, next.Address, err)
	}
	remaining, err := probe(previous)
	if code := errcode.Get(err); code == errcode.Unreachable || code == errcode.Timeout || err == nil && remaining.Nonce == moved.Nonce {
		return ctx.Err()
	}
	return errcode.New(errcode.Conflict, "another process of member %s answers at its previous address %s; stop it", previous.Name, previous.Address)
}

func (n *Node) getMembers() membership { return *n.members.Load() }

// ListMembers returns Config.Members with their current addresses.
func (n *Node) ListMembers() []rpc.Peer {
	current, members := n.getMembers(), slices.Clone(n.config.Members)
	for index, member := range members {
		members[index] = current.findPeer(member.Name)
	}
	return members
}
