// Package logposition has the positions in the consensus log that coordinators report to workers.
package logposition

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/rpc"
)

// Position identifies an entry of the coordinators' log, in any copy of their directories.
type Position struct {
	_                       struct{} `cbor:",toarray"`
	Generation, Term, Index uint64
	// TermID is the random ID of the process that has proposed the first command of Term.
	// A copy and its original issue the same terms and indexes, but share no process.
	TermID uint64
}

// Compare orders two positions of one history.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Observation is a committed Position that a worker has seen, and the ComputeAddressDigest of the leader that has sent it.
type Observation struct {
	_             struct{} `cbor:",toarray"`
	Position      Position
	AddressDigest uint64
}

// ListenAddressDigest is the digest of a single coordinator that knows only its listen address, which is equal on every machine.
const ListenAddressDigest = 0

// ComputeAddressDigest returns a hash of the addresses of coordinators, whatever their order.
func ComputeAddressDigest(coordinators []rpc.Peer) uint64 {
	addresses := make([]string, len(coordinators))
	for index, peer := range coordinators {
		addresses[index] = peer.Address
	}
	slices.Sort(addresses)
	return xxh3.HashString(strings.Join(addresses, ","))
}
