package daytopk

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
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
func (r *boundReader) maybeListClusterLeaders(ctx context.Context) bool {
	// weightColumn is the bound on the weight of the other keys.
	var countColumn, weightColumn int
	bounds := r.findProjection(func(stored *dayfile.Projection) bool {
		if countColumn, weightColumn = stored.FindColumn(dayfile.MaxCountKind, 0), stored.FindColumn(dayfile.MaxCountKind, 0); r.weight != nil {
			weightColumn = stored.FindColumn(dayfile.MaxSumKind, r.weight.ID)
		}
		return r.isOfClusterLeaders(stored) && weightColumn >= 0
	})
	if bounds == nil {
		return false
	}
	scan, isCovered := r.findLeaderScan(ctx, r.restrictGroups(r.rankedCells, r.codes), func(*dayfile.Projection) projection.Condition { return nil })
	if !isCovered {
		return false
	}
	for index := range r.bounds {
		r.bounds[index].unreadWeight = math.MaxUint64
	}
	r.OpenProjection(bounds).Scan(ctx, projection.InRanges(0, projection.Range{Min: r.codes[0], Max: r.codes[len(r.codes)-1]}), func(page *projection.Page) bool {
		clusters, counts, weights := page.ReadColumn(0), page.ReadColumn(countColumn), page.ReadColumn(weightColumn)
		index, _ := slices.BinarySearch(r.codes, clusters[0])
		for cell, cluster := range clusters {
			if index == len(r.codes) || r.codes[index] != cluster {
				continue
			}
			if r.bounds[index].unreadWeight = 0; counts[cell] > 0 {
				r.bounds[index].unreadWeight = getListedWeight(uint64(weights[cell]))
			}
			index++
		}
		return true
	})
	r.listLeaderCells(ctx, scan)
	return true
}

// listLeaderCells lists the keys of scan, whose cells are in the order of cluster and key, and have hashes.
// It builds no keyTotal, because it runs for about 50 keys of every group in every day.
func (r *boundReader) listLeaderCells(ctx context.Context, scan dayscan.Scan) {
	measure, _ := dayscan.NewMeasure(r.File, scan.Projection, r.weight)
	groupColumn, keyColumn := scan.Projection.FindColumn(dayfile.CodeKind, r.group.ID), scan.Projection.FindColumn(dayfile.CodeKind, r.key.ID)
	hashColumn, list := scan.Projection.FindColumn(dayfile.HashKind, r.key.ID), leaderLister{boundReader: r, memberIndex: -1}
	scan.Pages.Scan(ctx, func(page *projection.Page) bool {
		groups, codes, hashes, counts, sums := page.ReadColumn(groupColumn), page.ReadColumn(keyColumn), page.ReadColumn(hashColumn), measure.ReadCounts(page), measure.ReadSums(page)
		r.coverTotals(len(r.listed) + len(codes))
		r.listed = bufferpool.Grow(r.listed, len(codes))
		for start, end := 0, 0; start < len(groups); start = end {
			length, _ := slices.BinarySearch(groups[start:], groups[start]+1)
			if end = start + length; list.memberIndex < 0 || r.codes[list.memberIndex] != groups[start] {
				list.finishMember()
				list.startMember(r.findMember(groups[start]))
			}
			r.bounds[list.memberIndex].recordCount += uint64(dayscan.SumNumbers(counts[start:end]))
			list.addCells(codes[start:end], hashes[start:end], sums[start:end])
		}
		return true
	})
	list.finishMember()
}

// leaderLister adds up the cells of one member at a time, at the end of boundReader.listed. Until finishMember, the weights there are signed sums.
type leaderLister struct {
	*boundReader
	// memberIndex is -1 before the first member. lastCode and lastSum describe the last listed key.
	memberIndex       int
	lastCode, lastSum int64
	leaders           largestWeights
}

func (l *leaderLister) startMember(memberIndex int) {
	l.memberIndex, l.lastCode, l.leaders, l.bounds[memberIndex].start = memberIndex, -1, l.leaders[:0], len(l.listed)
}

// addCells has no branch, because the number of cells of a key is unpredictable. codes ascend.
func (l *leaderLister) addCells(codes, hashes, sums []int64) {
	listed, last, lastCode, sum := l.listed[:cap(l.listed)], len(l.listed)-1, l.lastCode, l.lastSum
	hashes, sums = hashes[:len(codes)], sums[:len(codes)]
	for cell, code := range codes {
		newKeyMask := (lastCode - code) >> 63
		last, lastCode, sum = last-int(newKeyMask), code, sum&^newKeyMask+sums[cell]
		listed[last] = grouped.HashWeight{Hash: uint64(hashes[cell]), Weight: uint64(sum)}
	}
	l.listed, l.lastCode, l.lastSum = listed[:last+1], lastCode, sum
}

// finishMember is keepHeavyKeys for the keys of the current member.
func (l *leaderLister) finishMember() {
	if l.memberIndex < 0 {
		return
	}
	bounds, k := &l.bounds[l.memberIndex], l.request.Ranking.K
	own := l.listed[bounds.start:]
	for index := 0; index < len(own) && k > 0; index++ {
		if int64(own[index].Weight) > int64(bounds.leaderWeight) {
			bounds.leaderWeight = l.leaders.addWeight(own[index].Weight, k)
		}
	}
	allowedResidual, hasher, keptCount, droppedWeight := l.updateAllowedResidual(l.memberIndex), l.hasher, 0, uint64(0)
	for _, key := range own {
		weight := uint64(max(int64(key.Weight), 1))
		_, isKept := bits.Sub64(allowedResidual, weight, 0)
		own[keptCount] = grouped.HashWeight{Hash: uint64(convertHash(hasher, int64(key.Hash))), Weight: weight}
		keptCount, droppedWeight = keptCount+int(isKept), max(droppedWeight, weight&(isKept-1))
	}
	bounds.end, bounds.droppedWeight = bounds.start+keptCount, droppedWeight
	l.listed = l.listed[:bounds.end]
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
