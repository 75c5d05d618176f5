package scan

import (
	"iter"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// Ranges in this package are over full-width hashes, whatever the query's Hasher drops.

func getHash(digest uint64) keyhash.Hash { return keyhash.Hash(digest >> (64 - keyhash.Bits)) }

// widenRanges returns the full-width hashes that hasher truncates into ranges.
func widenRanges(ranges []keyhash.Range, hasher keyhash.Hasher) []keyhash.Range {
	if hasher.DroppedBits == 0 {
		return ranges
	}
	lowBits := keyhash.Hash(1)<<hasher.DroppedBits - 1
	var widened []keyhash.Range
	for _, hashes := range ranges {
		widened = append(widened, keyhash.Range{Start: (hashes.Start + lowBits) &^ lowBits, End: (hashes.End + lowBits) &^ lowBits})
	}
	return widened
}

// splitRanges yields consecutive groups of ranges, cutting wide ones. If keyCount
// keys are spread over the hash space, a group has about groupSize keys and ranges.
// A group is valid only during its iteration step.
func splitRanges(ranges []keyhash.Range, keyCount, groupSize int) iter.Seq[[]keyhash.Range] {
	maxWidth := keyhash.All.End/keyhash.Hash(keyCount/groupSize+1) + 1
	return func(yield func([]keyhash.Range) bool) {
		group := getBuffer[keyhash.Range](min(len(ranges), groupSize))
		defer putBuffer(group)
		width := keyhash.Hash(0)
		for _, remaining := range ranges {
			for remaining.End = min(remaining.End, keyhash.All.End); remaining.Start < remaining.End; {
				piece := keyhash.Range{Start: remaining.Start, End: min(remaining.End, remaining.Start+maxWidth-width)}
				group, width, remaining.Start = append(group, piece), width+piece.End-piece.Start, piece.End
				if width == maxWidth || len(group) == groupSize {
					if !yield(group) {
						return
					}
					group, width = group[:0], 0
				}
			}
		}
		if len(group) > 0 {
			yield(group)
		}
	}
}
