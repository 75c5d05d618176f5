package consensus

import (
	"cmp"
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
		if !isCalledAt(table.findEntry(member.Name), member, reports) {
			return fmt.Errorf("member %s must be running at its new address %s: %w", member.Name, member.Address, probeErr)
		}
	}
	for _, r := range reports {
		request := &addressesRequest{Recipient: r.Name, Members: members}
		if _, err := checkAddressesProcedure.Call(ctx, transport, members.findPeer(r.Name), request); err != nil {
			return fmt.Errorf("check the addresses on member %s: %w", r.Name, err)
		}
	}
	previousClusterErr := checkPreviousCluster(ctx, transport, reports)
	if previousClusterErr == nil {
		table = confirmAddresses(table, members)
	}
	for _, r := range reports {
		request := &exchangeAddressesRequest{Recipient: r.Name, Table: table}
		merged, err := exchangeAddressesProcedure.Call(ctx, transport, members.findPeer(r.Name), request)
		if err != nil {
			return fmt.Errorf("set the addresses of member %s: %w", r.Name, err)
		}
		if slices.ContainsFunc(members, func(member rpc.Peer) bool {
			return !merged.findEntry(member.Name).isSameProcess(table.findEntry(member.Name))
		}) {
			return errcode.New(errcode.Conflict, "member %s has stored a concurrent move", r.Name)
		}
	}
	return previousClusterErr
}

// isCalledAt reports whether member needs no move. An entry lacks the external address of a member that has never moved.
func isCalledAt(entry addressEntry, member rpc.Peer, reports []report) bool {
	if entry.Epoch == 0 || entry.getCalledAddress() == member.Address {
		return entry.Epoch > 0
	}
	return !slices.ContainsFunc(reports, func(r report) bool {
		if r.Name == member.Name {
			return r.getOwnAddress() != entry.Address
		}
		return r.Members.findPeer(member.Name) != member
	})
}

func confirmAddresses(table addressTable, members membership) addressTable {
	nextNumber := table.getLastConfirmationNumber() + 1
	for _, member := range members {
		entry := table.findEntry(member.Name)
		entry.ConfirmationNumber = cmp.Or(entry.ConfirmationNumber, nextNumber)
		table = table.mergeEntries(entry)
	}
	return table
}

func (t addressTable) getLastConfirmationNumber() (number uint64) {
	for _, entry := range t.Entries {
		number = max(number, entry.ConfirmationNumber)
	}
	return number
}

// HasMajorityMoved reports whether the last moves that SetAddresses has confirmed are those of a majority at once.
// No table of their previous processes then has the moves, so those would form a quorum.
func HasMajorityMoved(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) (bool, error) {
	members, err := newMembership(peers)
	if err != nil {
		return false, err
	}
	reports, err := probeMembers(ctx, transport, members, "")
	if len(reports) < members.getQuorumSize() {
		return false, err
	}
	table := mergeReportedAddresses(findFreshest(reports).Identity.ClusterID, reports)
	movedCount := 0
	for _, member := range members {
		if entry := table.findEntry(member.Name); entry.HasMoved && entry.ConfirmationNumber == table.getLastConfirmationNumber() {
			movedCount++
		}
	}
	return movedCount >= members.getQuorumSize(), nil
}

// checkPreviousCluster fails if a quorum still runs at the addresses that the members have left without SetAddresses.
// It may have other members. The workers may be committing to it, so they must not be redirected.
func checkPreviousCluster(ctx context.Context, transport rpc.Transport, reports []report) error {
	table := mergeReportedAddresses(findFreshest(reports).Identity.ClusterID, reports)
	for _, r := range reports {
		entry := table.findEntry(r.Name)
		if entry.ConfirmationNumber > 0 || !entry.hasAddress(r.getOwnAddress()) {
			continue
		}
		for _, alias := range entry.Aliases {
			if entry.isCurrentAddress(alias) {
				continue
			}
			previous, err := probeMember(ctx, transport, rpc.Peer{Name: r.Name, Address: alias}, nil)
			if err == nil && previous.Nonce != r.Nonce && previous.HasCommitted && previous.Identity.ClusterID == table.ClusterID {
				return errcode.New(errcode.Conflict, "the coordinators use the new addresses, but do not redirect the workers: a process of member %s "+
					"has a quorum at its previous address %s; unless this cluster is a copy of that one, stop it and repeat the command", r.Name, alias)
			}
		}
	}
	return ctx.Err()
}

// planMoves returns a table in which each member that has reported has its address in members.
func planMoves(members membership, reports []report) (addressTable, error) {
	clusterID := findFreshest(reports).Identity.ClusterID
	if clusterID == 0 {
		return addressTable{}, errNotInitialized
	}
	previous := mergeReportedAddresses(clusterID, reports)
	table := previous
	for _, r := range reports {
		member, entry := members.findPeer(r.Name), previous.findEntry(r.Name)
		if !entry.hasAddress(r.getOwnAddress()) || !isCalledAt(entry, member, reports) {
			entry = previous.planMove(r, member.Address)
		} else if entry.getCalledAddress() != member.Address {
			continue // An alias would redirect the callers to its internal address.
		}
		entry.Aliases = slices.Clone(entry.Aliases)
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
		if current.Name == n.config.Name {
			continue // The transport does not dial its own name. The other members and checkPreviousCluster check this move.
		}
		// A member that is configured with the new address still knows the previous one from its table.
		previous := current
		if entry := table.findEntry(current.Name); current == requested[index] && entry.Epoch > 0 {
			previous.Address = entry.getCalledAddress()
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
	if previous.Address == moved.getOwnAddress() {
		return nil // It is internal, as behind NAT, so this member may reach itself there.
	}
	remaining, err := probeMember(ctx, n.config.Transport, previous, names)
	if code := errcode.Get(err); code == errcode.Unreachable || code == errcode.Timeout || err == nil && remaining.Nonce == moved.Nonce {
		return ctx.Err()
	}
	return errcode.New(errcode.Conflict, "another process of member %s answers at its previous address %s; stop it", previous.Name, previous.Address)
}
