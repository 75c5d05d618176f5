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
	return startGroup(ctx, transport, members, identity{ClusterID: DrawNonce(), Names: members.listNames()}, 0, reports)
}

func findFreshest(reports []report) report {
	return slices.MaxFunc(append([]report{{}}, reports...), compareReports)
}

// startGroup makes the first reported member start a group from its log, and the others copy that log.
func startGroup(ctx context.Context, transport rpc.Transport, members membership, group identity, firstID uint64, reports []report) error {
	for _, r := range reports {
		request := &adoptRequest{Recipient: r.Name, Nonce: r.Nonce, Identity: group, Source: reports[0].Name, FirstID: firstID}
		var err error
		for range maxAdoptionAttempts {
			if _, err = adoptProcedure.Call(ctx, transport, members.findPeer(r.Name), request); errcode.Get(err) != errcode.Unreachable {
				break
			}
		}
		if err != nil {
			return fmt.Errorf("start member %s: %w", r.Name, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, firstCommitTimeout)
	defer cancel()
	for {
		reports, _ := probeMembers(ctx, transport, members, "") // one report of a commit suffices
		if slices.ContainsFunc(reports, func(r report) bool { return r.HasCommitted && r.Identity.isEqual(group) }) {
			return nil
		}
		if clock.Sleep(ctx, firstCommitInterval) != nil {
			return errcode.New(errcode.CatalogUnavailable, "the members were started but have not elected a leader: %w", ctx.Err())
		}
	}
}
