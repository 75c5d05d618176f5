package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// lookupBytes is the memory that looking up one key takes, until its cells have been read.
const lookupBytes = 256

// tierKeys is some keys of one tier.
type tierKeys struct {
	// hashes is by code.
	hashes map[uint32]keyhash.Hash
	// clusters has the cluster code of each key, unless lacksClusters states that one is unknown, or has records in several clusters.
	clusters      []int64
	lacksClusters bool
}

func (k *tierKeys) addKey(code int64, hash keyhash.Hash, cluster int64) {
	if k.hashes == nil {
		k.hashes = map[uint32]keyhash.Hash{}
	}
	k.hashes[uint32(code)], k.clusters, k.lacksClusters = hash, append(k.clusters, cluster), k.lacksClusters || cluster == dayfile.SeveralClusters
}

// findHashIndex returns the projection that is sorted by the hash of the key, or nil.
func (d *day) findHashIndex() *dayfile.Projection {
	return d.findProjection(func(candidate *dayfile.Projection) bool {
		return d.tierCount > 1 && candidate.FindColumn(dayfile.HashKind, d.key.ID) == 0 && candidate.HasAllRecords()
	})
}

// lookUpHashes returns, for each tier from startTier on, the keys whose hashes lie in ranges. It requires findHashIndex, unless ranges is empty.
//
// The index takes a page for each hash. Most candidates are in heavy tiers, so it first passes over all hashes of each tier that has
// fewer pages than there are ranges left.
func (d *day) lookUpHashes(ctx context.Context, ranges []keyhash.Range, startTier int) []tierKeys {
	byTier := make([]tierKeys, d.tierCount)
	for tier := startTier; len(ranges) > 0 && d.findStoredHashes(tier) != nil && d.key.Tiers[tier].KeyCount/intpack.MaxCount < uint64(len(ranges)); tier++ {
		stored, selected, found := d.findStoredHashes(tier), keyhash.NewRangeSet(ranges), []keyhash.Hash(nil)
		hashColumn := stored.FindColumn(dayfile.HashKind, d.key.ID)
		d.OpenProjection(stored).Scan(ctx, projection.InRanges(0, projection.Range{Min: int64(tier), Max: int64(tier)}), func(page *projection.Page) bool {
			for cell, number := range page.ReadColumn(hashColumn) {
				if hash := convertHash(d.hasher, number); selected.MayContain(hash) && selected.Contains(hash) {
					byTier[tier].addKey(page.ReadColumn(1)[cell], hash, dayfile.SeveralClusters)
					found = append(found, hash)
				}
			}
			return true
		})
		ranges, startTier = d.removeFoundHashes(ranges, found), tier+1
	}
	d.searchHashIndex(ctx, ranges, startTier, byTier)
	return byTier
}

// searchHashIndex is lookUpHashes without the passes. It adds the keys to byTier.
func (d *day) searchHashIndex(ctx context.Context, ranges []keyhash.Range, startTier int, byTier []tierKeys) {
	if len(ranges) == 0 {
		return
	}
	index := d.findHashIndex()
	codeColumn, tierColumn := index.FindColumn(dayfile.CodeKind, d.key.ID), index.FindColumn(dayfile.TierKind, d.key.ID)
	clusterColumn := slices.IndexFunc(index.Columns, func(column dayfile.Column) bool { return column.Kind == dayfile.SoleClusterKind })
	// The pages are scattered, and another search needs other ones.
	d.OpenProjection(index).FindPages(ctx, projection.InRanges(0, d.listStoredRanges(ranges)...)).WithoutCache().Scan(ctx, func(page *projection.Page) bool {
		hashes, codes, clusters := page.ReadColumn(0), page.ReadColumn(codeColumn), readOrZeros(page, clusterColumn)
		for cell, tier := range page.ReadColumn(tierColumn) {
			if int(tier) >= startTier {
				byTier[tier].addKey(codes[cell], convertHash(d.hasher, hashes[cell]), clusters[cell])
				byTier[tier].lacksClusters = byTier[tier].lacksClusters || clusterColumn < 0
			}
		}
		return true
	})
}

// removeFoundHashes returns the ranges that may have keys in other tiers than those in which all keys with the found hashes are known.
// All keys with one stored hash are in the same tier, so a range of a single hash is complete once it has been found.
func (d *day) removeFoundHashes(ranges []keyhash.Range, found []keyhash.Hash) []keyhash.Range {
	slices.Sort(found)
	return slices.DeleteFunc(slices.Clone(ranges), func(hashes keyhash.Range) bool {
		_, isFound := slices.BinarySearch(found, hashes.Start)
		return isFound && hashes.End == hashes.Start+1 && d.hasher.DroppedBits == 0
	})
}

// listStoredRanges returns the stored hashes that convertHash maps into ranges.
func (d *day) listStoredRanges(ranges []keyhash.Range) dayscan.RangeSet {
	stored, step := make([]dayscan.Range, len(ranges)), int64(1)<<d.hasher.DroppedBits
	for index, hashes := range ranges {
		stored[index] = dayscan.Range{Min: (int64(hashes.Start) + step - 1) &^ (step - 1), Max: (int64(hashes.End)+step-1)&^(step-1) - 1}
	}
	return dayscan.NewRangeSet(stored)
}

// sumTierKeys returns the hashed totals that keys have in cells.
func (d *day) sumTierKeys(ctx context.Context, cells *dayscan.Cover, tier int, keys tierKeys) []keyTotal {
	return d.sumFoundCells(ctx, d.findKeyScans(ctx, cells, tier, keys), keys)
}

// findKeyScans returns the cells that keys have in cells.
func (d *day) findKeyScans(ctx context.Context, cells *dayscan.Cover, tier int, keys tierKeys) []dayscan.Scan {
	if len(keys.hashes) == 0 {
		return nil
	}
	codes := make([]int64, 0, len(keys.hashes))
	for code := range keys.hashes {
		codes = append(codes, int64(code))
	}
	filter := newCodeFilter(d.key, codes)
	if cluster := d.FindRole(dayfile.ClusterRole); cluster != nil && !keys.lacksClusters {
		// This changes no result, but lets the scan skip the pages of the other clusters.
		filter = filter.And(dayscan.NewHint(newCodeFilter(cluster, keys.clusters)))
	}
	return d.findScans(ctx, cells.Restrict(filter), tier, tier+1)
}

// sumFoundCells returns the hashed totals of scans, which findKeyScans has returned for keys.
func (d *day) sumFoundCells(ctx context.Context, scans []dayscan.Scan, keys tierKeys) []keyTotal {
	totals := d.sumCells(ctx, scans)
	for index := range totals {
		totals[index].hash = keys.hashes[totals[index].code]
	}
	return totals
}
