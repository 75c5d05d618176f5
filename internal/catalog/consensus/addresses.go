package consensus

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

// checkAddressesProcedure fails if the recipient does not reach a moved member, or reaches its previous process.
var checkAddressesProcedure = rpc.Procedure[addressesRequest, struct{}]{Method: 6}

type addressesRequest struct {
	Recipient string     `cbor:"1,keyasint"`
	Members   []rpc.Peer `cbor:"2,keyasint"`
}

// SetAddresses moves members to their addresses in peers, in a new epoch that fences their previous processes.
// The moved members and a majority must be running; the others learn of the move when they return.
// No member moves if one of them still reaches a previous process. It may be called again after an error.
func SetAddresses(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) error {
	members, err := newMembership(peers)
	if err != nil {
		return err
	}
	reports, probeErr := probeMembers(ctx, transport, members, "")
	if len(reports) < members.getQuorumSize() {
		return fmt.Errorf("%d of %d members must be running: %w", members.getQuorumSize(), len(members), probeErr)
	}
	table, err := planMoves(members, reports)
	if err != nil {
		return err
	}
	for _, member := range members {
		if !table.findEntry(member.Name).hasAddress(member.Address) {
			return fmt.Errorf("member %s must be running at its new address %s: %w", member.Name, member.Address, probeErr)
		}
	}
	for _, r := range reports {
		request := &addressesRequest{Recipient: r.Name, Members: members}
		if _, err := checkAddressesProcedure.Call(ctx, transport, members.findPeer(r.Name), request); err != nil {
			return fmt.Errorf("check the addresses on member %s: %w", r.Name, err)
		}
	}
	for _, r := range reports {
		request := &exchangeAddressesRequest{Recipient: r.Name, Table: table}
		merged, err := exchangeAddressesProcedure.Call(ctx, transport, members.findPeer(r.Name), request)
		if err != nil {
			return fmt.Errorf("set the addresses of member %s: %w", r.Name, err)
		}
		if slices.ContainsFunc(members, func(member rpc.Peer) bool { return !merged.findEntry(member.Name).hasAddress(member.Address) }) {
			return errcode.New(errcode.Conflict, "member %s has stored a concurrent move", r.Name)
		}
	}
	return nil
}

// planMoves returns a table in which each member that has reported has its address in members.
func planMoves(members membership, reports []report) (addressTable, error) {
	clusterID := findFreshest(reports).Identity.ClusterID
	if clusterID == 0 {
		return addressTable{}, errNotInitialized
	}
	table := mergeReportedAddresses(clusterID, reports)
	for _, r := range reports {
		address := members.findPeer(r.Name).Address
		if r.getOwnAddress() != address {
			return addressTable{}, errcode.New(errcode.Conflict, "member %s has the address %s in its own --join, not %s; restart it with this --join",
				r.Name, r.getOwnAddress(), address)
		}
		entry := table.findEntry(r.Name).moveTo(address)
		entry.IsConfirmed, entry.Aliases = true, slices.Clone(entry.Aliases)
		for _, caller := range reports {
			entry.Aliases = append(entry.Aliases, caller.Members.findPeer(r.Name).Address)
		}
		table = table.mergeEntries(entry)
	}
	return table, nil
}

func (n *Node) serveCheckAddresses(ctx context.Context, request *addressesRequest) (*struct{}, error) {
	requested, err := newMembership(request.Members)
	if err != nil {
		return nil, err
	}
	members := n.getMembers()
	if request.Recipient != n.config.Name || !slices.Equal(requested.listNames(), members.listNames()) {
		return nil, errcode.New(errcode.Conflict, "a request for member %q of %q reached member %q of %q",
			request.Recipient, requested.listNames(), n.config.Name, members.listNames())
	}
	table := n.addresses.Load().table
	for index, current := range members {
		// A member that is configured with the new address still knows the previous one from its table.
		previous := current
		if entry := table.findEntry(current.Name); current == requested[index] && entry.Epoch > 0 {
			previous.Address = entry.Address
		}
		if previous != requested[index] {
			if err := n.checkMove(ctx, previous, requested[index]); err != nil {
				return nil, err
			}
		}
	}
	return new(struct{}), nil
}

// checkMove fails unless the member answers at next, and no other process of it answers at previous.
func (n *Node) checkMove(ctx context.Context, previous, next rpc.Peer) error {
	names := n.getMembers().listNames()
	moved, err := probeMember(ctx, n.config.Transport, next, names)
	if err != nil {
		return fmt.Errorf("member %s does not answer at its new address %s: %w", next.Name, next.Address, err)
	}
	remaining, err := probeMember(ctx, n.config.Transport, previous, names)
	if code := errcode.Get(err); code == errcode.Unreachable || code == errcode.Timeout || err == nil && remaining.Nonce == moved.Nonce {
		return ctx.Err()
	}
	return errcode.New(errcode.Conflict, "another process of member %s answers at its previous address %s; stop it", previous.Name, previous.Address)
}
