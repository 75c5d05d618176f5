package catalog

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A worker may refuse a request as too large while an earlier attempt is in flight on a worker with more memory. The client
// then sends the records in smaller batches, so that attempt must not commit. One that begins after the refusal may.

// RecordRefusalProcedure serves Session.RecordRefusal.
var RecordRefusalProcedure = leader.Procedure[Refusal, struct{}]{Method: 37}

// Refusal names the identities under which a refused request could be committed.
type Refusal struct {
	Table schema.TableID `cbor:"1,keyasint"`
	// Requests has the results of Identity.HashRequest.
	Requests []Hash `cbor:"2,keyasint"`
}

// RefusedRequestError is the cause of the error of a batch whose Identity.KnownRevision precedes a Refusal of its request.
type RefusedRequestError struct{ Revision Revision }

func (RefusedRequestError) Error() string {
	return "another worker has refused the same request as too large, and this attempt may have begun earlier; send it again"
}

// HashRequest returns what all attempts of one request share, whether or not their worker has parsed it.
// HasRequestDigest must be true.
func (i *Identity) HashRequest() Hash {
	var writer wire.Writer
	writer.PutBytes(i.RequestDigest[:])
	writer.PutString(i.Shard)
	if i.Kind == ByKey || i.Kind == ByProducer {
		writer.PutBytes(i.Hash[:])
		writer.PutUint(i.Sequence)
	}
	return xxh3.Hash128(writer.Buffer).Bytes()
}

// RecordRefusal returns once no attempt of the requests that has begun before the call can be committed.
func (s *Session) RecordRefusal(ctx context.Context, refusal *Refusal) error {
	_, err := RecordRefusalProcedure.Call(ctx, s.client.leader, refusal)
	return err
}

// GetKnownRevision returns a revision that the catalog has reached, without a call.
func (s *Session) GetKnownRevision() Revision {
	return max(s.reconciler.getLatestRevision(), s.incarnation.Load().Revision)
}

// ObserveRevision raises the result of GetKnownRevision to revision, which the catalog has reached.
func (s *Session) ObserveRevision(revision Revision) {
	s.reconciler.mu.Lock()
	defer s.reconciler.mu.Unlock()
	s.reconciler.latestRevision = max(s.reconciler.latestRevision, revision)
}
