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
	// minGenerationStep exceeds the number of identifiers that one generation issues.
	minGenerationStep   = 1 << 40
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
	return startGroup(ctx, transport, members, identity{ClusterID: DrawNonce(), Names: members.listNames()}, reports)
}

// Recover restarts a cluster that has lost its quorum from the freshest log among
// the running members, which must be a majority; Empty members count. Commands
// that only the other members held are lost. It returns the member whose log it chose.
func Recover(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) (rpc.Peer, error) {
	members, err := newMembership(peers)
	if err != nil {
		return rpc.Peer{}, err
	}
	reports, err := probeMembers(ctx, transport, members, "")
	if len(reports) < members.getQuorumSize() {
		return rpc.Peer{}, fmt.Errorf("%d of %d members must be running, with empty directories if need be: %w",
			members.getQuorumSize(), len(members), err)
	}
	slices.SortStableFunc(reports, func(a, b report) int { return compareReports(b, a) })
	if err := checkRecoverable(reports); err != nil {
		return rpc.Peer{}, err
	}
	// The generation is also the first identifier. Adding the time keeps it apart
	// from that of an earlier Recover which none of these members knows about.
	source := reports[0]
	recovered := identity{
		ClusterID:  source.Identity.ClusterID,
		Generation: source.Identity.Generation + uint64(max(time.Now().UnixMicro(), minGenerationStep)),
		Names:      members.listNames(),
	}
	return members.findPeer(source.Name), startGroup(ctx, transport, members, recovered, reports)
}

func findFreshest(reports []report) report {
	return slices.MaxFunc(append([]report{{}}, reports...), compareReports)
}

func checkRecoverable(reports []report) error {
	freshest := findFreshest(reports)
	if freshest.Last.isBlank() {
		return errcode.New(errcode.Conflict, "no running member has state to recover from")
	}
	for _, r := range reports {
		if !r.Last.isBlank() && r.Identity.ClusterID != freshest.Identity.ClusterID {
			return errcode.New(errcode.Conflict, "members %s and %s belong to different clusters", freshest.Name, r.Name)
		}
		if r.Role == Leader && r.Identity.isEqual(freshest.Identity) {
			return errcode.New(errcode.Conflict, "member %s is the leader of a quorum, so the cluster needs no recovery", r.Name)
		}
	}
	return nil
}

// startGroup makes the first reported member start a group from its log, and the others copy that log.
func startGroup(ctx context.Context, transport rpc.Transport, members membership, group identity, reports []report) error {
	for _, r := range reports {
		request := &adoptRequest{Recipient: r.Name, Nonce: r.Nonce, Identity: group, Source: reports[0].Name}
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
