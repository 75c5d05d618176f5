package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// This file is untiered.go for a search for all groups. Under a selective filter, most groups need their light tiers,
// and the pages of those have few matching cells. journal/month-for-all-groups.md has the measurements.

// maybeListUntiered is listTiers for all tiers at once. It returns false, and lists nothing, unless the untiered cells cost less.
func (r *boundReader) maybeListUntiered(ctx context.Context) bool {
	// The tiers of a member take about 12 KiB. A byte of untiered cells costs three times as much, because all of them match.
	const bytesPerMember = 4 << 10
	if r.group == nil || r.key.Role != dayfile.KeyRole || r.findStoredHashes(r.tierCount-2) == nil {
		return false
	}
	scans, areFew := r.findUntieredScans(ctx, r.restrictGroups(r.rankedCells, r.codes), float64(bytesPerMember*len(r.members)))
	// Adding up the cells of several buckets in a table would take longer than reading the tiers.
	if !areFew || len(scans) != 1 || !r.hasAscendingCells(ctx, scans[0]) {
		return false
	}
	var kept []keyTotal
	defer func() { bufferpool.Put(kept) }()
	leaders := make([]largestWeights, len(r.members))
	r.scanRuns(ctx, scans[0], func(totals []keyTotal) {
		totals = r.keepHeavyKeys(totals, leaders)
		r.coverTotals(len(kept) + len(totals))
		kept = append(bufferpool.Grow(kept, len(totals)), totals...)
	})
	r.setUntieredHashes(ctx, kept)
	r.listTotals(kept)
	return true
}

// hasAscendingCells reports whether the selected cells of scan are in the order of getID, because they are all in one bucket, as those of an
// error status are. It reads only the pages whose bounds leave that open.
func (d *day) hasAscendingCells(ctx context.Context, scan dayscan.Scan) bool {
	stored := scan.Projection
	if stored.SortColumnCount < 3 || stored.FindColumn(dayfile.CodeKind, d.group.ID) != 1 || stored.FindColumn(dayfile.CodeKind, d.key.ID) != 2 {
		return false
	}
	bucket, hasOtherBucket := scan.Pages.GetBounds(scan.Pages.CountPages() / 2)[0].Min, false
	scan.Pages.Restrict(projection.Not(projection.InRanges(0, projection.Range{Min: bucket, Max: bucket}))).Scan(ctx, func(*projection.Page) bool {
		hasOtherBucket = true
		return false
	})
	return !hasOtherBucket
}

// findUntieredScans returns the cells of cover in a projection without tiers, if they have fewer than maxBytes.
func (d *day) findUntieredScans(ctx context.Context, cover *dayscan.Cover, maxBytes float64) (_ []dayscan.Scan, areFew bool) {
	return cover.LimitBytes(maxBytes).FindScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
		return nil, candidate.Ranked == 0 && d.hasTotals(candidate, dayfile.TierCount)
	})
}

// setUntieredHashes is setHashes for totals of any tiers. It requires the stored hashes of all tiers but the last.
func (d *day) setUntieredHashes(ctx context.Context, totals []keyTotal) {
	order := d.orderByCode(totals)
	isHashed := make([]bool, len(order.codes))
	setHash := func(index int, hash keyhash.Hash) {
		for _, item := range order.listTotals(index) {
			totals[item.Index].hash = hash
		}
		isHashed[index] = true
	}
	for tier := 0; tier < d.tierCount-1 && slices.Contains(isHashed, false); tier++ {
		d.scanStoredHashes(ctx, tier, order.codes, setHash)
	}
	var indexes []int
	var codes []uint32
	for index, code := range order.codes {
		if !isHashed[index] {
			indexes, codes = append(indexes, index), append(codes, code)
		}
	}
	for position, key := range d.scanLightKeys(codes) {
		setHash(indexes[position], hashKey(d.hasher, d.key.Type, key))
	}
}
