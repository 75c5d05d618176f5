package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// The cells of a light tier are in the order of their keys, so a filter on the dimensions or on the size skips none of their pages. The
// value cells have the same keys in the order of the size, without tiers. An error status has few sizes, and so lies in few of those pages.
// This file reads tiers from such untiered cells. journal/month-tuning.md has the measurements.

// untieredCells is the matching cells of all tiers, in a projection without tiers.
type untieredCells struct {
	scans []dayscan.Scan
	// cost is that of adding them up, in units of one cell that the filter rejects.
	cost int
	// hasManyKeys states that a table of their keys would be too large.
	hasManyKeys bool
	// keys is nil unless they have been read, and fit the memory.
	keys *untieredKeys
}

// untieredKeys is the totals of untieredCells, in ascending order of code.
type untieredKeys struct {
	totals []keyTotal
	codes  []uint32
	// tiers has the tier of each key that is in a tier below searchedTierCount, whose total also has its hash. For the others it has the last tier.
	tiers             []uint8
	searchedTierCount int
}

const untieredKeyBytes = keyTotalBytes + 4 + 1

// chooseTierScans returns the cheapest cells that include the matching ones of tier. They may be untiered.
func (r *tierReader) chooseTierScans(ctx context.Context, tier int) []dayscan.Scan {
	const minTierCost = 1 << 19
	if r.untiered != nil && r.untiered.keys != nil {
		return r.untiered.scans
	}
	scans := r.findWholeTierScans(ctx, r.keyCells, tier)
	tierCost := countCells(scans)
	if r.key.Role != dayfile.KeyRole || tierCost <= minTierCost>>(2*r.sizeShift) || r.findStoredHashes(r.tierCount-2) == nil {
		return scans
	}
	if r.untiered == nil {
		r.untiered = r.maybeFindUntieredCells(ctx, scans[0].EstimateBytes()/2*float64(int(1)<<r.sizeShift))
	}
	if r.untiered != nil && !r.untiered.hasManyKeys && r.estimateUntieredCost(tier) < tierCost {
		return r.untiered.scans
	}
	return scans
}

// maybeFindUntieredCells returns nil unless their pages have fewer than maxBytes.
func (r *tierReader) maybeFindUntieredCells(ctx context.Context, maxBytes float64) *untieredCells {
	const selectedCellCost, maxSelectedCount = 16, 1 << 18
	scans, areFew := r.findUntieredScans(ctx, r.keyCells, maxBytes)
	if !areFew {
		return nil
	}
	selectedCount := int(estimateSelectedCells(ctx, scans))
	return &untieredCells{scans: scans, cost: countCells(scans) + selectedCellCost*selectedCount>>r.sizeShift, hasManyKeys: selectedCount > maxSelectedCount>>(r.sizeShift/2)}
}

// estimateUntieredCost includes the pass over the stored hashes that finds the keys of tier. Those of the last tier are all others.
func (r *tierReader) estimateUntieredCost(tier int) int {
	return r.untiered.cost + int(r.key.Tiers[min(tier, r.tierCount-2)].KeyCount)>>r.sizeShift
}

// isUntiered takes a result of chooseTierScans.
func (r *tierReader) isUntiered(scans []dayscan.Scan) bool {
	return r.tierCount > 1 && len(scans) > 0 && scans[0].Projection.Ranked == 0
}

// scanUntieredTotals passes the totals of tier to visit, which may overwrite them. They have hashes unless tier is the last.
func (r *tierReader) scanUntieredTotals(ctx context.Context, tier int, visit func([]keyTotal)) {
	keys, lastTier := r.untiered.keys, r.tierCount-1
	if keys == nil {
		keys = r.readUntieredKeys(ctx)
	}
	defer scan.ReserveScratch(ctx, len(keys.totals)*(untieredKeyBytes+keyTotalBytes))()
	for ; keys.searchedTierCount < min(tier+1, lastTier); keys.searchedTierCount++ {
		r.scanStoredHashes(ctx, keys.searchedTierCount, keys.codes, func(index int, hash keyhash.Hash) {
			keys.totals[index].hash, keys.tiers[index] = hash, uint8(keys.searchedTierCount)
		})
	}
	var totals []keyTotal
	for index, keyTier := range keys.tiers {
		if int(keyTier) == tier {
			totals = append(totals, keys.totals[index])
		}
	}
	visit(totals)
}

// readUntieredKeys keeps its result for the other tiers, unless the lists of keys may need that memory.
func (r *tierReader) readUntieredKeys(ctx context.Context) *untieredKeys {
	const memoryDivisor = 4
	keys := &untieredKeys{totals: r.sumCells(ctx, r.untiered.scans)}
	keys.codes, keys.tiers = make([]uint32, len(keys.totals)), slices.Repeat([]uint8{uint8(r.tierCount - 1)}, len(keys.totals))
	for index := range keys.totals {
		keys.codes[index] = keys.totals[index].code
	}
	byteCount := int64(len(keys.totals)) * untieredKeyBytes
	if r.cacheMemory.GetBytes()+byteCount <= r.cacheMemory.GetMaxBytes()>>r.sizeShift/memoryDivisor && r.cacheMemory.MaybeGrow(byteCount) {
		r.untiered.keys = keys
	}
	return keys
}

func (r *tierReader) releaseUntieredKeys() {
	if r.untiered != nil && r.untiered.keys != nil {
		r.cacheMemory.Shrink(int64(len(r.untiered.keys.totals)) * untieredKeyBytes)
		r.untiered.keys = nil
	}
}
