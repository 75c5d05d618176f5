package consensus

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

// The versions of the messages between members, and of the log file. Each keeps the earlier releases away from
// state and commands that they cannot read. The log has the layout of version 1.
const (
	formatVersion = 4
	logVersion    = 3
)

// maxMembers bounds the size of a cluster.
const maxMembers = 9

// identity names one Raft group. Logs, terms and votes of different identities are unrelated.
// The zero identity belongs to an Empty member.
type identity struct {
	ClusterID uint64 `cbor:"1,keyasint"`
	// Generation is 0 after Initialize, and increases with each Recover.
	Generation uint64 `cbor:"2,keyasint"`
	// Names is sorted. The Raft ID of a member is its index plus 1.
	Names []string `cbor:"3,keyasint"`
}

func (i identity) isEqual(other identity) bool {
	return i.ClusterID == other.ClusterID && i.Generation == other.Generation
}

// position identifies a log entry, and with it every entry before it.
type position struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

// compare orders the last positions of two logs by freshness, as a Raft election does.
func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// isBlank reports whether a log that ends at p holds no more than the entry that
// Initialize writes. No command depends on such a log, so another cluster may replace it.
func (p position) isBlank() bool { return p.Index <= 1 }

// membership is the configured members, sorted by name.
type membership []rpc.Peer

func newMembership(peers []rpc.Peer) (membership, error) {
	members := membership(slices.SortedFunc(slices.Values(peers), func(a, b rpc.Peer) int { return strings.Compare(a.Name, b.Name) }))
	names := members.listNames()
	if len(names) == 0 || len(names) > maxMembers || names[0] == "" || len(slices.Compact(names)) < len(members) {
		return nil, errcode.New(errcode.InvalidInput, "members must have 1 to %d distinct, non-empty names, got %q",
			maxMembers, members.listNames())
	}
	return members, nil
}

func (m membership) listNames() []string {
	names := make([]string, len(m))
	for index, peer := range m {
		names[index] = peer.Name
	}
	return names
}

// findID returns the Raft ID of the named member, or 0.
func (m membership) findID(name string) uint64 {
	return uint64(slices.IndexFunc(m, func(peer rpc.Peer) bool { return peer.Name == name }) + 1)
}

// getPeer returns the member with a Raft ID, or the zero Peer.
func (m membership) getPeer(id uint64) rpc.Peer {
	if id == 0 || id > uint64(len(m)) {
		return rpc.Peer{}
	}
	return m[id-1]
}

// findPeer returns the named member, or the zero Peer.
func (m membership) findPeer(name string) rpc.Peer { return m.getPeer(m.findID(name)) }

func (m membership) getQuorumSize() int { return len(m)/2 + 1 }

// DrawNonce returns a random number that is not 0. It takes no seed from Config,
// because a process restarted with the same arguments must not repeat it.
func DrawNonce() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.LittleEndian.Uint64(random[:]) | 1
}
