package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// findCandidates returns the totals of the keys that a verification asks for. One key and member may have several, which add up.
func (r *groupReader) findCandidates(ctx context.Context) []keyTotal {
	hasIndex := r.findHashIndex() != nil
	isReadWhole := func(index int) bool {
		each := &r.members[index]
		return each.IsWhole || len(each.Hashes) > 0 && (!hasIndex || each.HasShortHashes)
	}
	read := r.readTiers(ctx, r.tierCount, tierVisitor{needsMore: isReadWhole, keepUnhashed: keepAll, keepHashed: r.keepCandidates})
	defer bufferpool.Put(read)
	search := candidateSearch{groupReader: r, cells: r.selectKeys(false), found: slices.Clone(read)}
	var nullAskers []int64
	for index, each := range r.members {
		if len(each.Hashes) == 0 || isReadWhole(index) {
			continue
		}
		for _, hash := range each.Hashes {
			search.pending = append(search.pending, candidate{keyhash.Hash(hash), each.code})
		}
		if each.Hashes[0] == 0 {
			nullAskers = append(nullAskers, each.code)
		}
	}
	defer scan.ReserveScratch(ctx, lookupBytes*len(search.pending))()
	// The hash of NULL is 0, but it is in no index, and need not share the tier of a key with that hash.
	if len(nullAskers) > 0 && r.key.HasNulls && !r.request.SkipsNullKey {
		nullCells := r.restrictGroups(r.selectKeys(true), nullAskers)
		search.found = append(search.found, r.sumCells(ctx, r.findScans(ctx, nullCells, r.key.NullTier, r.key.NullTier+1))...)
	}
	tier := 0
	for len(search.pending) > 0 && tier < r.shallowTierCount && search.maybeScanTier(ctx, tier) {
		tier++
	}
	search.removeAbsent(ctx)
	search.lookUpPending(ctx, tier)
	return search.found
}

// keepCandidates removes the totals that their members do not ask for, in place.
func (r *groupReader) keepCandidates(totals []keyTotal) []keyTotal {
	kept := totals[:0]
	r.forEachMember(totals, func(memberIndex int, own []keyTotal) {
		for index := range own {
			if r.members[memberIndex].AsksForHash(uint64(own[index].hash)) {
				kept = append(kept, own[index])
			}
		}
	})
	return kept
}

// candidate is a hash that the member with the given code asks for.
type candidate struct {
	hash keyhash.Hash
	code int64
}

// candidateSearch finds the non-NULL keys of candidates in three steps, from the cheapest per candidate to the most costly.
type candidateSearch struct {
	*groupReader
	cells *dayscan.Cover
	// pending is in ascending order of code. It has the candidates that may have keys in the tiers that have not been searched.
	pending []candidate
	found   []keyTotal
}

func (s *candidateSearch) listPendingRanges() []keyhash.Range {
	hashes := make([]keyhash.Hash, len(s.pending))
	for index, each := range s.pending {
		hashes[index] = each.hash
	}
	return convertHashes(hashes)
}

// restrictToPending returns the cells of the members that have a pending candidate for which isIncluded is true.
func (s *candidateSearch) restrictToPending(isIncluded func(keyhash.Hash) bool) *dayscan.Cover {
	var codes []int64
	for _, each := range s.pending {
		if (len(codes) == 0 || codes[len(codes)-1] != each.code) && isIncluded(each.hash) {
			codes = append(codes, each.code)
		}
	}
	return s.restrictGroups(s.cells, codes)
}

