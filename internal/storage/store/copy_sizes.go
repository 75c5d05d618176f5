package store

import (
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// ListCopySizes returns the bytes of each copy's segments and day file. Its logs do not count, because they shrink once they are indexed.
func (s *Store) ListCopySizes() map[snapshot.ExtentID]int64 {
	sizes := map[snapshot.ExtentID]int64{}
	for _, r := range s.listReplicas() {
		panics.RunLocked(&r.mu, func() {
			for _, p := range r.parts {
				sizes[r.extent] += p.file.GetSize()
			}
			for _, shared := range r.sharedFiles {
				sizes[r.extent] += shared.file.GetSize()
			}
		})
	}
	return sizes
}
