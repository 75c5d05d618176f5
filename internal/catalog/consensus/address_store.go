package consensus

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"path"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	addressFileName    = "addresses"
	addressFileVersion = 1
)

type addressFile struct {
	Version uint64       `cbor:"1,keyasint"`
	Table   addressTable `cbor:"2,keyasint"`
}

var errAddressesChanged = errors.New("the address of a member has changed")

// addressState is a durable addressTable, with what the member derives from it.
type addressState struct {
	table  addressTable
	digest uint64
	// members has the addresses that this member calls.
	members membership
}

func (n *Node) newAddressState(table addressTable) *addressState {
	return &addressState{table: table, digest: table.computeDigest(), members: table.resolveMembers(n.configuredMembers, n.config.Name)}
}

func (n *Node) getMembers() membership { return n.addresses.Load().members }

func (n *Node) getOwnAddress() string { return n.configuredMembers.getPeer(n.id).Address }

// ListMembers returns Config.Members with their current addresses.
func (n *Node) ListMembers() []rpc.Peer {
	current, members := n.getMembers(), slices.Clone(n.config.Members)
	for index, member := range members {
		members[index] = current.findPeer(member.Name)
	}
	return members
}

// GetAddressEpoch returns a number that is 0 in a new cluster, and increases with each move and each Recover.
func (n *Node) GetAddressEpoch() (epoch uint64) {
	for _, entry := range n.addresses.Load().table.Entries {
		epoch += max(entry.Epoch, 1) - 1
	}
	return epoch
}

// IsConfirmed reports whether SetAddresses has confirmed the address of each of peers.
// The listen address of a single member never counts, because no worker can call it.
func (n *Node) IsConfirmed(peers []rpc.Peer) bool {
	table := n.addresses.Load().table
	return !slices.ContainsFunc(peers, func(peer rpc.Peer) bool {
		entry := table.findEntry(peer.Name)
		return entry.ConfirmationNumber == 0 || !entry.isCurrentAddress(peer.Address) || IsListenAddress(peer.Address)
	})
}

// IsListenAddress reports whether address has no host or an unspecified one, and so is the same on every machine.
func IsListenAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
}

// ListFormerAddresses returns the addresses that members have left.
func (n *Node) ListFormerAddresses() (former []rpc.Peer) {
	for _, entry := range n.addresses.Load().table.Entries {
		for _, alias := range entry.Aliases {
			if !entry.isCurrentAddress(alias) {
				former = append(former, rpc.Peer{Name: entry.Name, Address: alias})
			}
		}
	}
	return former
}

func (n *Node) getAddressPath() string { return path.Join(n.config.Directory, addressFileName) }

// readAddressFile returns the zero table for a damaged file. That is a rollback, which the restart rule covers.
func (n *Node) readAddressFile() (addressTable, error) {
	content, err := n.config.FS.ReadFile(n.getAddressPath())
	if errors.Is(err, fs.ErrNotExist) {
		return addressTable{}, nil
	} else if err != nil {
		return addressTable{}, classifyReadError(err)
	}
	var file addressFile
	switch err := wire.UnmarshalWithChecksum(content, &file); {
	case errors.Is(err, wire.ErrChecksum):
		n.config.Logger.Error("ignoring a file that fails its checksum", "path", n.getAddressPath())
		return addressTable{}, nil
	case err != nil:
		return addressTable{}, err
	case file.Version != addressFileVersion:
		return addressTable{}, errcode.New(errcode.Unsupported, "%s has format version %d, expected %d",
			n.getAddressPath(), file.Version, addressFileVersion)
	}
	return file.Table, nil
}

func (n *Node) writeAddressFile(table addressTable) error {
	return vfs.WriteFile(n.config.FS, n.getAddressPath(), wire.MarshalWithChecksum(addressFile{Version: addressFileVersion, Table: table}))
}

// loadAddresses makes the file and the memory agree. The table of a process never goes back, whatever happens to its directory.
func (n *Node) loadAddresses() error {
	_ = n.addressSemaphore.Acquire(context.Background(), 1) // Only the end of its context fails it.
	defer n.addressSemaphore.Release(1)
	stored, err := n.readAddressFile()
	if err != nil {
		return err
	}
	merged := n.addresses.Load().table
	if merged.ClusterID == 0 || merged.ClusterID == stored.ClusterID {
		merged = stored.mergeEntries(merged.Entries...)
	}
	if merged.computeDigest() != stored.computeDigest() {
		if err := n.writeAddressFile(merged); err != nil {
			return err
		}
	}
	n.publishAddresses(merged)
	return nil
}

// mergeAddresses durably merges table into the member's. A table of another cluster replaces it.
func (n *Node) mergeAddresses(ctx context.Context, table addressTable) error {
	if err := n.addressSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.addressSemaphore.Release(1)
	current := n.addresses.Load()
	if current.table.ClusterID == table.ClusterID {
		table = table.mergeEntries(current.table.Entries...)
	}
	if table.computeDigest() == current.digest {
		return nil
	}
	if err := n.writeAddressFile(table); err != nil {
		return wrapDiskError(err)
	}
	n.publishAddresses(table)
	return nil
}

// publishAddresses needs Node.addressSemaphore.
func (n *Node) publishAddresses(table addressTable) {
	n.mu.Lock()
	defer n.mu.Unlock()
	next := n.newAddressState(table)
	previous := n.addresses.Swap(next)
	for index, peer := range next.members {
		if peer != previous.members[index] {
			n.config.Logger.Info("a coordinator has moved", "coordinator", peer.Name, "address", peer.Address)
		}
	}
	if n.replica != nil && next.digest != previous.digest {
		n.replica.stopLocked(errAddressesChanged)
	}
	if !n.isSameEpoch(previous.table, table) {
		n.needsRecovery = true
		n.interrupt()
	}
}

// isSameEpoch reports whether two tables give this member the same address in the same epoch.
func (n *Node) isSameEpoch(a, b addressTable) bool {
	return a.ClusterID == b.ClusterID && a.findEntry(n.config.Name).compareEpochs(b.findEntry(n.config.Name)) == 0
}

// checkAddressDigest fails unless the member's table has the given digest.
func (n *Node) checkAddressDigest(digest uint64) error {
	if digest != n.addresses.Load().digest {
		return errcode.New(errcode.Conflict, "member %s has another address table", n.config.Name)
	}
	return nil
}
