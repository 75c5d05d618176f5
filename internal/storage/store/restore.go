package store

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// HasOnlyFiles reports whether the store has a copy with identity whose logs, segments and dictionaries are all readable and accepted by isExpected.
func (s *Store) HasOnlyFiles(identity snapshot.ExtentIdentity, isExpected func(FileSummary) bool) bool {
	isMismatched := func(id FileID) bool {
		summary, err := s.summarizeFile(id)
		return !id.isDayPart() && (err != nil || !isExpected(summary))
	}
	r, err := s.findCopy(identity)
	return err == nil && !slices.ContainsFunc(r.listFiles(), isMismatched)
}

// MeasureSpaceWithout returns the space that the disk would have without the copies that have one of tokens.
// copyOverheadBytes estimates what a copy takes beyond its files' sizes: the rest of a last block, and its entry in the directory.
func (s *Store) MeasureSpaceWithout(tokens []snapshot.Token) (space vfs.Space, copyOverheadBytes int64, err error) {
	if space, err = s.config.FS.GetSpace(s.config.Directory); err != nil {
		return space, 0, err
	}
	copyOverheadBytes = 2 * space.BlockBytes
	for _, r := range s.listReplicas() {
		if !slices.Contains(tokens, r.getToken()) {
			continue
		}
		space.FreeBytes += copyOverheadBytes
		for _, name := range s.files.listExtentFiles(r.extent) {
			space.FreeBytes += s.measureFile(s.getNamePath(name))
		}
	}
	space.FreeBytes = min(space.FreeBytes, space.TotalBytes)
	return space, copyOverheadBytes, nil
}
