package consensus

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Address epochs.
//
// Two processes of one member could each complete a quorum, so every member stores an addressTable, which says
// at which address each member runs. Tables only grow, by merge, and three rules fence an earlier process:
//
//  1. Raft messages pass only between equal tables. A member stores a new table, and then restarts its
//     replica, so no vote or acknowledgement that it has received counts under two tables.
//  2. A process takes part in Raft, and its reports count, only if the table has its own address.
//  3. When the epoch of its own entry changes, a process repeats the restart rule, from reports with its table.
//
// By either proof of the restart rule, the other members that keep an earlier table are then too few for a quorum
// with the earlier process. The move is thus a restart of the member, on a directory that may be rolled back.

// addressEntry is the address of one member.
type addressEntry struct {
	Name string `cbor:"1,keyasint"`
	// Epoch increases with each move and each Recover. It is 0 if the member has no entry.
	Epoch uint64 `cbor:"2,keyasint"`
	// Address is the one that the member's process has for itself in Config.Members.
	Address string `cbor:"3,keyasint"`
	// ConfirmationNumber is 0 until SetAddresses has named Address, so a copy of the cluster that starts elsewhere does not inherit it.
	// It is equal in the entries that one call has confirmed, and exceeds that of the others.
	ConfirmationNumber uint64 `cbor:"11,keyasint,omitempty"`
	// Aliases is sorted. It has Address and the member's earlier addresses, in place of which the others call Address.
	Aliases []string `cbor:"5,keyasint"`
	// MoveNumber is a Lamport timestamp: it exceeds that of every entry that the member's last move knew. It is 0 before the first move.
	MoveNumber uint64 `cbor:"6,keyasint,omitempty"`
	// ExternalAddress, if not empty, is where the others call the member in place of Address, as behind NAT.
	ExternalAddress string `cbor:"7,keyasint,omitempty"`
	// Spellings is sorted. It has the earlier values of Address since the last move, which a member calls if it is configured with them.
	Spellings []string `cbor:"9,keyasint,omitempty"`
	// HasMoved means that the member has left an address, and not only changed its spelling.
	HasMoved bool `cbor:"12,keyasint,omitempty"`
}

func (e addressEntry) hasAddress(address string) bool { return e.Epoch > 0 && e.Address == address }

func (e addressEntry) getCalledAddress() string { return cmp.Or(e.ExternalAddress, e.Address) }

func (e addressEntry) listCurrentAddresses() []string {
	return append(slices.Clip(e.Spellings), e.Address, e.getCalledAddress())
}

func (e addressEntry) isCurrentAddress(address string) bool {
	return slices.Contains(e.listCurrentAddresses(), address)
}

func (e addressEntry) isSameProcess(other addressEntry) bool {
	return e.Address == other.Address && e.ExternalAddress == other.ExternalAddress
}

// compareEpochs is a total order. The address decides between concurrent moves.
func (e addressEntry) compareEpochs(other addressEntry) int {
	return cmp.Or(cmp.Compare(e.Epoch, other.Epoch), strings.Compare(e.Address, other.Address), strings.Compare(e.ExternalAddress, other.ExternalAddress))
}

func (e addressEntry) merge(other addressEntry) addressEntry {
	merged := e
	switch order := e.compareEpochs(other); {
	case order < 0:
		merged = other
	case order == 0:
		merged.ConfirmationNumber = max(e.ConfirmationNumber, other.ConfirmationNumber)
		merged.Spellings = mergeSets(e.Spellings, other.Spellings)
		merged.MoveNumber = max(e.MoveNumber, other.MoveNumber)
	}
	merged.Aliases = mergeSets(e.Aliases, other.Aliases)
	merged.HasMoved = e.HasMoved || other.HasMoved
	return merged
}

func mergeSets(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// addressTable is immutable. The zero addressTable belongs to no cluster.
type addressTable struct {
	ClusterID uint64 `cbor:"1,keyasint"`
	// Entries is sorted by name. It keeps the entries of removed members.
	Entries []addressEntry `cbor:"2,keyasint,omitempty"`
}

func (t addressTable) searchEntry(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.Entries, name, func(entry addressEntry, name string) int { return strings.Compare(entry.Name, name) })
}

