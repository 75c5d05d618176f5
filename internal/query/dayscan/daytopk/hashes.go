package daytopk

import (
	"context"
	"errors"
	"iter"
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
	if d.findStoredHashes(tier) == nil {
		d.scanDictionary(d.scanLightKeys, totals, func(total *keyTotal, key []byte) { total.hash = hashKey(d.hasher, d.key.Type, key) })
		return
	}
	order, foundCount := d.orderByCode(totals), 0
	d.scanStoredHashes(ctx, tier, order.codes, func(index int, hash keyhash.Hash) {
		for _, item := range order.listTotals(index) {
			totals[item.Index].hash = hash
		}
		foundCount++
	})
	if foundCount < len(order.codes) {
		segment.RaiseReadError(errMissingHash)
	}
}

// scanLightKeys is dayfile.Dictionary.ScanKeys for keys without a stored hash, hardly any of which has a hot copy.
func (d *day) scanLightKeys(codes []uint32) iter.Seq2[int, []byte] {
	// Most of the keys take a page of their own, and this many pages would displace others from the cache.
	const minStreamedCount = 1 << 12
	dictionary := d.OpenDictionary(d.key.ID)
	if d.key.Type == value.Text && len(codes) >= minStreamedCount>>d.sizeShift {
		return dictionary.StreamTexts(codes)
	}
	return dictionary.Dictionary.ScanKeys(codes)
}

// scanStoredHashes calls visit with the index and the hash of each of the ascending codes that is in tier. It requires findStoredHashes.
func (d *day) scanStoredHashes(ctx context.Context, tier int, codes []uint32, visit func(index int, hash keyhash.Hash)) {
	stored, next := d.findStoredHashes(tier), 0
	hashColumn := stored.FindColumn(dayfile.HashKind, d.key.ID)
	condition := projection.And(projection.InRanges(0, projection.Range{Min: int64(tier), Max: int64(tier)}), overlapsCodes{1, codes})
	d.OpenProjection(stored).Scan(ctx, condition, func(page *projection.Page) bool {
		tierCodes, hashes, cell := page.ReadColumn(1), page.ReadColumn(hashColumn), 0
		for ; next < len(codes) && int64(codes[next]) <= tierCodes[len(tierCodes)-1]; next++ {
			code := int64(codes[next])
			for tierCodes[cell] < code {
				cell++
			}
			if tierCodes[cell] == code {
				visit(next, convertHash(d.hasher, hashes[cell]))
			}
		}
		return next < len(codes)
	})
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
