package leader

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/rpc"
)

// SetAddressEpoch records that peers are the coordinators' addresses in epoch. A coordinator at any other address serves later
// calls only if it has reached epoch, because it may be a previous process of a moved one. The client stops calling the addresses
// in former that the previous peers had and these lack, until AddCoordinator or a redirect names them again. It adds no address.
func (c *Client) SetAddressEpoch(epoch uint64, peers, former []rpc.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, known := range c.coordinators {
		if hasAddress(former, known) && hasAddress(c.currentPeers, known) && !hasAddress(peers, known) {
			c.isDropped[index] = true
		}
	}
	c.addressEpoch, c.currentPeers = epoch, peers
}

// GetAddressEpoch returns the last epoch and peers of SetAddressEpoch.
func (c *Client) GetAddressEpoch() (epoch uint64, peers []rpc.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.addressEpoch, c.currentPeers
}

// ListDroppedCoordinators returns the addresses that SetAddressEpoch has dropped.
func (c *Client) ListDroppedCoordinators() (dropped []rpc.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, peer := range c.coordinators {
		if c.isDropped[index] {
			dropped = append(dropped, peer)
		}
	}
	return dropped
}

// describeCaller returns the header of a request to peer. A coordinator at a current address needs no epoch: its directory may be rolled back.
func (c *Client) describeCaller(peer rpc.Peer) Caller {
	var observation logposition.Observation
	if c.GetObservation != nil {
		observation = c.GetObservation()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if hasAddress(c.currentPeers, peer) {
		return Caller{Generation: c.generation, Observation: observation}
	}
	return Caller{Generation: c.generation, MinAddressEpoch: c.addressEpoch, Observation: observation}
}

// hasAddress reports whether one of peers has the address of peer.
func hasAddress(peers []rpc.Peer, peer rpc.Peer) bool { return findAddress(peers, peer) >= 0 }

func findAddress(peers []rpc.Peer, peer rpc.Peer) int {
	return slices.IndexFunc(peers, func(other rpc.Peer) bool { return cmp.Or(other.Address, other.Name) == cmp.Or(peer.Address, peer.Name) })
}
