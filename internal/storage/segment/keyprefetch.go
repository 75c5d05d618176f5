package segment

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// KeyPeriod tells which segments are likely to be asked for the same keys. Its zero value describes a segment that keeps no lookups.
type KeyPeriod struct {
	KeyColumn schema.ColumnID
	// MinTime and MaxTime bound the newest time of each of the segments. Late records make their oldest times useless.
	MinTime, MaxTime int64
}

// GetKeyPeriod returns the period of s alone, and reads no page.
func (s *Segment) GetKeyPeriod() KeyPeriod {
	if s.isSlim() || s.GetColumn(s.GetKeyColumn()).DistinctCount < minCachedDistinctCount {
		return KeyPeriod{}
	}
	_, newestTime := s.GetColumn(s.GetTimeColumn()).GetNumberBounds()
	return KeyPeriod{s.GetKeyColumn(), newestTime, newestTime}
}

// KeyPrefetch asks for a KeyLookup of Hashes in the segments of a period, so that later queries find its results.
type KeyPrefetch struct {
	KeyPeriod
	Hashes []keyhash.Range
}

// PrefetchKeys searches the key column of s for those of hashes that have no result yet, and compares the texts. It yields about once per millisecond.
func (s *Segment) PrefetchKeys(ctx context.Context, hashes []keyhash.Range) (err error) {
	defer RecoverReadError(&err)
	const chunkSize = 64
	column, set := s.GetColumn(s.GetKeyColumn()), keyhash.NewRangeSet(hashes)
	lookup := column.NewKeyLookup(hashes, &set)
	if lookup == nil {
		return nil
	}
	opened := lookup.OpenColumn(column)
	digests, unknown := opened.ListCachedDigests()
	for chunk := range slices.Chunk(unknown, chunkSize) {
		if err := cpu.Yield(ctx); err != nil {
			return err
		}
		digests = opened.AppendSearchedDigests(digests, chunk)
	}
	slices.SortFunc(digests, func(a, b Digest) int { return cmp.Compare(a.GetCode(), b.GetCode()) })
	for chunk := range slices.Chunk(digests, chunkSize) {
		if err := cpu.Yield(ctx); err != nil {
			return err
		}
		opened.MatchKeys(chunk, func(int, int) {})
	}
	return nil
}
