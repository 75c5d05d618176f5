package daytopk

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// findCandidates returns the totals of the keys that a verification asks for, in a slice from bufferpool. One key and member may have several, which add up.
func (r *groupReader) findCandidates(ctx context.Context) []keyTotal {
	hasIndex := r.findHashIndex() != nil
	isReadWhole := func(index int) bool {
		each := &r.members[index]
		return each.IsWhole || len(each.Hashes) > 0 && (!hasIndex || each.HasShortHashes)
	}
	search := candidateSearch{groupReader: r, cells: r.selectKeys(false), pending: bufferpool.Get[candidate](r.request.hashCount)}
	search.found = r.readTiers(ctx, r.tierCount, tierVisitor{needsMore: isReadWhole, keepUnhashed: keepAll, keepHashed: r.keepCandidates})
	var nullAskers []int64
	for index, each := range r.members {
		if len(each.Hashes) == 0 || isReadWhole(index) {
			continue
		}
		search.pending = bufferpool.Grow(search.pending, len(each.Hashes))
		for _, hash := range each.Hashes {
			search.pending = append(search.pending, candidate{keyhash.Hash(hash), each.code})
		}
		if each.Hashes[0] == 0 {
			nullAskers = append(nullAskers, each.code)
		}
	}
	defer bufferpool.Put(search.pending)
	defer scan.ReserveScratch(ctx, lookupBytes*len(search.pending))()
	search.found = bufferpool.Grow(search.found, len(search.pending))
	// The hash of NULL is 0, but it is in no index, and need not share the tier of a key with that hash.
	if len(nullAskers) > 0 && r.key.HasNulls && !r.request.SkipsNullKey {
		nullCells := r.restrictGroups(r.selectKeys(true), nullAskers)
		nulls := r.sumCells(ctx, r.findScans(ctx, nullCells, r.key.NullTier, r.key.NullTier+1))
		search.found = append(bufferpool.Grow(search.found, len(nulls)), nulls...)
	}
	tier, areLeadersResolved := 0, search.maybeScanClusterLeaders(ctx)
	for !areLeadersResolved && len(search.pending) > 0 && tier < r.shallowTierCount && search.maybeScanTier(ctx, tier) {
		tier++
	}
	search.removeAbsent(ctx)
	byTier := make([]tierKeys, r.tierCount)
	if areLeadersResolved { // The other candidates are light, so passes over the hashes of the heavy tiers would find few.
		r.searchHashIndex(ctx, search.listPendingRanges(), 0, byTier)
	} else {
		byTier = r.lookUpHashes(ctx, search.listPendingRanges(), tier)
	}
	search.addTierKeys(ctx, byTier)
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

func compareCandidates(a, b candidate) int {
	if a.code != b.code {
		return int(a.code - b.code)
	}
	return int(a.hash) - int(b.hash)
}

// candidateSearch finds the non-NULL keys of candidates in steps, from the cheapest per candidate to the most costly.
type candidateSearch struct {
	*groupReader
	cells *dayscan.Cover
	// pending is in ascending order of code, and then of hash. It has the candidates that may have keys in the tiers that have not been searched.
	pending []candidate
	found   []keyTotal
	// leaderHashes has those of the cluster leaders that were found, if a group can have several members. Only one key has each.
	leaderHashes map[keyhash.Hash]bool
}

func (s *candidateSearch) listPendingRanges() []keyhash.Range {
	hashes := make([]keyhash.Hash, len(s.pending))
	for index, each := range s.pending {
		hashes[index] = each.hash
	}
	return convertHashes(hashes)
}

// restrictToPending returns the cells of the members that have a pending candidate for which isIncluded is true, or any if that is nil.
func (s *candidateSearch) restrictToPending(isIncluded func(keyhash.Hash) bool) *dayscan.Cover {
	var codes []int64
	for _, each := range s.pending {
		if (len(codes) == 0 || codes[len(codes)-1] != each.code) && (isIncluded == nil || isIncluded(each.hash)) {
			codes = append(codes, each.code)
		}
	}
	return s.restrictGroups(s.cells, codes)
}

// maybeScanTier searches a tier in a projection that has the hashes beside the totals. It returns false if there is none, or if lookups cost less.
func (s *candidateSearch) maybeScanTier(ctx context.Context, tier int) bool {
	// A lookup and the page of its cells take as long as reading this many consecutive bytes.
	const bytesPerLookup = 32 << 10
	cover, hasHash := s.restrictToPending(nil).LimitBytes(bytesPerLookup*float64(len(s.pending))), s.newHashCondition()
	scans, isCovered := cover.FindScans(ctx, func(stored *dayfile.Projection) (projection.Condition, bool) {
		tierColumn := stored.FindColumn(dayfile.TierKind, s.key.ID)
		isInTier := projection.InRanges(tierColumn, projection.Range{Min: int64(tier), Max: int64(tier)})
		return projection.And(isInTier, hasHash(stored)), tierColumn >= 0 && stored.FindColumn(dayfile.HashKind, s.key.ID) >= 0 && s.hasTotals(stored, tier+1)
	})
	s.resolveCandidates(ctx, scans...)
	return isCovered
}

// resolveCandidates adds the totals of the pending candidates in scans. For each stored hash and member, those have all cells or none.
func (s *candidateSearch) resolveCandidates(ctx context.Context, scans ...dayscan.Scan) {
	isFound := make([]bool, len(s.pending))
	for _, each := range scans {
		s.scanRuns(ctx, each, func(totals []keyTotal) { s.addPending(totals, isFound) })
	}
	remaining := s.pending[:0]
	for index, each := range s.pending {
		if !isFound[index] || s.hasher.DroppedBits > 0 {
			remaining = append(remaining, each)
		}
	}
	s.pending = remaining
}

// addPending adds those of totals that belong to a pending candidate, and sets the elements of isFound at the indexes of those.
func (s *candidateSearch) addPending(totals []keyTotal, isFound []bool) {
	start := 0
	s.found = bufferpool.Grow(s.found, len(totals))
	for _, total := range totals {
		sought := candidate{total.hash, int64(total.group)}
		// The groups of totals usually ascend, and have few candidates each.
		const windowLength = 16
		end := min(start+windowLength, len(s.pending))
		if start > 0 && s.pending[start-1].code >= sought.code || end < len(s.pending) && s.pending[end].code <= sought.code {
			start, end = 0, len(s.pending)
		}
		index, isPending := slices.BinarySearchFunc(s.pending[start:end], sought, compareCandidates)
		if index += start; isPending {
			s.found, isFound[index] = append(s.found, total), true
		}
		start = max(index-windowLength/4, 0)
	}
	s.coverTotals(len(s.found))
}

// newHashCondition returns the function that gives, for a projection with hashes, a condition that few cells but those of pending candidates meet.
func (s *candidateSearch) newHashCondition() func(*dayfile.Projection) projection.Condition {
	// With 64 bits for each candidate, one in 64 other cells passes. The limit keeps the set in the second-level cache.
	const spareBits, maxPrefixBits = 6, 22
	prefixBits := min(bits.Len(uint(len(s.pending)))+spareBits, maxPrefixBits, keyhash.Bits-int(s.hasher.DroppedBits))
	prefixes, shift := make(bitpack.Set, bitpack.CountSetWords(1<<prefixBits)), uint8(keyhash.Bits-prefixBits)
	for _, each := range s.pending {
		prefixes.Add(uint32(each.hash >> shift))
	}
	return func(stored *dayfile.Projection) projection.Condition {
		return hasHashPrefix{stored.FindColumn(dayfile.HashKind, s.key.ID), shift, prefixes}
	}
}

// hasHashPrefix selects the cells whose hash in column, shifted right by shift, is in prefixes.
type hasHashPrefix struct {
	column   int
	shift    uint8
	prefixes bitpack.Set
}

func (hasHashPrefix) Classify([]projection.Range) projection.Verdict { return projection.SomeCells }

func (c hasHashPrefix) Filter(page *projection.Page, selection *intpack.Bitmap) {
	hashes := page.DecodeColumn(c.column)[:page.CountCells()]
	for start := 0; start < len(hashes); start += 64 {
		matches := uint64(0)
		for offset, hash := range hashes[start:min(start+64, len(hashes))] {
			prefix := uint64(hash) >> (c.shift & 63)
			matches |= c.prefixes[prefix/64] >> (prefix % 64) & 1 << (offset & 63)
		}
		selection[start/64] &= matches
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
		// A key that leads another cluster is in this one only if it is in several.
		if probes = append(probes, pack(dayfile.SeveralClusters, int64(each.hash>>shift))); !s.leaderHashes[each.hash] {
			probes = append(probes, pack(each.code, int64(each.hash>>shift)))
		}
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

// addTierKeys reads the cells of the keys that have the hashes of pending candidates.
func (s *candidateSearch) addTierKeys(ctx context.Context, byTier []tierKeys) {
	for tier, keys := range byTier {
		isInTier := make(map[keyhash.Hash]bool, len(keys.hashes))
		for _, hash := range keys.hashes {
			isInTier[hash] = true
		}
		if len(isInTier) > 0 {
			cells := s.restrictToPending(func(hash keyhash.Hash) bool { return isInTier[hash] })
			s.addPending(s.sumTierKeys(ctx, cells, tier, keys), make([]bool, len(s.pending)))
		}
	}
}
