package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	firstCommitTimeout  = 15 * time.Second
	firstCommitInterval = 10 * time.Millisecond
	maxAdoptionAttempts = 5
)

// Initialize creates a cluster, and returns once it has committed an entry. Every
// member must be running. It fails with errcode.Conflict if any member has state.
// After any other error it may be called again.
func Initialize(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) error {
	members, err := newMembership(peers)
	if err != nil {
		return err
	}
	reports, err := probeMembers(ctx, transport, members, "")
	if freshest := findFreshest(reports); !freshest.Last.isBlank() {
		return errcode.New(errcode.Conflict, "member %s already belongs to cluster %x", freshest.Name, freshest.Identity.ClusterID)
	} else if err != nil {
		return fmt.Errorf("every member must be running: %w", err)
	}
	group := identity{ClusterID: DrawNonce(), Names: members.listNames()}
	return startGroup(ctx, transport, members, adoptRequest{Identity: group, Addresses: planAddresses(group, reports)}, reports)
}

// planAddresses returns the table with which group starts. Each member that has reported has the address of that process.
// The epochs are at least the generation, so they supersede any move in an earlier generation that the reports lack.
func planAddresses(group identity, reports []report) addressTable {
	previous := mergeReportedAddresses(group.ClusterID, reports)
	table := previous
	for _, name := range group.Names {
		entry := table.findEntry(name)
		if index := slices.IndexFunc(reports, func(r report) bool { return r.Name == name }); index >= 0 {
			entry = previous.moveTo(reports[index])
		}
		if entry.Epoch > 0 {
			entry.Epoch = max(entry.Epoch, group.Generation)
			table = table.mergeEntries(entry)
		}
	}
	return table
}

func findFreshest(reports []report) report {
	return slices.MaxFunc(append([]report{{}}, reports...), compareReports)
}

// callWithRetries repeats an idempotent call while peer is unreachable.
func callWithRetries[Request, Reply any](
	ctx context.Context, transport rpc.Transport, procedure rpc.Procedure[Request, Reply], peer rpc.Peer, request *Request,
) (reply *Reply, err error) {
	for range maxAdoptionAttempts {
		if reply, err = procedure.Call(ctx, transport, peer, request); errcode.Get(err) != errcode.Unreachable {
			break
		}
	}
	return reply, err
}

// startGroup makes the first reported member start a group from its log, and the others copy that log.
// It sets the Recipient, Nonce and Source of request.
func startGroup(ctx context.Context, transport rpc.Transport, members membership, request adoptRequest, reports []report) error {
	for _, r := range reports {
		request.Recipient, request.Nonce, request.Source = r.Name, r.Nonce, reports[0].Name
		if _, err := callWithRetries(ctx, transport, adoptProcedure, members.findPeer(r.Name), &request); err != nil {
			return fmt.Errorf("start member %s: %w", r.Name, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, firstCommitTimeout)
	defer cancel()
	for {
		reports, _ := probeMembers(ctx, transport, members, "") // one report of a commit suffices
		if slices.ContainsFunc(reports, func(r report) bool { return r.HasCommitted && r.Identity.isEqual(request.Identity) }) {
			return nil
		}
		if clock.Sleep(ctx, firstCommitInterval) != nil {
			return errcode.New(errcode.CatalogUnavailable, "the members were started but have not elected a leader: %w", ctx.Err())
		}
	}
}
