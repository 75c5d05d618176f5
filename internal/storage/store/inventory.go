package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
)

// CheckInventory reports the copies that lack a file as damaged. An open file goes on answering after its
// removal, so no read would notice that the copy is no longer durable. It costs one listing of the directory.
// It also replaces a lost token file.
func (s *Store) CheckInventory(ctx context.Context) {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	// A file that is newer than the listing is selected too, and passes the scrub.
	isListed := func(name string) bool {
		_, isFound := slices.BinarySearch(names, name)
		return isFound
	}
	isUnlisted := func(id FileID) bool { return !isListed(id.formatName()) }
	for _, r := range s.listReplicas() {
		if identity := r.getIdentity(); identity.Token.IsIssued() && !isListed(formatTokenFileName(identity)) {
			_ = s.changeCopy(ctx, identity, (*replica).syncTokenFile) // The next call tries again.
		}
		_ = r.scrubFiles(ctx, isUnlisted, s.newRepairPace(ctx)) // Damage is recorded in the replica.
	}
}
