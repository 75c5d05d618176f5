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

// MeasureCopies returns the bytes that a repair would download for each of extents of which the store has a copy: its logs, segment files and dictionary.
func (s *Store) MeasureCopies(extents []snapshot.ExtentID) map[snapshot.ExtentID]int64 {
	sizes := map[snapshot.ExtentID]int64{}
	for _, extent := range extents {
		if r := s.findReplica(extent); r != nil {
			sizes[extent] = panics.CallLocked(&r.mu, r.sumPrimaryBytesLocked)
		}
	}
	return sizes
}

func (r *replica) sumPrimaryBytesLocked() (byteCount int64) {
	for _, record := range r.records {
		byteCount += int64(record.Size)
	}
	for _, p := range r.parts {
		if p.isDurable() {
			byteCount += p.file.GetSize()
		}
	}
	for _, shared := range r.sharedFiles {
		if r.isPrimaryLocked(shared) {
			byteCount += shared.file.GetSize()
		}
	}
	return byteCount
}
