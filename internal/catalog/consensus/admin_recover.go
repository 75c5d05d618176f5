package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
// that only the other members held are lost. It changes the members only if all of peers
// are running, and at least half of the previous members are among them with their logs.
// Each member that it removes must answer, or be among lostNames.
// After an error, the members that it has fenced wait until it is called again.
func Recover(ctx context.Context, transport rpc.Transport, peers []rpc.Peer, lostNames ...string) (Recovery, error) {
	return startGeneration(ctx, transport, peers, lossConsent{isGiven: true, lostNames: lostNames})
}

// ChangeMembers is Recover for a change of the members that must lose no command, whichever minority of
// the directories is stale, empty or rolled back. It therefore needs an answer from the removed members too.
func ChangeMembers(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) (Recovery, error) {
	return startGeneration(ctx, transport, peers, lossConsent{})
}

// lossConsent says which logs a new generation may do without.
type lossConsent struct {
	// isGiven covers the silent members that stay, and lostNames the ones that are removed.
	isGiven   bool
	lostNames []string
}

func startGeneration(ctx context.Context, transport rpc.Transport, peers []rpc.Peer, consent lossConsent) (Recovery, error) {
	members, err := newMembership(peers)
	if err != nil {
		return Recovery{}, err
	}
	reports, err := waitForReports(ctx, transport, members)
	if err != nil {
		return Recovery{}, err
	}
	reports = append(reports, probeRemovedMembers(ctx, transport, members, reports)...)
	if err := cmp.Or(checkRecoverable(reports), checkLogs(members, reports, consent)); err != nil {
		return Recovery{}, err
	}
	now := uint64(max(time.Now().UnixMicro(), minGenerationStep))
	group := identity{ClusterID: findFreshest(reports).Identity.ClusterID, Generation: chooseGeneration(reports, now), Names: members.listNames()}
	if reports, err = fenceMembers(ctx, transport, members, group, reports); err != nil {
		return Recovery{}, err
	}
	if err := checkLogs(members, reports, consent); err != nil {
		return Recovery{}, err
	}

	slices.SortStableFunc(reports, func(a, b report) int { return compareReports(b, a) })
	freshest := reports[0]
	request := adoptRequest{Identity: group, FirstID: now + firstIDMargin, Addresses: planAddresses(group, reports)}
	if members.findID(freshest.Name) == 0 {
		request.Predecessor = &freshest
	}
	recovery := Recovery{Peer: getReportingPeer(members, freshest), MissingNames: listMissingNames(freshest.Identity, reports)}
	return recovery, startGroup(ctx, transport, members, request, selectReports(members, reports))
}

// getReportingPeer returns the process that has made r, which may be that of a removed member.
func getReportingPeer(members membership, r report) rpc.Peer {
	return cmp.Or(members.findPeer(r.Name), r.Members.findPeer(r.Name))
}

// selectReports returns the reports of members.
func selectReports(members membership, reports []report) []report {
	return slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return members.findID(r.Name) == 0 })
}

// probeRemovedMembers returns the reports of the previous members that are not among members, and still run with the previous names.
func probeRemovedMembers(ctx context.Context, transport rpc.Transport, members membership, reports []report) []report {
	stored := findFreshest(reports).Identity
	table := mergeReportedAddresses(stored.ClusterID, reports)
	var removed []report
	for _, name := range stored.Names {
		address := table.findEntry(name).getCalledAddress()
		for _, r := range reports {
			address = cmp.Or(address, r.RemovedCallers[name])
		}
		if members.findID(name) != 0 || address == "" {
			continue
		}
		r, err := probeMember(ctx, transport, rpc.Peer{Name: name, Address: address}, stored.Names)
		if err != nil {
			continue // checkLogs decides whether its log is needed.
		}
		// A process that calls none of members belongs to the cluster of which they are a cold copy.
		if slices.ContainsFunc(members, func(member rpc.Peer) bool { return slices.Contains(r.Members, member) }) {
			removed = append(removed, *r)
		}
	}
	return removed
}

// fenceMembers takes the reported members out of the generations before group, and returns their final reports.
// They could otherwise commit what the log of group lacks, both during a recovery and after one that fails.
func fenceMembers(ctx context.Context, transport rpc.Transport, members membership, group identity, reports []report) ([]report, error) {
	var finalReports []report
	for _, r := range reports {
		request := &fenceRequest{Recipient: r.Name, Nonce: r.Nonce, Identity: group}
		final, err := callWithRetries(ctx, transport, fenceProcedure, getReportingPeer(members, r), request)
		if err != nil {
			return nil, fmt.Errorf("fence member %s: %w", r.Name, err)
		}
		finalReports = append(finalReports, *final)
	}
	return finalReports, nil
}

// checkLogs fails unless reports has the logs that a new generation of members needs.
func checkLogs(members membership, reports []report, consent lossConsent) error {
	freshest, names := findFreshest(reports), members.listNames()
	stored := freshest.Identity
	isChange := !slices.Equal(stored.Names, names)
	missingNames := listMissingNames(stored, selectReports(members, reports))
	silentNames := listSilentNames(slices.Concat(names, stored.Names), reports)
	unconfirmedNames := slices.DeleteFunc(slices.Clone(silentNames), func(name string) bool { return slices.Contains(consent.lostNames, name) })
	switch {
	case isChange && len(missingNames) > len(stored.Names)/2:
		return errcode.New(errcode.Conflict, "a change of the members %q would lose the commits that only %q hold; "+
			"keep at least half of the previous members in --join and start them, or, if their directories are lost, "+
			"first recover with the previous names", stored.Names, missingNames)
	case isChange && len(listSilentNames(names, reports)) > 0:
		// A silent member may have a later generation, with other members than stored.
		return errcode.New(errcode.Conflict, "a change of the members %q needs every member of --join, but %q did not answer; start them",
			stored.Names, listSilentNames(names, reports))
	case isChange && len(unconfirmedNames) > 0:
		// A stale log beside a rolled-back one looks like two current ones.
		return errcode.New(errcode.Conflict, "commits that only %q hold would be lost, as after a rollback of another directory; start them with the previous --join, "+
			"or confirm the loss with --accept-data-loss --lost-coordinators %s",
			unconfirmedNames, strings.Join(silentNames, ","))
	case consent.isGiven:
		return nil
	case len(silentNames) > 0:
		return errcode.New(errcode.Conflict, "commits that only %q hold would be lost; start them, "+
			"or confirm the loss with --accept-data-loss", silentNames)
	case !isChange && !freshest.IsAtGenerationStart:
		return errcode.New(errcode.Conflict, "the members are %q already, and a recovery loses the commits that only lost directories held; "+
			"confirm it with --accept-data-loss", names)
	}
	return nil
}

// listSilentNames returns the distinct names that have no report.
func listSilentNames(names []string, reports []report) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		return slices.ContainsFunc(reports, func(r report) bool { return r.Name == name })
	})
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
