package replication

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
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
		return nil, err
	}
	if comparison.Digest != nil && digest.HasSameRows(*comparison.Digest) {
		// Queries may need the copies of a worker whose disk refuses writes. The inventory writes the token later.
		if err := n.store.AssignToken(ctx, identity, assignment.Token); err != nil && errcode.Get(err) != errcode.DiskUnavailable {
			return nil, err
		}
		if err := n.store.Seal(assignment.GetBatches()); err != nil {
			return nil, err
		}
	}
	return &catalog.DigestReport{Copy: identity, Digest: digest}, nil
}

// prepareRepair returns the batches to repair for an assignment. It keeps a copy of an extent
// of release 0.1.0 from being quarantined while the extent is unconfirmed, or if it has the confirmed digest.
func (s replicaStorage) prepareRepair(ctx context.Context, assignment *catalog.Assignment) (snapshot.BatchRange, error) {
	switch comparison := assignment.Comparison; {
	case comparison == nil:
	case comparison.Digest == nil:
		identity, _ := s.node.store.FindIdentity(assignment.Extent)
		return identity.GetPrefix(assignment.BatchCount), nil
	default:
		if _, err := s.CompareExtent(ctx, assignment); errcode.Get(err) != errcode.ShardUnavailable {
			return assignment.GetBatches(), err
		}
	}
	return assignment.GetBatches(), nil
}
