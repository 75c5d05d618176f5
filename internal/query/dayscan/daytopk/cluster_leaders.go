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

// This file reads dayfile.LeadingRows, which serve a search whose groups are the clusters, or are derived from them.

func (d *day) isOfClusterLeaders(stored *dayfile.Projection) bool {
	return stored.Rows == dayfile.LeadingRows && stored.Ranked == d.key.ID && !d.isOutlying && d.group != nil && d.group.Role == dayfile.ClusterRole
}

// findLeaderScan returns those cells of cover that belong to the leaders of their clusters, if a projection has them.
func (d *day) findLeaderScan(ctx context.Context, cover *dayscan.Cover, getCondition func(*dayfile.Projection) projection.Condition) (_ dayscan.Scan, isCovered bool) {
	var smallest *dayfile.Projection
	var condition projection.Condition
	for index := range d.Projections {
		stored := &d.Projections[index]
		if !d.isOfClusterLeaders(stored) || !d.hasTotals(stored, dayfile.TierCount) || smallest != nil && smallest.ByteCount <= stored.ByteCount {
			continue
		}
		if translated := cover.Cells.Translate(d.File, stored); translated.IsExact {
			smallest, condition = stored, translated.Outer
		}
	}
	if smallest == nil {
		return dayscan.Scan{}, false
	}
	scan := dayscan.Scan{Projection: smallest, Pages: d.OpenProjection(smallest).FindPages(ctx, projection.And(getCondition(smallest), condition))}
	if observer := d.GetTask().Observer; observer != nil {
		observer.ObserveScan(scan)
	}
	return scan, true
}

// maybeListClusterLeaders is listTiers for only the leaders of each member. It returns false, and reads nothing, if no projection has their totals.
func (r *boundReader) maybeListClusterLeaders(ctx context.Context) (listed []keyTotal, isCovered bool) {
	// weightColumn is the bound on the weight of the other keys.
	var countColumn, weightColumn int
	bounds := r.findProjection(func(stored *dayfile.Projection) bool {
		if countColumn, weightColumn = stored.FindColumn(dayfile.MaxCountKind, 0), stored.FindColumn(dayfile.MaxCountKind, 0); r.weight != nil {
			weightColumn = stored.FindColumn(dayfile.MaxSumKind, r.weight.ID)
		}
		return r.isOfClusterLeaders(stored) && weightColumn >= 0
	})
	if bounds == nil {
		return nil, false
	}
	scan, isCovered := r.findLeaderScan(ctx, r.restrictGroups(r.rankedCells, r.codes), func(*dayfile.Projection) projection.Condition { return nil })
	if !isCovered {
		return nil, false
	}
	r.OpenProjection(bounds).Scan(ctx, projection.InRanges(0, projection.Range{Min: r.codes[0], Max: r.codes[len(r.codes)-1]}), func(page *projection.Page) bool {
		clusters, counts, weights := page.ReadColumn(0), page.ReadColumn(countColumn), page.ReadColumn(weightColumn)
		index, _ := slices.BinarySearch(r.codes, clusters[0])
		for cell, cluster := range clusters {
			if index == len(r.codes) || r.codes[index] != cluster {
				continue
			}
			// All other keys count as one unread tier.
			others := &r.bounds[index].tierBounds
			for tier := range others.isEmpty {
				others.isEmpty[tier] = tier > 0 || counts[cell] == 0
			}
			others.residuals[0], index = uint64(weights[cell]), index+1
		}
		return true
	})
	r.scanRuns(ctx, scan, func(totals []keyTotal) {
		totals = r.keepHeavyKeys(totals)
		r.coverTotals(len(listed) + len(totals))
		listed = append(bufferpool.Grow(listed, len(totals)), totals...)
	})
	return listed, true
}

// maybeScanClusterLeaders resolves the pending candidates that lead their clusters. It returns false if no projection has their totals.
func (s *candidateSearch) maybeScanClusterLeaders(ctx context.Context) bool {
	// No other key has the stored hash of a leader, but one may have a shorter hash.
	if s.hasher.DroppedBits > 0 || len(s.pending) == 0 {
		return false
	}
	scan, isCovered := s.findLeaderScan(ctx, s.restrictToPending(nil), s.newHashCondition())
	if !isCovered {
		return false
	}
	start := len(s.found)
	if s.resolveCandidates(ctx, scan); s.derivation != nil {
		s.leaderHashes = make(map[keyhash.Hash]bool, len(s.found)-start)
		for _, total := range s.found[start:] {
			s.leaderHashes[total.hash] = true
		}
	}
	return true
}
