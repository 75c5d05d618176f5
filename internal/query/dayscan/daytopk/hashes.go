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

// findStoredHashes returns the projection that has the hashes of a tier in the order of their codes, or nil.
func (d *day) findStoredHashes(tier int) *dayfile.Projection {
	return d.findProjection(func(candidate *dayfile.Projection) bool {
		return d.tierCount > 1 && tier < candidate.EndTier && candidate.FindColumn(dayfile.TierKind, d.key.ID) == 0 &&
			candidate.FindColumn(dayfile.CodeKind, d.key.ID) == 1 && candidate.IsKeyIndex()
	})
}

// hasHashes reports whether the cells of all scans have the hashes of their keys.
func (d *day) hasHashes(scans []dayscan.Scan) bool {
	return !slices.ContainsFunc(scans, func(scan dayscan.Scan) bool { return scan.Projection.FindColumn(dayfile.HashKind, d.key.ID) < 0 })
}

// setHashes sets the hashes of totals, which sumCells has returned for scans of one tier. NULL has the hash 0.
func (d *day) setHashes(ctx context.Context, tier int, scans []dayscan.Scan, totals []keyTotal) {
	if len(totals) == 0 || d.hasHashes(scans) {
		return
	}
	stored := d.findStoredHashes(tier)
	if stored == nil {
		// Hardly a key without a stored hash has a hot copy.
		d.scanDictionary(d.OpenDictionary(d.key.ID).Dictionary.ScanKeys, totals, func(total *keyTotal, key []byte) { total.hash = hashKey(d.hasher, d.key.Type, key) })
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
