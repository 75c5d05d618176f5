package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
)

// directoryDraft keeps the heaviest of a stream of keys, in their order.
type directoryDraft struct {
	limit   int
	largest cutoff.Cutoff
	entries []draftEntry
	// hasLongKeys keeps the keys with minLongKeyRows too, of which there are longCount.
	hasLongKeys bool
	longCount   int
}

type draftEntry struct {
	weight uint64
	code   uint32
	isLong bool
}

func (d *directoryDraft) addKey(code uint32, weight uint64, isLong bool) {
	if weight > d.largest.GetResidual() || isLong && d.hasLongKeys {
		d.appendEntry(draftEntry{weight, code, isLong && d.hasLongKeys})
	}
}

func (d *directoryDraft) appendEntry(entry draftEntry) {
	if d.largest.AddWeight(entry.weight); entry.isLong {
		d.longCount++
	}
	if d.entries = append(d.entries, entry); len(d.entries) > 3*(d.limit+d.longCount)/2 {
		d.dropLightKeys()
	}
}

func (d *directoryDraft) dropLightKeys() {
	d.entries = slices.DeleteFunc(d.entries, func(entry draftEntry) bool { return entry.weight <= d.largest.GetResidual() && !entry.isLong })
}

// finish returns the weights as Sums.
func (d *directoryDraft) finish(key *draftColumn) Directory {
	d.dropLightKeys()
	keys := Directory{Residual: d.largest.GetResidual()}
	for _, entry := range d.entries {
		keys.Digests, keys.Sums = append(keys.Digests, NewDigest(key.getHash(int(entry.code)), entry.code)), append(keys.Sums, entry.weight)
	}
	return keys
}

// convertToCounts replaces Sums by Counts.
func (d *Directory) convertToCounts() {
	for _, count := range d.Sums {
		d.Counts = append(d.Counts, uint32(count))
	}
	d.Sums = nil
}