func (t addressTable) findEntry(name string) addressEntry {
	if index, isFound := t.searchEntry(name); isFound {
		return t.Entries[index]
	}
	return addressEntry{Name: name}
}

// planEpoch returns an entry that supersedes that of the named member, whose process has address for itself.
func (t addressTable) planEpoch(name, address string) addressEntry {
	next := addressEntry{Name: name, Epoch: t.findEntry(name).Epoch + 1, Address: address}
	if next.Epoch > 1 {
		for _, entry := range t.Entries {
			next.MoveNumber = max(next.MoveNumber, entry.MoveNumber+1)
		}
	}
	return next
}

// planMove returns an entry in which the process that has made r is its member, and is called at calledAddress.
func (t addressTable) planMove(r report, calledAddress string) addressEntry {
	previous, moved := t.findEntry(r.Name), t.planEpoch(r.Name, r.getOwnAddress())
	moved.Aliases = []string{calledAddress}
	if calledAddress != moved.Address {
		moved.ExternalAddress = calledAddress
	}
	isLeft := func(address string) bool { return !moved.isCurrentAddress(address) }
	moved.HasMoved = previous.Epoch > 0 && slices.ContainsFunc(previous.listCurrentAddresses(), isLeft)
	return moved
}

// planRespelling returns an entry in which the named member has address for itself, and the others call it as before.
func (t addressTable) planRespelling(name, address string) addressEntry {
	previous, respelled := t.findEntry(name), t.planEpoch(name, address)
	respelled.ExternalAddress = previous.ExternalAddress
	respelled.Aliases = []string{respelled.getCalledAddress()}
	respelled.Spellings = mergeSets(previous.Spellings, []string{previous.Address})
	return respelled
}

// moveTo returns the entry of r's member if that has the address of r's process, and otherwise one that supersedes it.
func (t addressTable) moveTo(r report) addressEntry {
	if entry := t.findEntry(r.Name); entry.hasAddress(r.getOwnAddress()) {
		return entry
	}
	return t.planMove(r, r.getOwnAddress())
}

// mergeEntries is commutative, associative and idempotent, so tables converge in whatever order they are exchanged.
func (t addressTable) mergeEntries(entries ...addressEntry) addressTable {
	t.Entries = slices.Clone(t.Entries)
	for _, entry := range entries {
		index, isFound := t.searchEntry(entry.Name)
		if !isFound {
			t.Entries = slices.Insert(t.Entries, index, addressEntry{Name: entry.Name})
		}
		t.Entries[index] = t.Entries[index].merge(entry)
	}
	return t
}

// mergeReportedAddresses returns the merge of the reported tables of one cluster.
func mergeReportedAddresses(clusterID uint64, reports []report) addressTable {
	merged := addressTable{ClusterID: clusterID}
	for _, r := range reports {
		if r.Addresses.ClusterID == clusterID {
			merged = merged.mergeEntries(r.Addresses.Entries...)
		}
	}
	return merged
}

func (t addressTable) computeDigest() uint64 { return xxh3.Hash(wire.Marshal(t)) }

// resolveMembers returns the addresses at which the member ownName calls the configured ones. A configured
// address that is no alias stays, because it belongs to a proxy, or to a move that has no entry yet.
//
// A process at a new address has a configuration that is newer than every earlier move, so it follows only later ones.
// A cold copy of the cluster therefore never calls the original, whichever of its former addresses it uses.
func (t addressTable) resolveMembers(configured membership, ownName string) membership {
	own, resolved := t.findEntry(ownName), slices.Clone(configured)
	if !own.hasAddress(configured.findPeer(ownName).Address) {
		return resolved
	}
	for index, peer := range configured {
		entry := t.findEntry(peer.Name)
		if peer.Name == ownName || slices.Contains(entry.Spellings, peer.Address) {
			continue
		}
		if entry.MoveNumber >= own.MoveNumber && slices.Contains(entry.Aliases, peer.Address) {
			resolved[index] = rpc.Peer{Name: peer.Name, Address: entry.getCalledAddress()}
		}
	}
	return resolved
}
