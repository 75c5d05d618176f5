package daytopk

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

var errMissingHash = errors.New("a day file has cells of a key, but not its hash")

func hashKey(hasher keyhash.Hasher, keyType value.Type, key []byte) keyhash.Hash {
	if keyType == value.Text {
		return hasher.HashText(key)
	}
	return hasher.HashInt(value.Key(key).Int())
}

// convertHash returns the hash of hasher for a stored one, which is that of the zero Hasher.
func convertHash(hasher keyhash.Hasher, stored int64) keyhash.Hash {
	return hasher.Truncate(uint64(stored) << (64 - keyhash.Bits))
}

// setHashes sets the hashes of totals, which sumCells has returned for scans of one tier. NULL has the hash 0.
func (d *day) setHashes(ctx context.Context, tier int, scans []dayscan.Scan, totals []keyTotal) {
	if len(totals) == 0 || scans[0].Projection.FindColumn(dayfile.HashKind, d.key.ID) >= 0 {
		return
	}
	stored := d.findProjection(func(candidate *dayfile.Projection) bool {
		return candidate.FindColumn(dayfile.TierKind, d.key.ID) == 0 && candidate.FindColumn(dayfile.CodeKind, d.key.ID) == 1 &&
			candidate.FindColumn(dayfile.HashKind, d.key.ID) >= 0 && tier < candidate.EndTier
	})
	if stored == nil || d.tierCount == 1 {
		d.scanTexts(totals, func(total *keyTotal, key []byte) { total.hash = hashKey(d.hasher, d.key.Type, key) })
		return
	}
	hashColumn, order, next := stored.FindColumn(dayfile.HashKind, d.key.ID), d.orderByCode(totals), 0
	condition := projection.And(projection.InRanges(0, projection.Range{Min: int64(tier), Max: int64(tier)}), overlapsCodes{1, order.codes})
	d.OpenProjection(stored).Scan(ctx, condition, func(page *projection.Page) bool {
		hashes := page.ReadColumn(hashColumn)
		for index, code := range page.ReadColumn(1) {
			if int64(order.codes[next]) != code {
				continue
			}
			for _, item := range order.listTotals(next) {
				totals[item.Index].hash = convertHash(d.hasher, hashes[index])
			}
			if next++; next == len(order.codes) {
				return false
			}
		}
		return true
	})
	if next < len(order.codes) {
		segment.RaiseReadError(errMissingHash)
	}
}

// overlapsCodes selects the whole of each page whose bounds in column include one of the ascending codes.
type overlapsCodes struct {
	column int
	codes  []uint32
}

func (c overlapsCodes) Classify(bounds []projection.Range) projection.Verdict {
	if index, _ := slices.BinarySearch(c.codes, uint32(bounds[c.column].Min)); index == len(c.codes) || int64(c.codes[index]) > bounds[c.column].Max {
		return projection.NoCell
	}
	return projection.AllCells
}

// Filter is never called, because Classify decides every page.
func (overlapsCodes) Filter(*projection.Page, *intpack.Bitmap) {}

// tierKeys is some keys of one tier.
type tierKeys struct {
	// hashes is by code.
	hashes map[uint32]keyhash.Hash
	// clusters has the cluster code of each key, unless hasSharedKey states that one has records in several clusters.
	clusters     []int64
	hasSharedKey bool
}

// findHashIndex returns the projection that is sorted by the hash of the key, or nil.
func (d *day) findHashIndex() *dayfile.Projection {
	return d.findProjection(func(candidate *dayfile.Projection) bool {
		return candidate.FindColumn(dayfile.HashKind, d.key.ID) == 0 && candidate.HasAllRecords()
	})
}

// lookUpHashes returns, for each tier, the keys whose hashes lie in ranges.
func (d *day) lookUpHashes(ctx context.Context, index *dayfile.Projection, ranges []keyhash.Range) []tierKeys {
	byTier := make([]tierKeys, d.tierCount)
	codeColumn, tierColumn := index.FindColumn(dayfile.CodeKind, d.key.ID), index.FindColumn(dayfile.TierKind, d.key.ID)
	clusterColumn := slices.IndexFunc(index.Columns, func(column dayfile.Column) bool { return column.Kind == dayfile.SoleClusterKind })
	d.OpenProjection(index).Scan(ctx, projection.InRanges(0, d.listStoredRanges(ranges)...), func(page *projection.Page) bool {
		hashes, codes := page.ReadColumn(0), page.ReadColumn(codeColumn)
		for cell, tier := range page.ReadColumn(tierColumn) {
			keys := &byTier[tier]
			if keys.hashes == nil {
				keys.hashes = map[uint32]keyhash.Hash{}
			}
			keys.hashes[uint32(codes[cell])] = convertHash(d.hasher, hashes[cell])
			if keys.hasSharedKey = keys.hasSharedKey || clusterColumn < 0 || page.ReadColumn(clusterColumn)[cell] == dayfile.SeveralClusters; !keys.hasSharedKey {
				keys.clusters = append(keys.clusters, page.ReadColumn(clusterColumn)[cell])
			}
		}
		return true
	})
	return byTier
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
	if len(keys.hashes) == 0 {
		return nil
	}
	codes := make([]int64, 0, len(keys.hashes))
	for code := range keys.hashes {
		codes = append(codes, int64(code))
	}
	filter := newCodeFilter(d.key, codes)
	if cluster := d.FindRole(dayfile.ClusterRole); cluster != nil && !keys.hasSharedKey {
		// This changes no result, but lets the scan skip the pages of the other clusters.
		filter = filter.And(dayscan.NewHint(newCodeFilter(cluster, keys.clusters)))
	}
	totals := d.sumCells(ctx, d.findScans(ctx, cells.Restrict(filter), tier, tier+1))
	for index := range totals {
		totals[index].hash = keys.hashes[totals[index].code]
	}
	return totals
}
