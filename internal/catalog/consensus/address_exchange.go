package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

// exchangeAddressesProcedure merges a table into the recipient's, and replies with the result once that is durable.
var exchangeAddressesProcedure = rpc.Procedure[exchangeAddressesRequest, addressTable]{Method: 8}

type exchangeAddressesRequest struct {
	Recipient string       `cbor:"1,keyasint"`
	Table     addressTable `cbor:"2,keyasint"`
}

func (n *Node) serveExchangeAddresses(ctx context.Context, request *exchangeAddressesRequest) (*addressTable, error) {
	_, err := withStorage(n, request.Recipient, func(*storage) (*struct{}, error) {
		if clusterID := n.addresses.Load().table.ClusterID; clusterID != 0 && clusterID != request.Table.ClusterID {
			return nil, errcode.New(errcode.Conflict, "member %s belongs to cluster %x, not %x", n.config.Name, clusterID, request.Table.ClusterID)
		}
		return nil, nil
	})
	if err == nil {
		err = n.mergeAddresses(ctx, request.Table)
	}
	return new(n.addresses.Load().table), err
}

// exchangeAddresses gives this member and peer the merge of their tables.
func (n *Node) exchangeAddresses(ctx context.Context, peer rpc.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := &exchangeAddressesRequest{Recipient: peer.Name, Table: n.addresses.Load().table}
	merged, err := exchangeAddressesProcedure.Call(ctx, n.config.Transport, peer, request)
	if err != nil {
		return fmt.Errorf("exchange the addresses with member %s: %w", peer.Name, err)
	}
	return n.mergeAddresses(ctx, *merged)
}

// probeResult is the reports that count for the restart rule.
type probeResult struct {
	self   report
	others []report
	// failure says why others lacks a member, or is nil.
	failure error
}

// probeWithAddresses probes the other members, and brings their tables and this member's up to date.
// It keeps the reports that have the resulting table, and fails unless that has this process's address.
func (n *Node) probeWithAddresses(ctx context.Context) (probeResult, error) {
	var result probeResult
	result.others, result.failure = probeMembers(ctx, n.config.Transport, n.getMembers(), n.config.Name)
	n.withLock(func() { result.self = n.buildReportLocked() })
	clusterID := chooseClusterID(result.self, result.others)
	if clusterID == 0 {
		return result, errNotInitialized
	}
	table := mergeReportedAddresses(clusterID, append(slices.Clip(result.others), result.self))
	digest := table.computeDigest()
	var current []report
	var outdated []rpc.Peer
	for _, r := range result.others {
		if r.Addresses.computeDigest() == digest {
			current = append(current, r)
		} else if r.Addresses.ClusterID == clusterID || r.Addresses.ClusterID == 0 {
			outdated = append(outdated, n.getMembers().findPeer(r.Name))
		}
	}
	switch own := table.findEntry(n.config.Name); {
	case own.hasAddress(n.getOwnAddress()) || len(current)+1 < n.configuredMembers.getQuorumSize():
	case own.Epoch > 0 && n.isCalledProcess(ctx, own, result.self.Nonce):
		table = table.mergeEntries(table.planRespelling(n.config.Name, n.getOwnAddress()))
	case n.mayRecordAddress(table, current):
		table = table.mergeEntries(table.moveTo(result.self))
	}
	if err := n.mergeAddresses(ctx, table); err != nil {
		return result, err
	}
	for _, peer := range outdated {
		if err := n.exchangeAddresses(ctx, peer); result.failure == nil {
			result.failure = err
		}
	}
	if err := checkOwnAddress(table, result.self); err != nil {
		return result, err
	}
	result.self.Addresses = table
	result.others = slices.DeleteFunc(current, func(r report) bool {
		err := checkOwnAddress(table, r)
		result.failure = errors.Join(result.failure, err)
		return err != nil || r.Addresses.computeDigest() != table.computeDigest()
	})
	return result, nil
}

// mayRecordAddress reports whether this process, whose address table lacks, may record it without SetAddresses.
// It must be false for a previous process: each move counts as a rolled-back disk, which only a minority may have.
func (n *Node) mayRecordAddress(table addressTable, others []report) bool {
	own := table.findEntry(n.config.Name)
	callers := slices.DeleteFunc(slices.Clone(others), func(r report) bool { return r.Members.findPeer(own.Name).Address != n.getOwnAddress() })
	switch {
	case own.Epoch == 0:
		return true
	case !slices.Contains(own.Aliases, n.getOwnAddress()) && len(callers)+1 >= n.configuredMembers.getQuorumSize():
		return true // The operator has configured a majority with a new address.
	}
	// Previous processes call each other at earlier addresses, so a return to one needs all current members.
	return len(callers)+1 == len(n.configuredMembers) && !slices.ContainsFunc(callers, func(r report) bool { return checkOwnAddress(table, r) != nil })
}

// isCalledProcess reports whether the stored address of this member reaches the process with nonce.
func (n *Node) isCalledProcess(ctx context.Context, own addressEntry, nonce uint64) bool {
	select {
	case <-n.registered: // Without its handlers, this process looks absent.
	case <-ctx.Done():
		return false
	}
	request := &reportRequest{Recipient: own.Name, Names: n.configuredMembers.listNames()}
	// The peer has no name, because the transport does not dial the address of a peer with its own name.
	reached, err := requestReport(ctx, n.config.Transport, rpc.Peer{Address: own.getCalledAddress()}, request)
	return err == nil && reached.Nonce == nonce
}

// checkOwnAddress fails unless the process that has made r is its member according to table.
func checkOwnAddress(table addressTable, r report) error {
	switch entry, address := table.findEntry(r.Name), r.getOwnAddress(); {
	case entry.hasAddress(address):
		return nil
	case entry.Epoch == 0:
		return fmt.Errorf("member %s needs an answer from a majority to record its address", r.Name)
	default:
		return fmt.Errorf("member %s has the address %s, but a process of it runs at %s; stop that process, or move the member there "+
			"with `shardstat set-addresses`", r.Name, entry.Address, address)
	}
}
