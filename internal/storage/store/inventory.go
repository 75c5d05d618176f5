package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CheckInventory reports the copies that lack a file as damaged. An open file goes on answering after its
// removal, so no read would notice that the copy is no longer durable. It costs one listing of the directory.
// It also completes the assignments of tokens that an error or a crash has interrupted, and frees a disk that is nearly full.
func (s *Store) CheckInventory(ctx context.Context) {
	s.maybeEvictDayFiles(0)
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	// A file that is newer than the listing is selected too, and passes the scrub.
	isListed := func(storedName string) bool {
		_, isFound := slices.BinarySearch(names, storedName)
		return isFound
	}
	isUnlisted := func(id FileID) bool {
		return !slices.ContainsFunc(s.storedFiles.listStoredPaths(id.formatName()), isListed)
	}
	for _, r := range s.listReplicas() {
		if identity := r.getIdentity(); identity.Token != snapshot.UnknownToken && r.hasPendingAssignment.Load() {
			_ = s.changeCopy(ctx, identity, (*replica).maybeCompleteAssignment) // The next call tries again.
		}
		_ = r.scrubFiles(ctx, isUnlisted, s.newRepairPace(ctx)) // Damage is recorded in the replica.
	}
}
