package replication

import (
	"context"
	"errors"

	"github.com/shardstat/shardstat/internal/catalog"
)

// RecordRefusal is catalog.Session.RecordRefusal.
func (n *Node) RecordRefusal(ctx context.Context, refusal *catalog.Refusal) error {
	return n.session.Load().RecordRefusal(ctx, refusal)
}

// GetKnownRevision is catalog.Session.GetKnownRevision.
func (n *Node) GetKnownRevision() catalog.Revision { return n.session.Load().GetKnownRevision() }

// AppendUnlessRefused is Append for a request that has arrived when GetKnownRevision was knownRevision.
// It fails with errcode.Overloaded if the request has a later catalog.Refusal, which the next attempt on this worker follows.
func (n *Node) AppendUnlessRefused(ctx context.Context, request AppendRequest, knownRevision catalog.Revision) (AppendResult, error) {
	result, err := n.Append(ctx, request)
	refusal, isRefused := errors.AsType[catalog.RefusedRequestError](err)
	if !isRefused {
		return result, err
	}
	n.session.Load().ObserveRevision(refusal.Revision)
	if knownRevision < refusal.Revision {
		return result, err
	}
	request.Identity.KnownRevision = knownRevision // The first commit omits it, which saves its bytes for all other batches.
	return n.Append(ctx, request)
}