// maybeScanTier searches a tier in a projection that has the hashes beside the totals. It returns false if there is none, or if lookups cost less.
func (s *candidateSearch) maybeScanTier(ctx context.Context, tier int) bool {
	// A lookup and the page of its cells take as long as reading this many consecutive bytes.
	const bytesPerLookup = 32 << 10
	selected, cover := keyhash.NewRangeSet(s.listPendingRanges()), s.restrictToPending(func(keyhash.Hash) bool { return true })
	scans, isCovered := cover.LimitBytes(bytesPerLookup*float64(len(s.pending))).FindScans(ctx, func(stored *dayfile.Projection) (projection.Condition, bool) {
		tierColumn, hashColumn := stored.FindColumn(dayfile.TierKind, s.key.ID), stored.FindColumn(dayfile.HashKind, s.key.ID)
		isInTier := projection.InRanges(tierColumn, projection.Range{Min: int64(tier), Max: int64(tier)})
		return projection.And(isInTier, mayHaveHash{hashColumn, s.hasher, &selected}), tierColumn >= 0 && hashColumn >= 0 && s.hasTotals(stored, tier+1)
	})
	if !isCovered {
		return false
	}
	start := len(s.found)
	for _, each := range scans {
		s.scanRuns(ctx, each, func(totals []keyTotal) {
			s.found = append(s.found, s.keepCandidates(totals)...)
			s.coverTotals(len(s.found))
		})
	}
	// All keys with one stored hash are in the same tier, and this scan has had the cells of every member that asks for it.
	if s.hasher.DroppedBits == 0 && len(s.found) > start {
		hashes := make([]keyhash.Hash, 0, len(s.found)-start)
		for _, total := range s.found[start:] {
			hashes = append(hashes, total.hash)
		}
		complete := keyhash.NewRangeSet(convertHashes(hashes))
		s.pending = slices.DeleteFunc(s.pending, func(each candidate) bool { return complete.Contains(each.hash) })
	}
	return true
}

// mayHaveHash selects the cells whose stored hash in column is in selected, and few others.
type mayHaveHash struct {
	column   int
	hasher   keyhash.Hasher
	selected *keyhash.RangeSet
}

func (mayHaveHash) Classify([]projection.Range) projection.Verdict { return projection.SomeCells }

func (c mayHaveHash) Filter(page *projection.Page, selection *intpack.Bitmap) {
	var matches intpack.Bitmap
	for cell, stored := range page.DecodeColumn(c.column)[:page.CountCells()] {
		if c.selected.MayContain(convertHash(c.hasher, stored)) {
			matches[cell/64] |= 1 << (cell % 64)
		}
	}
	for index, word := range matches {
		selection[index] &= word
	}
}

// removeAbsent removes the pending candidates whose hash prefix neither their cluster nor any key of several clusters has.
func (s *candidateSearch) removeAbsent(ctx context.Context) {
	filter := s.findProjection(func(stored *dayfile.Projection) bool {
		return s.group != nil && stored.FindColumn(dayfile.SoleClusterKind, s.group.ID) == 0 && stored.FindColumn(dayfile.HashPrefixKind, s.key.ID) == 1
	})
	if len(s.pending) == 0 || filter == nil || s.hasher.DroppedBits > filter.Columns[1].Shift {
		return
	}
	shift := filter.Columns[1].Shift
	pack := func(cluster, prefix int64) int64 { return cluster<<(keyhash.Bits-shift) | prefix }
	probes := make([]int64, 0, 2*len(s.pending))
	for _, each := range s.pending {
		probes = append(probes, pack(each.code, int64(each.hash>>shift)), pack(dayfile.SeveralClusters, int64(each.hash>>shift)))
	}
	slices.Sort(probes)
	tuples := make([]int64, 0, 2*len(probes))
	for _, probe := range slices.Compact(probes) {
		tuples = append(tuples, probe>>(keyhash.Bits-shift), probe&(1<<(keyhash.Bits-shift)-1))
	}
	isPresent := map[int64]bool{}
	s.OpenProjection(filter).Scan(ctx, projection.HasPrefix(2, tuples), func(page *projection.Page) bool {
		clusters := page.ReadColumn(0)
		for cell, prefix := range page.ReadColumn(1) {
			isPresent[pack(clusters[cell], prefix)] = true
		}
		return true
	})
	s.pending = slices.DeleteFunc(s.pending, func(each candidate) bool {
		return !isPresent[pack(each.code, int64(each.hash>>shift))] && !isPresent[pack(dayfile.SeveralClusters, int64(each.hash>>shift))]
	})
}

// lookUpPending searches the tiers from startTier on through the stored hashes, and then reads the cells of the keys that it has found.
func (s *candidateSearch) lookUpPending(ctx context.Context, startTier int) {
	for tier, keys := range s.lookUpHashes(ctx, s.listPendingRanges(), startTier) {
		isInTier := make(map[keyhash.Hash]bool, len(keys.hashes))
		for _, hash := range keys.hashes {
			isInTier[hash] = true
		}
		if len(isInTier) > 0 {
			cells := s.restrictToPending(func(hash keyhash.Hash) bool { return isInTier[hash] })
			s.found = append(s.found, s.keepCandidates(s.sumTierKeys(ctx, cells, tier, keys))...)
		}
	}
}
