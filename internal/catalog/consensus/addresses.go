package consensus

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

var setAddressesProcedure = rpc.Procedure[setAddressesRequest, struct{}]{Method: 6}

type setAddressesRequest struct {
	Recipient string     `cbor:"1,keyasint"`
	Members   []rpc.Peer `cbor:"2,keyasint"`
	// IsDryRun checks the request and changes nothing.
	IsDryRun bool `cbor:"3,keyasint,omitempty"`
}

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
	for _, isDryRun := range []bool{true, false} {
		for _, member := range members {
			request := &setAddressesRequest{Recipient: member.Name, Members: members, IsDryRun: isDryRun}
			if _, err := setAddressesProcedure.Call(ctx, transport, member, request); err != nil {
				return fmt.Errorf("set the addresses of member %s: %w", member.Name, err)
			}
		}
	}
	return nil
}

func (n *Node) serveSetAddresses(ctx context.Context, request *setAddressesRequest) (*struct{}, error) {
	current := n.getMembers()
	requested, err := newMembership(request.Members)
	if err != nil {
		return nil, err
	}
	if request.Recipient != n.config.Name || !slices.Equal(requested.listNames(), current.listNames()) {
		return nil, errcode.New(errcode.Conflict, "a request for member %q of %q reached member %q of %q",
			request.Recipient, requested.listNames(), n.config.Name, current.listNames())
	}
	for index, peer := range requested {
		if peer != current[index] {
			if err := n.checkMove(ctx, current[index], peer); err != nil {
				return nil, err
			}
		}
	}
	if !request.IsDryRun && !slices.Equal(requested, current) {
		n.members.Store(&requested)
		n.withLock(func() {
			if n.replica != nil {
				n.replica.publishStatusLocked()
			}
		})
		n.config.Logger.Info("the addresses of the coordinators have changed", "members", requested)
	}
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
