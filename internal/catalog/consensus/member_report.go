package consensus

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	methodDeliver rpc.Method = 1
	probeTimeout             = time.Second
)

var (
	reportProcedure       = rpc.Procedure[reportRequest, report]{Method: 2}
	adoptProcedure        = rpc.Procedure[adoptRequest, struct{}]{Method: 3}
	openTransferProcedure = rpc.Procedure[openTransferRequest, transferOffer]{Method: 4}
	readTransferProcedure = rpc.Procedure[readTransferRequest, transferChunk]{Method: 5, Lane: rpc.Bulk}
)

type reportRequest struct {
	Recipient string `cbor:"1,keyasint"`
	// Names is the sender's membership. Quorums intersect only if all members agree on it.
	// It is empty if the report counts toward no quorum, and the recipient then answers with any membership.
	Names []string `cbor:"2,keyasint"`
	// Sender is zero unless a member probes all others.
	Sender rpc.Peer `cbor:"3,keyasint,omitzero"`
}

// report is a member's answer to a probe. Recovering members answer too.
type report struct {
	Name     string   `cbor:"1,keyasint"`
	Nonce    uint64   `cbor:"2,keyasint"`
	Identity identity `cbor:"3,keyasint"`
	Term     uint64   `cbor:"4,keyasint"`
	Last     position `cbor:"5,keyasint"`
	Role     Role     `cbor:"6,keyasint"`
	// HasCommitted means that the member knows a leader and has applied an entry of its term.
	HasCommitted bool `cbor:"7,keyasint"`
	// ActiveLeader is the leader whose heartbeats reach the member, even if it is recovering.
	ActiveLeader string `cbor:"8,keyasint,omitempty"`
	// NewestGeneration is the highest generation of its cluster that the member has heard of.
	NewestGeneration uint64 `cbor:"9,keyasint,omitempty"`
	// Addresses is durable. Members has the addresses that the process calls, and its own.
	Addresses addressTable `cbor:"10,keyasint"`
	Members   membership   `cbor:"11,keyasint"`
	// IsAtGenerationStart means that the log ends with the entry that Recover has appended.
	IsAtGenerationStart bool `cbor:"12,keyasint,omitempty"`
	// RemovedCallers has the address, by name, of each stored member that is no longer configured and has probed this process.
	RemovedCallers map[string]string `cbor:"13,keyasint,omitempty"`
}

func (r report) getOwnAddress() string { return r.Members.findPeer(r.Name).Address }

// compareReports orders members by the freshness of their logs.
func compareReports(a, b report) int {
	return cmp.Or(cmp.Compare(a.Identity.Generation, b.Identity.Generation), a.Last.compare(b.Last))
}

func (n *Node) serveReport(_ context.Context, request *reportRequest) (*report, error) {
	if names := n.getMembers().listNames(); len(request.Names) > 0 && !slices.Equal(request.Names, names) {
		n.observeRemovedCaller(request.Sender)
		return nil, errcode.New(errcode.Conflict, "member %s is configured with the members %q, not %q",
			n.config.Name, names, request.Names)
	}
	return withStorage(n, request.Recipient, func(*storage) (*report, error) { return new(n.buildReportLocked()), nil })
}

// observeRemovedCaller lets Recover find a member that the table lacks, as in a directory of release 0.4.0.
func (n *Node) observeRemovedCaller(caller rpc.Peer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.storage != nil && n.configuredMembers.findID(caller.Name) == 0 && slices.Contains(n.storage.log.identity.Names, caller.Name) {
		n.removedCallers[caller.Name] = caller.Address
	}
}

func (n *Node) buildReportLocked() report {
	if n.replica != nil {
		n.replica.durability.observeReport()
	}
	s, status, addresses := n.storage, n.GetStatus(), n.addresses.Load()
	return report{
		Name: n.config.Name, Nonce: s.nonce, Identity: s.log.identity, Term: s.log.term, Last: s.log.getLast(),
		Role: status.Role, HasCommitted: status.Leader.Name != "" && s.applied.Term == s.log.term,
		ActiveLeader: n.getActiveLeaderLocked(), NewestGeneration: max(s.log.identity.Generation, n.newestGenerations[s.log.identity.ClusterID]),
		Addresses: addresses.table, Members: addresses.members, IsAtGenerationStart: s.log.isAtGenerationStart(),
		RemovedCallers: maps.Clone(n.removedCallers),
	}
}

// withStorage serves a request that is addressed to recipient, under the mutex.
func withStorage[Reply any](n *Node, recipient string, serve func(*storage) (*Reply, error)) (*Reply, error) {
	if recipient != n.config.Name {
		return nil, errcode.New(errcode.Conflict, "a request for member %q reached member %q", recipient, n.config.Name)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.storage == nil {
		return nil, n.newUnavailableError("its directory is not open")
	}
	return serve(n.storage)
}

// probeMember returns the report of peer, which must be configured with names unless that is nil.
func probeMember(ctx context.Context, transport rpc.Transport, peer rpc.Peer, names []string) (*report, error) {
	return requestReport(ctx, transport, peer, &reportRequest{Recipient: peer.Name, Names: names})
}

func requestReport(ctx context.Context, transport rpc.Transport, peer rpc.Peer, request *reportRequest) (*report, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return reportProcedure.Call(ctx, transport, peer, request)
}

// probeMembers probes every member but skippedName in parallel. It returns the
// reports in the order of the members, and the error of the first member that gave none.
func probeMembers(ctx context.Context, transport rpc.Transport, members membership, skippedName string) ([]report, error) {
	reports, failures := collectReports(ctx, transport, members, skippedName)
	return reports, cmp.Or(failures...)
}

// collectReports is probeMembers with the error of each member that gave no report.
func collectReports(ctx context.Context, transport rpc.Transport, members membership, skippedName string) ([]report, []error) {
	replies, failures := make([]*report, len(members)), make([]error, len(members))
	var probes panics.WaitGroup
	for index, peer := range members {
		if peer.Name != skippedName {
			request := &reportRequest{Recipient: peer.Name, Names: members.listNames(), Sender: members.findPeer(skippedName)}
			probes.Go(func() { replies[index], failures[index] = requestReport(ctx, transport, peer, request) })
		}
	}
	probes.Wait()
	var reports []report
	var errs []error
	for index, reply := range replies {
		if reply != nil {
			reports = append(reports, *reply)
		} else if err := failures[index]; err != nil {
			errs = append(errs, errcode.New(errcode.Get(err), "member %s did not answer: %w", members[index].Name, err))
		}
	}
	return reports, errs
}
