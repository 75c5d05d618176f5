package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
)

// CheckInventory reports the copies that lack a file as damaged. An open file goes on answering after its
// removal, so no read would notice that the copy is no longer durable. It costs one listing of the directory.
// It also replaces a lost import marker.
func (s *Store) CheckInventory(ctx context.Context) {
	_ = s.maybeRewriteImportMarker() // The next call tries again.
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	// A file that is newer than the listing is selected too, and passes the scrub.
	isUnlisted := func(id fileID) bool {
		_, isListed := slices.BinarySearch(names, id.formatName())
		return !isListed
	}
	for _, r := range s.listReplicas() {
		_ = r.scrubFiles(ctx, isUnlisted, s.newRepairPace(ctx)) // Damage is recorded in the replica.
	}
}
