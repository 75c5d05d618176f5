package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A copy records its snapshot.Token in the name of an empty file. A name has no contents to corrupt, and one rename changes it:
//
//	<extent>-<token>.token
//
// A copy without that file has snapshot.NoToken. A lost file thus makes a copy unusable, and never usable for another history.
const tokenFileFormat = "%d-%016x.token"

func formatTokenFileName(identity snapshot.ExtentIdentity) string {
	return fmt.Sprintf(tokenFileFormat, identity.Extent, identity.Token)
}

func parseTokenFileName(name string) (identity snapshot.ExtentIdentity, ok bool) {
	_, err := fmt.Sscanf(name, tokenFileFormat, &identity.Extent, &identity.Token)
	return identity, err == nil && name == formatTokenFileName(identity)
}

func (r *replica) getToken() snapshot.Token { return snapshot.Token(r.token.Load()) }

func (r *replica) getIdentity() snapshot.ExtentIdentity {
	return snapshot.ExtentIdentity{Extent: r.extent, Token: r.getToken()}
}

// listTokenFiles returns the identities that the directory records for extent. Only files that were mixed by hand give several.
func (s *Store) listTokenFiles(extent snapshot.ExtentID) (identities []snapshot.ExtentIdentity) {
	for _, name := range s.files.listExtentFiles(extent) {
		if identity, ok := parseTokenFileName(name); ok {
			identities = append(identities, identity)
		}
	}
	return identities
}

func (s *Store) readToken(extent snapshot.ExtentID) snapshot.Token {
	switch identities := s.listTokenFiles(extent); len(identities) {
	case 0:
		return snapshot.NoToken
	case 1:
		return identities[0].Token
	}
	return snapshot.UnknownToken
}

// writeTokenFile makes the directory record identity, and no other token of its extent. The caller syncs the directory.
func (s *Store) writeTokenFile(identity snapshot.ExtentIdentity) error {
	files, newPath := s.config.FS, s.getNamePath(formatTokenFileName(identity))
	for _, recorded := range s.listTokenFiles(identity.Extent) {
		oldPath := s.getNamePath(formatTokenFileName(recorded))
		if recorded == identity || identity.Token != snapshot.NoToken && files.Rename(oldPath, newPath) == nil {
			continue
		}
		if err := files.Remove(oldPath); err != nil {
			return err
		}
	}
	if identity.Token == snapshot.NoToken {
		return nil
	}
	created, err := files.Create(newPath)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return created.Close()
}

// syncTokenFile durably records the token of r.
func (r *replica) syncTokenFile() error {
	s := r.store
	err := s.config.FS.MakeDirectory(s.config.Directory)
	if err == nil && !slices.Contains(s.listTokenFiles(r.extent), r.getIdentity()) {
		// The files of a deleted copy must not reappear under the new token.
		err = s.config.FS.SyncDirectory(s.config.Directory)
	}
	if err == nil {
		err = errors.Join(s.writeTokenFile(r.getIdentity()), s.config.FS.SyncDirectory(s.config.Directory))
	}
	if err != nil {
		return s.classifyWriteError(err)
	}
	return nil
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
// extent with that token. After errcode.DiskUnavailable the copy has the token too, but only until the store is closed.
func (s *Store) AssignToken(ctx context.Context, identity snapshot.ExtentIdentity, token snapshot.Token) error {
	return s.changeCopy(ctx, identity, func(r *replica) error {
		r.token.Store(uint64(token))
		return r.syncTokenFile()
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
