package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func (r *replica) getToken() snapshot.Token { return snapshot.Token(r.token.Load()) }

func (r *replica) getIdentity() snapshot.ExtentIdentity {
	return snapshot.ExtentIdentity{Extent: r.extent, Token: r.getToken()}
}

// findCopy fails with errcode.ShardUnavailable unless the store has a copy with identity.
func (s *Store) findCopy(identity snapshot.ExtentIdentity) (*replica, error) {
	r := s.findReplica(identity.Extent)
	if r == nil {
		return nil, newMissingCopyError(identity.Extent)
	}
	if token := r.getToken(); token != identity.Token {
		return nil, errcode.New(errcode.ShardUnavailable, "this worker's copy of extent %d belongs to another history: it has token %016x, expected %016x",
			identity.Extent, token, identity.Token)
	}
	return r, nil
}

// FindIdentity returns the identity of the store's copy of extent, if it has one outside the quarantine.
func (s *Store) FindIdentity(extent snapshot.ExtentID) (_ snapshot.ExtentIdentity, isFound bool) {
	if r := s.findReplica(extent); r != nil {
		return r.getIdentity(), true
	}
	return snapshot.ExtentIdentity{Extent: extent}, false
}

// ListCopies returns the identities of all copies, the quarantined ones included, by ascending extent.
func (s *Store) ListCopies() []snapshot.ExtentIdentity {
	identities := s.listQuarantinedCopies()
	for _, r := range s.listReplicas() {
		identities = append(identities, r.getIdentity())
	}
	slices.SortFunc(identities, func(a, b snapshot.ExtentIdentity) int {
		return cmp.Or(cmp.Compare(a.Extent, b.Extent), cmp.Compare(a.Token, b.Token))
	})
	return slices.Compact(identities)
}

// AssignToken gives another token to the copy with identity. The caller has established that its batches are those of the
// extent with that token. After errcode.DiskUnavailable the copy has the token too, but may lose it at a restart until CheckInventory has recorded it.
func (s *Store) AssignToken(ctx context.Context, identity snapshot.ExtentIdentity, token snapshot.Token) error {
	return s.changeCopy(ctx, identity, func(r *replica) error {
		if identity.Token == snapshot.UnknownToken {
			return errcode.New(errcode.Conflict, "copy of extent %d has the files of several histories", identity.Extent)
		}
		r.token.Store(uint64(token))
		r.hasPendingAssignment.Store(true)
		return r.maybeCompleteAssignment()
	})
}

// changeCopy runs change exclusively on the copy with identity.
func (s *Store) changeCopy(ctx context.Context, identity snapshot.ExtentIdentity, change func(*replica) error) error {
	r, err := s.findCopy(identity)
	if err != nil {
		return err
	}
	return r.runExclusively(ctx, func() error {
		if current, _ := s.findCopy(identity); current != r {
			return errcode.New(errcode.Conflict, "copy of extent %d was deleted or replaced", identity.Extent)
		}
		return change(r)
	})
}
