package replication

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func (s replicaStorage) CompareExtent(ctx context.Context, assignment *catalog.Assignment) (*catalog.DigestReport, error) {
	n, comparison := s.node, assignment.Comparison
	identity, _ := n.store.FindIdentity(assignment.Extent)
	// A copy with the extent's token is compared only after it has failed to seal.
	if comparison.Digest != nil && identity.Token == assignment.Token {
		return nil, errcode.New(errcode.ShardUnavailable, "copy of extent %d is incomplete", assignment.Extent)
	}
	digest, err := n.store.ComputeRowDigest(ctx, identity.GetPrefix(assignment.BatchCount), comparison.TimeColumn)
	if err != nil {
		if ctx.Err() == nil && assignment.State == catalog.CopyComplete {
			n.config.Logger.Warn("cannot compute the digest of a copy of release 0.1.0", "extent", assignment.Extent, "error", err)
		}
		return nil, err
	}
	if comparison.Digest != nil && digest.HasSameRows(*comparison.Digest) {
		// Queries may need the copies of a worker whose disk refuses writes. The inventory writes the token later.
		if err := n.store.AssignToken(ctx, identity, assignment.Token); err != nil && errcode.Get(err) != errcode.DiskUnavailable {
			return nil, err
		}
		if err := s.SealExtent(assignment.GetBatches(), assignment.Retracted); err != nil {
			return nil, err
		}
	}
	return &catalog.DigestReport{Copy: identity, Digest: digest}, nil
}

// repairCopy is Store.Repair, but keeps a copy of an extent of release 0.1.0 if its rows may be the right ones.
func (s replicaStorage) repairCopy(ctx context.Context, assignment *catalog.Assignment, sources []store.Source) error {
	if comparison := assignment.Comparison; comparison != nil {
		report, err := s.CompareExtent(ctx, assignment)
		if err != nil && errcode.Get(err) != errcode.ShardUnavailable {
			return err
		}
		// The copy counts as complete, so its comparison follows, and can withdraw a confirmation that rests on one other copy.
		if report != nil && !comparison.IsFinal {
			return nil
		}
		// A repair would quarantine or shorten the copy, although this catalog may be the outdated side. It
		// runs before the confirmation only if it is the only way to one: between damaged copies that have no token.
		identity, _ := s.node.store.FindIdentity(assignment.Extent)
		if comparison.Digest == nil && (len(sources) == 0 || identity.Token != snapshot.NoToken) {
			return err
		}
	}
	defer s.node.store.SetRetractedBatches(assignment.GetBatches().GetIdentity(), assignment.Retracted)
	return s.node.store.RepairWithinFillLimit(ctx, assignment.GetBatches(), sources)
}
