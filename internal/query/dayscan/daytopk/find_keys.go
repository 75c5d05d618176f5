package daytopk

import (
	"context"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// In the time of one cold lookup in the hash index, cellsPerLookup cells are read, added up and hashed,
// or hashedCellsPerLookup cells are read whose stored hashes are only tested.
const cellsPerLookup, hashedCellsPerLookup = 256, 2048

// findKeys returns the totals of all keys whose hashes lie in ranges.
func (r *tierReader) findKeys(ctx context.Context, ranges []keyhash.Range) (found []keyTotal) {
	startTier := r.countCompleteTiers()
	if found = r.findReadKeys(ranges); startTier == r.tierCount {
		return found
	}
	// A key of a partial tier is the only one in a range of its hash alone, unless the hash is shared.
	missing, readCount := r.removeFoundHashes(ranges, listHashes(found)), len(found)
	if r.hasher.DroppedBits == 0 && startTier < len(r.tiers) {
		points := slices.DeleteFunc(slices.Clone(missing), func(hashes keyhash.Range) bool {
			return hashes.End > hashes.Start+1 || !r.key.IsHashUnique(int64(hashes.Start))
		})
		for tier := startTier; tier < len(r.tiers); tier++ {
			found = r.tiers[tier].keys.appendSelected(found, points)
		}
		missing = r.removeFoundHashes(missing, listHashes(found[readCount:]))
	}
	if len(missing) == 0 {
		return found
	}
	if r.maybeSwitchToOutlying(ctx, r.estimateLookupCost(len(missing))) {
		return r.findReadKeys(ranges)
	}
	if scans, isCheaper := r.maybeFindCheaperScans(ctx, missing, startTier); isCheaper && r.hasHashes(scans) {
		selected := keyhash.NewRangeSet(missing)
		for index, each := range scans {
			scans[index].Pages = each.Pages.Restrict(hashCondition{each.Projection.FindColumn(dayfile.HashKind, r.key.ID), r.hasher, &selected})
		}
		return append(found, r.sumCells(ctx, scans)...)
	} else if isCheaper {
		r.readUntil(ctx, func() bool { return false })
		return r.findReadKeys(ranges)
	}
	defer scan.ReserveScratch(ctx, lookupBytes*(len(missing)+int(getHashShare(missing)*float64(r.key.DistinctCount))))()
	// A candidate from another day, or from the other side of an OR, is often in a heavy tier without a matching record. Finding it there spares its lookup.
	rowKeys := map[uint32]keyhash.Hash{}
	for tier, keys := range r.lookUpHashes(ctx, missing, 0) {
		if tier < startTier || r.isEmpty[tier] {
			continue
		}
		if scans := r.findKeyScans(ctx, r.keyCells, tier, keys); r.prefersRowLookup(tier, len(keys.hashes), scans) {
			maps.Copy(rowKeys, keys.hashes)
		} else {
			found = append(found, r.sumFoundCells(ctx, scans, keys)...)
		}
	}
	return append(found, r.sumKeyRows(ctx, rowKeys)...)
}

// estimateLookupCost returns the number of cells that looking up keyCount keys in the unread tiers is likely to read.
// The key cells of an identifier are not in the order of its codes, so one light key may take its whole tier.
func (r *tierReader) estimateLookupCost(keyCount int) int {
	if r.key.Role == dayfile.KeyRole || r.tierCount == 1 {
		return cellsPerLookup * keyCount
	}
	return int(r.countRecords(r.tierCount-1, r.tierCount))
}

func listHashes(totals []keyTotal) []keyhash.Hash {
	hashes := make([]keyhash.Hash, len(totals))
	for index := range totals {
		hashes[index] = totals[index].hash
	}
	return hashes
}

// maybeFindCheaperScans returns the cells from startTier on, if reading them costs less than lookups of ranges.
func (r *tierReader) maybeFindCheaperScans(ctx context.Context, ranges []keyhash.Range, startTier int) (_ []dayscan.Scan, isCheaper bool) {
	if r.findHashIndex() == nil || isWide(ranges, r.key.DistinctCount, r.sizeShift) {
		return r.findScans(ctx, r.keyCells, startTier, r.tierCount), true
	}
	// Lookups that share a page of the index cost little more than one.
	pageCount, keyCount := float64(min(len(ranges), r.key.DistinctCount/intpack.MaxCount+1)), getHashShare(ranges)*float64(r.key.DistinctCount)
	maxCellCount := cellsPerLookup*pageCount + 2*keyCount
	if r.findProjection(func(candidate *dayfile.Projection) bool {
		return candidate.HasAllRecords() && !candidate.IsKeyIndex() && candidate.FindColumn(dayfile.HashKind, r.key.ID) >= 0
	}) != nil {
		maxCellCount = hashedCellsPerLookup*pageCount + 2*keyCount
	}
	// The estimate spares reading the directories of all pages. It is too low if only the heavy tiers have a better projection.
	if r.scannedShare*r.countRecords(startTier, r.tierCount) >= maxCellCount {
		return nil, false
	}
	scans := r.findScans(ctx, r.keyCells, startTier, r.tierCount)
	return scans, float64(countCells(scans)) < maxCellCount
}

// isWide reports whether ranges has keys in every page of cells of a dictionary of keyCount keys. Most of them may not match the filter.
func isWide(ranges []keyhash.Range, keyCount int, sizeShift uint) bool {
	const maxLookedUpKeys = 1 << 16
	return getHashShare(ranges)*float64(keyCount) > float64(int(maxLookedUpKeys)>>sizeShift)
}

// findReadKeys returns the keys in ranges that the complete tiers have.
func (r *tierReader) findReadKeys(ranges []keyhash.Range) (found []keyTotal) {
	for tier := range r.countCompleteTiers() {
		found = r.tiers[tier].keys.appendSelected(found, ranges)
	}
	return found
}

// getHashShare returns the fraction of all hashes that lie in ranges.
func getHashShare(ranges []keyhash.Range) (share float64) {
	for _, hashes := range ranges {
		share += float64(hashes.End-hashes.Start) / float64(keyhash.All.End)
	}
	return share
}

// hashCondition selects the cells whose stored hash stands for one of selected.
type hashCondition struct {
	column   int
	hasher   keyhash.Hasher
	selected *keyhash.RangeSet
}

func (hashCondition) Classify([]projection.Range) projection.Verdict { return projection.SomeCells }

func (c hashCondition) Filter(page *projection.Page, selection *intpack.Bitmap) {
	filterCells(page.DecodeColumn(c.column), selection, func(stored int64) bool {
		hash := convertHash(c.hasher, stored)
		return c.selected.MayContain(hash) && c.selected.Contains(hash)
	})
}
