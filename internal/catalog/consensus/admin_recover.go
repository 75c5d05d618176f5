package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// minGenerationStep keeps generations increasing under any clock.
	minGenerationStep = 1 << 40
	// firstIDMargin is how far ahead of the time in microseconds a generation's identifiers
	// start. It covers four of the catalog's random steps among the lost commands.
	firstIDMargin = 1 << 42
	// memberWaitTimeout is how long Recover waits for a member before it continues without it.
	memberWaitTimeout = 10 * time.Second
)

// Recovery is the result of Recover.
type Recovery struct {
	// Peer is the member whose log was chosen.
	rpc.Peer
	// MissingNames lists the previous members whose logs were not available.
	MissingNames []string
}

// Recover restarts a cluster that has lost its quorum from the freshest log among
// the running members, which must be a majority; Empty members count. Commands
// that only the other members held are lost. It changes the members only if that loses none.
func Recover(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) (Recovery, error) {
	members, err := newMembership(peers)
	if err != nil {
		return Recovery{}, err
	}
	reports, err := waitForReports(ctx, transport, members)
	if err != nil {
		return Recovery{}, err
	}
	slices.SortStableFunc(reports, func(a, b report) int { return compareReports(b, a) })
	if err := checkRecoverable(reports); err != nil {
		return Recovery{}, err
	}
	stored := reports[0].Identity
	recovery := Recovery{Peer: members.findPeer(reports[0].Name), MissingNames: listMissingNames(stored, reports)}
	if !slices.Equal(stored.Names, members.listNames()) && len(recovery.MissingNames) > len(stored.Names)/2 {
		return Recovery{}, errcode.New(errcode.Conflict, "a change of the members %q would lose the commits that only %q hold; "+
			"keep at least half of the previous members in --join and start them, or, if their directories are lost, "+
			"first recover with the previous names", stored.Names, recovery.MissingNames)
	}
	now := uint64(max(time.Now().UnixMicro(), minGenerationStep))
	recovered := identity{ClusterID: stored.ClusterID, Generation: chooseGeneration(reports, now), Names: members.listNames()}
	return recovery, startGroup(ctx, transport, members, recovered, now+firstIDMargin, reports)
}

// waitForReports returns the reports of a majority. It gives a silent member memberWaitTimeout to
// answer, and the heartbeats of a leader that has just been stopped the time to expire.
func waitForReports(ctx context.Context, transport rpc.Transport, members membership) ([]report, error) {
	for deadline := time.Now().Add(memberWaitTimeout); ; {
		reports, failures := collectReports(ctx, transport, members, "")
		hasFailure := func(code errcode.Code) bool {
			return slices.ContainsFunc(failures, func(err error) bool { return errcode.Get(err) == code })
		}
		hasLeader := slices.ContainsFunc(reports, func(r report) bool { return r.Role == Leader })
		hasHeartbeat := slices.ContainsFunc(reports, func(r report) bool { return r.ActiveLeader != "" })
		switch err := errors.Join(failures...); {
		case hasFailure(errcode.Conflict):
			return nil, errcode.New(errcode.Conflict, "restart every running member with this --join first: %w", err)
		case err == nil && (hasLeader || !hasHeartbeat):
			return reports, nil
		case time.Now().Before(deadline) && clock.Sleep(ctx, recoveryRetryInterval) == nil:
		case len(reports) < members.getQuorumSize():
			return nil, fmt.Errorf("%d of %d members must be running, with empty directories if need be: %w",
				members.getQuorumSize(), len(members), err)
		case hasFailure(errcode.CatalogUnavailable):
			return nil, fmt.Errorf("a running member may have the freshest log; wait for it, or stop it to recover without it: %w", err)
		default:
			return reports, ctx.Err()
		}
	}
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
		leaderName := r.ActiveLeader
		if r.Role == Leader {
			leaderName = r.Name
		}
		if leaderName != "" && r.Identity.isEqual(freshest.Identity) {
			return errcode.New(errcode.Conflict, "member %s is the leader of a quorum, so the cluster needs no recovery", leaderName)
		}
	}
	return nil
}

// listMissingNames returns the members of group that have not reported a log of it.
func listMissingNames(group identity, reports []report) []string {
	return slices.DeleteFunc(slices.Clone(group.Names), func(name string) bool {
		return slices.ContainsFunc(reports, func(r report) bool { return r.Name == name && r.Identity.isEqual(group) })
	})
}

// chooseGeneration returns a generation above all that the members have heard of. The time in
// microseconds, now, keeps it apart from that of an earlier Recover which none of them knows about.
func chooseGeneration(reports []report, now uint64) uint64 {
	var newest uint64
	for _, r := range reports {
		newest = max(newest, r.NewestGeneration)
	}
	if now > newest {
		return now
	}
	return newest + now
}
