package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// The restart rule.
//
// Raft assumes that a member remembers its votes and acknowledgements. A directory
// that was rolled back cannot be told from a current one, so after every start a
// member stays out of Raft until its log covers whatever it may have forgotten.
// An empty directory is the extreme case of a rollback, and needs no other treatment.
// There are two proofs, and both end by copying another member's log:
//
//  1. Every other member reports. Each acknowledged entry and each vote has left
//     a trace on one of them, so the freshest log and the highest term cover them
//     all. A majority is not enough: a silent leader may still count the lost
//     acknowledgement toward a commit.
//  2. A leader commits a barrier that was requested after the start, without this
//     member. Every earlier acknowledgement is for an entry before the barrier, and
//     no election that an earlier vote took part in can still be won.
//
// A process that opens its directory again after a disk error needs neither proof if it
// had recovered, and finds the logEnd that it had in memory. Every acknowledgement and vote
// follows from the log in memory, and equal ends mean equal logs, so it has forgotten nothing.

// logEnd identifies the entries of a log, and the latest term in which its member may have voted.
type logEnd struct {
	clusterID, generation, term uint64
	last                        position
}

func (l *raftLog) getEnd() logEnd {
	return logEnd{clusterID: l.identity.ClusterID, generation: l.identity.Generation, term: l.term, last: l.getLast()}
}

var errNotInitialized = errors.New("no member that answers has state; a new cluster needs `shardstat init`")

// restartProof is the result of either proof: a log of identity that ends at or after minimumLast satisfies the restart rule,
// together with term. It holds until the member takes part in Raft. The zero restartProof covers no log.
type restartProof struct {
	identity    identity
	minimumLast position
	term        uint64
}

// recoverLog makes one attempt to satisfy the restart rule. It keeps proof for the next attempt,
// because the other members may then be too few for a new one.
func (n *Node) recoverLog(ctx context.Context, proof *restartProof) error {
	probe, err := n.probeWithAddresses(ctx)
	// A member can report a move, lose its disk, and recover from others that have not stored the move yet. So a moved
	// member's first proof needs a second round, which starts when all have stored it.
	hasMoved := len(probe.self.Addresses.findEntry(n.config.Name).Aliases) > 1
	if err == nil && hasMoved && len(probe.others)+1 == len(n.configuredMembers) {
		probe, err = n.probeWithAddresses(ctx)
	}
	if errcode.Get(err) == errcode.DiskUnavailable {
		return err
	}
	var plan copyPlan
	if err == nil {
		plan, err = planRecovery(n.getMembers(), probe.self, probe.others, *proof)
	}
	n.withLock(func() {
		if err != nil {
			plan.identity = probe.self.Identity
		}
		err = cmp.Or(n.checkGenerationLocked(plan.identity), err)
	})
	switch {
	case err != nil && probe.failure != nil:
		return fmt.Errorf("%w; %v", err, probe.failure) //nolint:errorlint // the error code of another member must not classify this one
	case err != nil:
		return err
	case plan.source.Name != n.config.Name:
		err = n.copyMember(ctx, &plan)
		if !plan.needsBarrier {
			*proof = restartProof{plan.identity, plan.minimumLast, plan.term}
		}
		return err
	}
	log := n.storage.log
	log.term = plan.term
	return n.installLog(log)
}

// chooseClusterID returns the cluster to which self belongs, or 0 if no member has state.
func chooseClusterID(self report, others []report) uint64 {
	if self.Last.isBlank() {
		self = slices.MaxFunc(append([]report{self}, others...), compareReports)
	}
	return self.Identity.ClusterID
}

// canCommit reports whether the member leads, or can forward a barrier to a leader.
func (r report) canCommit() bool { return r.Role == Leader || r.Role == Follower && r.HasCommitted }

// planRecovery chooses the log that self must hold before it takes part in Raft,
// given the reports that others have made since its start, and the proof of an earlier attempt.
func planRecovery(members membership, self report, others []report, proof restartProof) (copyPlan, error) {
	// Reports of another cluster prove nothing. Among equally fresh logs, self's own needs no copy.
	clusterID := chooseClusterID(self, others)
	reports := slices.DeleteFunc(append([]report{self}, others...), func(r report) bool {
		return r.Identity.ClusterID != clusterID && !r.Last.isBlank()
	})
	freshest := slices.MaxFunc(reports, compareReports)
	if freshest.Identity.ClusterID == 0 {
		return copyPlan{}, errNotInitialized
	}
	if names := members.listNames(); !slices.Equal(freshest.Identity.Names, names) {
		return copyPlan{}, fmt.Errorf("the stored members %q differ from the configured members %q; a change needs `shardstat recover`",
			freshest.Identity.Names, names)
	}

	holders := slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return !r.Identity.isEqual(freshest.Identity) })
	plan := copyPlan{source: members.findPeer(freshest.Name), identity: freshest.Identity, minimumLast: freshest.Last}
	for _, holder := range holders {
		plan.term = max(plan.term, holder.Term)
	}
	// Recover may still start a generation from the log of a member that it has fenced, so this one must not resume.
	fencedIndex := slices.IndexFunc(holders, func(r report) bool { return r.NewestGeneration > r.Identity.Generation })
	// The freshest log may be that of a recovering member, such as self, which cannot commit. The copy must still reach minimumLast.
	barrierSources := slices.DeleteFunc(slices.Clone(holders), func(r report) bool { return r.Name == self.Name || !r.canCommit() })
	switch lostCount := len(reports) - len(holders); {
	case lostCount >= members.getQuorumSize():
		return copyPlan{}, fmt.Errorf("%d of %d members have lost their state, so committed data may be missing; "+
			"restore their directories or run `shardstat recover`", lostCount, len(members))
	case len(reports) == len(members) && fencedIndex < 0:
		return plan, nil
	case proof.identity.isEqual(freshest.Identity) && freshest.Last.compare(proof.minimumLast) >= 0:
		plan.term = max(plan.term, proof.term)
		return plan, nil
	case len(barrierSources) > 0:
		plan.source = members.findPeer(slices.MaxFunc(barrierSources, compareReports).Name)
		plan.needsBarrier = true
		return plan, nil
	case fencedIndex >= 0:
		return copyPlan{}, fmt.Errorf("member %s waits for a recovery to finish; repeat `shardstat recover` if that has failed",
			holders[fencedIndex].Name)
	}
	return copyPlan{}, fmt.Errorf("after a restart it needs a leader or an answer from all %d members of its cluster, and has %d",
		len(members), len(reports))
}
